package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	hostDir  = "/var/lib/kestrel"
	unitsDir = "/etc/systemd/system"
)

func unpackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unpack BUNDLE",
		Short: "Install a bundle on its host, and remove it",
		Long: `BUNDLE is a directory that another command wrote to bundles/HOST. As root, it gives each new node's files
to the user of its role. A node that is on the host already gets its new credential or coin key, and nothing else.
It refuses a bundle of another cluster or of an earlier step, and one after which a node could not start.`,
		Example: "  kestrel unpack /root/a1.example --systemd",
		Args:    takes(1),
	}
	dir := cmd.Flags().String("into", hostDir, "the host's cluster directory")
	// This saves copying and enabling each unit. It is off because not every host has systemd. Use it if yours does, and the bundle has units. See journal/installing.md.
	systemd := cmd.Flags().Bool("systemd", false, "also install the new nodes' units, and start them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		u, err := cluster.OpenBundle(args[0], *dir)
		var owners map[protocol.Role]cluster.Owner
		if err == nil {
			owners, err = ownersOf(u.Nodes, *systemd)
		}
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		units := u.Units()
		if err = u.Install(owners); err == nil && *systemd && len(units) > 0 {
			err = startUnits(cmd.Context(), units)
		}
		if err != nil {
			return fmt.Errorf("%w\nIt is safe to run this command again", err)
		}
		fmt.Fprintln(cmd.OutOrStdout(), describeUnpacked(u, *dir, *systemd && len(units) > 0))
		if err := u.RemoveBundle(); err != nil {
			return fmt.Errorf("the bundle is installed, but you must destroy it yourself: %w", err)
		}
		return nil
	}
	return cmd
}

// ownersOf finds the users that some nodes' units name. Without units, those need not exist.
func ownersOf(nodes []cluster.BundledNode, needed bool) (map[protocol.Role]cluster.Owner, error) {
	if needed && os.Geteuid() != 0 {
		return nil, errors.New("--systemd needs root")
	}
	owners := map[protocol.Role]cluster.Owner{}
	for _, node := range nodes {
		owner := cluster.Owner{User: -1, Group: -1}
		if account, err := user.Lookup(cluster.UserOf(node.Role)); err == nil && os.Geteuid() == 0 {
			owner.User, _ = strconv.Atoi(account.Uid) // they are numbers on every Unix
			owner.Group, _ = strconv.Atoi(account.Gid)
		} else if needed && node.New {
			return nil, fmt.Errorf("%w: create the users, as docs/installing.md says", err)
		}
		owners[node.Role] = owner
	}
	return owners, nil
}

// startUnits leaves a unit that is installed already as it is.
func startUnits(ctx context.Context, paths []string) error {
	args := []string{"enable", "--quiet", "--now"}
	for _, path := range paths {
		installed := filepath.Join(unitsDir, filepath.Base(path))
		if _, err := os.Lstat(installed); errors.Is(err, fs.ErrNotExist) {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if err := cluster.ReplaceFile(installed, text, 0o644); err != nil {
				return err
			}
		}
		args = append(args, filepath.Base(path))
	}
	if said, err := exec.CommandContext(ctx, "systemctl", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl could not start the nodes: %w: %s", err, said)
	}
	return nil
}

func describeUnpacked(u *cluster.Unpacking, dir string, started bool) string {
	const restart = "\nRestart each node that has a new credential or coin key, at one site at a time."
	var nodes, next string
	for _, node := range u.Nodes {
		what := "is new: start it"
		switch {
		case node.New && started:
			what = "is new, and has been started"
		case node.New:
		case node.Renewed && !node.HadCredential && node.NewCoinKey:
			what, next = "has its new credential and coin key", restart
		case node.Renewed && !node.HadCredential:
			what, next = "has its new credential", restart
		case node.NewCoinKey:
			what, next = "has its new coin key", restart
		case node.HadCredential:
			what = "had that credential already"
		default:
			what = "had that coin key already"
		}
		nodes += fmt.Sprintf("\n  %-20s %s", node.Dir, what)
	}
	for _, name := range u.Skipped {
		nodes += fmt.Sprintf("\n  %-20s is not installed yet: write its bundle with `kestrel bundle --host` once the cluster runs", name)
	}
	if u.NewTrust {
		next = "\nca.pem has changed. Restart this host's nodes when `kestrel authority status` names their site."
	}
	return fmt.Sprintf("Unpacked the bundle into %s.%s", dir, cmp.Or(nodes+next, " No node needs a restart."))
}
