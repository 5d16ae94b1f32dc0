package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// A caller is the flags with which a command reaches the validators.
type caller struct {
	role                      protocol.Role
	cluster, credential, site string
	timeout                   time.Duration
}

func addCaller(cmd *cobra.Command, role protocol.Role, timeout time.Duration) *caller {
	c, flags := &caller{role: role}, cmd.Flags()
	flags.StringVar(&c.cluster, "cluster", cluster.FileName, "the cluster file")
	flags.StringVar(&c.credential, "credential", "", fmt.Sprintf("the credential to use (default credentials/%s-default.pem beside the cluster file)", role))
	flags.StringVar(&c.site, "site", "a", "the site to try first")
	flags.DurationVar(&c.timeout, "timeout", timeout, "how long to keep trying")
	return c
}

// call connects to the cluster and does some work there, within the timeout.
func (c *caller) call(ctx context.Context, work func(context.Context, *client.Client) error) error {
	home, err := protocol.ParseSite(c.site)
	if err != nil {
		return fmt.Errorf("--site: %w", err)
	}
	config, err := cluster.Load(c.cluster)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("gave up after %s: see what kestrel status says", c.timeout))
	defer cancel()
	connected, err := config.Connect(ctx, c.role, c.credential, home)
	if err != nil {
		return err
	}
	defer connected.Close()
	return work(ctx, connected)
}

// A printer writes a command's result for a person or, with --json, for a program.
type printer struct {
	cmd  *cobra.Command
	json bool
}

func addPrinter(cmd *cobra.Command) *printer {
	p := &printer{cmd: cmd}
	cmd.Flags().BoolVar(&p.json, "json", false, "print one JSON object")
	return p
}

func (p *printer) print(value any, format string, args ...any) error {
	if p.json {
		return json.NewEncoder(p.cmd.OutOrStdout()).Encode(value)
	}
	_, err := io.WriteString(p.cmd.OutOrStdout(), fmt.Sprintf(format, args...)+"\n")
	return err
}

// takes is [cobra.ExactArgs] with an error that shows what to type.
func takes(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("got %s: write %s", plural(len(args), "argument"), cmd.UseLine())
		}
		return nil
	}
}

func parseAmount(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 56)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("%q is not an amount: write a whole number of minor units, from 1 to 2^56-1", text)
	}
	return amount, nil
}
