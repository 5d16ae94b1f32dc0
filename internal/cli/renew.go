package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A lifetime is the value of --valid-for.
type lifetime time.Duration

func addLifetime(cmd *cobra.Command, into *time.Duration, usage string) *time.Duration {
	*into = pki.DefaultLifetime
	cmd.Flags().Var((*lifetime)(into), "valid-for", usage)
	return into
}

func (l *lifetime) Set(text string) error {
	seconds, err := parsePeriod(text)
	if err != nil || seconds == 0 || seconds > clustermap.MostRetentionDays*unitSeconds['d'] {
		return fmt.Errorf("write a whole number of days, hours or seconds with its unit, like 365d, and at most %dd", clustermap.MostRetentionDays)
	}
	*l = lifetime(time.Duration(seconds) * time.Second)
	return nil
}

func (l *lifetime) String() string { return clustermap.Period(int64(time.Duration(*l).Seconds())) }
func (*lifetime) Type() string     { return "period" }

// addOfflineFlag returns a function that says where the authority's key is.
func addOfflineFlag(cmd *cobra.Command) func(*cluster.Cluster) string {
	dir := cmd.Flags().String("offline", "", "the directory with the authority's key (default offline beside the cluster file)")
	return func(c *cluster.Cluster) string { return cmp.Or(*dir, c.OfflineDir()) }
}

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew NODE...",
		Short: "Give nodes new keys and certificates, and leave their ports and data as they are",
		Long: `Use it for a certificate that expires before the authority does, is lost, or names a host that has been renamed.
It writes a bundle for each node's host. A node whose directory is beside the cluster file is renewed in place.
The old certificate stays good until it expires, so revoke and move a node whose key was stolen.`,
		Example: "  kestrel credential renew validator-0-a",
		Args:    cobra.MinimumNArgs(1),
	}
	out, offline := addPrinter(cmd), addOfflineFlag(cmd)
	validFor := addLifetime(cmd, new(time.Duration), "how long the certificates last, unless the authority expires sooner")
	return asOperator(cmd, func(o operator, args []string) error {
		m, err := o.newestKnown(cmd)
		if err != nil {
			return err
		}
		nodes, err := renewable(m, args)
		if err != nil {
			return fmt.Errorf("nothing was renewed: %w", err)
		}
		d := cluster.Delivery{Cluster: o.cluster}
		if d.Trust, err = o.cluster.Trust(); err != nil {
			return err
		}
		authority, err := cluster.IssuingAuthority(offline(o.cluster), d.Trust)
		if err != nil {
			return err
		}
		authority = authority.IssuingFor(*validFor).Renewing(pki.RenewalAt(m.Version, time.Now()))
		for _, node := range nodes {
			if err := d.Renew(node, authority); err != nil {
				return err
			}
		}
		return out.print(map[string]any{"nodes": nodes, "expires": authority.Expires(), "bundles": append([]string{}, d.Bundles...)},
			"Renewed %s until %s.%s\nRestart each of those nodes, at one site at a time.", plural(len(nodes), "certificate"), authority.Expires().Format(time.RFC3339), describeBundles(d.Bundles))
	})
}

func renewable(m *clustermap.Map, names []string) (nodes []protocol.Node, _ error) {
	for _, name := range names {
		node, err := protocol.ParseNode(strings.TrimSpace(name))
		switch at, listed := m.Nodes[node]; {
		case err != nil:
			return nil, fmt.Errorf("%w. A caller gets another credential from `kestrel credential issue`", err)
		case !listed:
			return nil, fmt.Errorf("the map has no node %s: `kestrel status` lists the groups", node)
		case !m.Knows(node, at.Generation):
			return nil, fmt.Errorf("%s is revoked, and so would its new certificate be: use `kestrel change move-replica`", node)
		case !slices.Contains(nodes, node):
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func describeBundles(dirs []string) string {
	if len(dirs) == 0 {
		return ""
	}
	return "\nMove each of these to its host, and give it to `kestrel unpack` there:\n  " + strings.Join(slices.Sorted(slices.Values(dirs)), "\n  ")
}
