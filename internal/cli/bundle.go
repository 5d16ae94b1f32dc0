package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func bundleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bundle [--host HOST]",
		Short: "Write what a host needs to run the nodes that a change has given it",
		Long: `Write the cluster file as it is now, the authority's certificate, and a directory for each
node that a job awaits on the host. Print those nodes' names, one on each line. Move the
bundle to the host, and give it to "kestrel unpack" there. It replaces no other node's files.
With no --host, it writes only the two public files, which is what a provider needs.`,
		Args: cobra.NoArgs,
	}
	host := cmd.Flags().String("host", "", "the host, as the change named it")
	dir := cmd.Flags().String("out", "", "the directory to write to (default bundles/HOST beside the cluster file)")
	offline := cmd.Flags().String("offline", "", "the directory with the authority's key and the coin key (default offline beside the cluster file)")
	anchors, units, out := addNewAnchorsFlag(cmd), addUnitFlags(cmd), addPrinter(cmd)
	cmd.MarkFlagsOneRequired("host", "out")
	return asOperator(cmd, func(o operator, _ []string) error {
		c := o.cluster
		m, err := o.nodes.Latest(cmd.Context())
		if m.Version == 0 {
			return fmt.Errorf("cannot read the map: %w", err)
		}
		if cmd.Flags().Changed("host") && !c.HasHost(*host) {
			return fmt.Errorf("no node runs or is awaited on a host named %q: write it as `kestrel map` does", *host)
		}
		bundle, nodes, err := c.WriteBundle(*host, cmp.Or(*dir, c.BundleDir(*host)), cmp.Or(*offline, c.OfflineDir()))
		if err != nil {
			return err
		}
		for _, node := range nodes {
			if err := anchors.bundle(cmd, o, bundle, node, *host); err != nil {
				return err
			}
			if err := units.write(bundle, node, *host); err != nil {
				return err
			}
		}
		if out.json {
			return out.print(map[string]any{"path": bundle.Dir(), "nodes": append([]protocol.Node{}, nodes...)}, "")
		}
		for _, node := range nodes {
			fmt.Fprintln(cmd.OutOrStdout(), node)
		}
		cmd.PrintErrf("Wrote a bundle with %s to %s.\n", plural(len(nodes), "new node"), bundle.Dir())
		return nil
	})
}

// searchedProgram lets one unit serve both a host that has the package and one that has the archive's program.
const searchedProgram = "kestrel"

// unitFlags say whether to write systemd units, and for which paths.
type unitFlags struct {
	wanted       bool
	dir, program string
}

func addUnitFlags(cmd *cobra.Command) *unitFlags {
	u, flags := new(unitFlags), cmd.Flags()
	// The units start each node, and give validators a user of their own. They are off because not every host has systemd. Ask for
	// them if yours do. No gain was measured. See journal/installing.md.
	flags.BoolVar(&u.wanted, "systemd", false, "also write each host's systemd units, into systemd/HOST")
	flags.StringVar(&u.dir, "install-dir", hostDir, "where the units expect the cluster's files")
	flags.StringVar(&u.program, "install-program", searchedProgram, "the path of this program in the units; by default systemd looks in /usr/local/bin and /usr/bin")
	return u
}

func (u *unitFlags) check() error {
	if !filepath.IsAbs(u.dir) || !filepath.IsAbs(u.program) && u.program != searchedProgram {
		return fmt.Errorf("systemd cannot find %q or %q: give absolute paths", u.dir, u.program)
	}
	return nil
}

func (u *unitFlags) write(c *cluster.Cluster, node protocol.Node, host string) error {
	if err := u.check(); err != nil || !u.wanted {
		return err
	}
	return c.WriteUnit(node, host, u.program, u.dir)
}

// hostFlags name hosts, in a file or on the command line.
type hostFlags struct {
	file  string
	sites []string
}

func (h *hostFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&h.file, "hosts", "", "a file of hosts, with each line written as for --site")
	cmd.Flags().StringArrayVar(&h.sites, "site", nil, "a site's hosts, as SITE=HOST[/ROLE+ROLE],HOST...; repeat it for each site")
	cmd.MarkFlagsMutuallyExclusive("hosts", "site")
}

func (h *hostFlags) read() (hosts []cluster.Host, err error) {
	if h.file != "" {
		return cluster.ReadHosts(h.file)
	}
	for _, text := range h.sites {
		more, err := cluster.ParseHosts(text)
		if err != nil {
			return nil, fmt.Errorf("--site: %w", err)
		}
		hosts = append(hosts, more...)
	}
	return hosts, nil
}
