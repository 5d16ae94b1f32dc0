package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// A caller is the flags with which a command reaches the validators.
type caller struct {
	role             protocol.Role
	clusterPath      *string
	credential, site string
	timeout          time.Duration
}

func addCaller(cmd *cobra.Command, role protocol.Role, timeout time.Duration) *caller {
	c, flags := &caller{role: role, clusterPath: addClusterFlag(cmd)}, cmd.Flags()
	flags.StringVar(&c.credential, "credential", "", fmt.Sprintf("the credential to use (default credentials/%s-default.pem beside the cluster file)", role))
	flags.StringVar(&c.site, "site", "a", "the site to try first")
	flags.DurationVar(&c.timeout, "timeout", timeout, "how long to keep trying")
	return c
}

func (c *caller) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("gave up after %s: see what kestrel status says", c.timeout))
}

// connect connects to the cluster, within the timeout.
func (c *caller) connect(ctx context.Context) (*client.Client, error) {
	home, err := protocol.ParseSite(c.site)
	if err != nil {
		return nil, fmt.Errorf("--site: %w", err)
	}
	config, err := cluster.Load(*c.clusterPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	return config.Connect(ctx, c.role, c.credential, home)
}

// call connects to the cluster and does some work there, within the timeout.
func (c *caller) call(ctx context.Context, work func(context.Context, *client.Client) error) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	connected, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer connected.Close()
	return work(ctx, connected)
}
