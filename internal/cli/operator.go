package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// surveyTimeout is how long a dry run waits for the nodes' reports before it judges its plan.
	surveyTimeout = 3 * time.Second
	// changeTimeout is how long a change waits for the map to have a majority.
	changeTimeout = 30 * time.Second
)

// An operator is a cluster, and the way to its admin ports.
type operator struct {
	cluster *cluster.Cluster
	id      pki.Identity
	nodes   *admin.Client
}

// asOperator makes cmd run as an operator of the cluster that --cluster names.
func asOperator(cmd *cobra.Command, run func(o operator, args []string) error) *cobra.Command {
	return asOperatorBy(cmd, func(c *cluster.Cluster, path string, _ []string) (*pki.Credential, error) {
		return c.Credential(protocol.Operator, path)
	}, run)
}

// A signIn finds an operator's credential, given the value of --credential and the command's arguments.
type signIn func(c *cluster.Cluster, path string, args []string) (*pki.Credential, error)

func asOperatorBy(cmd *cobra.Command, signIn signIn, run func(o operator, args []string) error) *cobra.Command {
	path := addClusterFlag(cmd)
	credentialPath := cmd.Flags().String("credential", "", "an operator's credential (default credentials/operator-default.pem beside the cluster file)")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		if notice := c.Ignored(); notice != "" {
			cmd.PrintErrln(notice)
		}
		credential, err := signIn(c, *credentialPath, args)
		if err != nil {
			return err
		}
		if problem, due := health.AuthorityExpiry(credential.IssuerExpires, time.Now()); due && cmd.Name() != "status" && cmd.Parent().Name() != "authority" {
			cmd.PrintErrln(problem.What, problem.Remedy)
		}
		nodes := admin.NewClient(c, credential)
		defer nodes.Close()
		return run(operator{c, credential.Identity, nodes}, args)
	}
	return cmd
}

// newestKnown returns a map for a command that only reads, even if no replica can vouch that it is current.
func (o operator) newestKnown(cmd *cobra.Command) (*clustermap.Map, error) {
	m, err := o.nodes.Latest(cmd.Context())
	if m.Version > 0 && err != nil {
		cmd.PrintErrf("This may not be the newest version: %v.\n", err)
		return m, nil
	}
	return m, err
}

func mapCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "map", Short: "Print the cluster's map as JSON: its nodes, credentials and jobs", Args: cobra.NoArgs}
	return asOperator(cmd, func(o operator, _ []string) error {
		m, err := o.newestKnown(cmd)
		if err != nil {
			return err
		}
		text, _ := json.MarshalIndent(m, "", "  ")
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
		return err
	})
}
