package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func restoreLedgerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "End a cluster that has lost a group's majority for good, and found another from its backup",
		Long: `The steps are retire, plan, build and fetch. Each may be killed and run again. Follow docs/restore.md.
If you have no operator's credential, "kestrel credential issue operator default" makes one without a cluster.

If the authority has expired, retire the nodes and gather the claims with the old credentials. Then run "kestrel authority replace",
and destroy the bundles that it writes, which are for the old cluster. Once the restored nodes run, run "kestrel authority reissue",
give each caller its new credential and ca.pem, and run "kestrel authority finish".

The new cluster keeps the old one's level, except that level 0 rises to 1. If the restore has lost a finalise, finalise again.`,
	}
	cmd.AddCommand(retireCommand(), planRestoreCommand(), buildRestoreCommand(), fetchRestoreCommand())
	return cmd
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire --out DIR --for-good",
		Short: "End this host's stopped nodes for good, and write out their logs",
		Long: `Run it on every host that survives, as the nodes' user, and before any reboot. It bars each data directory, destroys
each node's credential, and writes a signed record for each node. Carry those to where offline/ is.
Nothing undoes it. The records have coins' whole hashes, so guard them as you do the backup.`,
		Args: cobra.NoArgs,
	}
	path, out, flags := addClusterFlag(cmd), addPrinter(cmd), cmd.Flags()
	var only restore.Nodes
	flags.Var(&only, "name", "retire only these nodes (default all that have a directory beside the cluster file)")
	dir := flags.String("out", "", "the directory for the records")
	data := flags.String("data", "", "with one --name: its data directory (default nodes/NAME/data beside the cluster file)")
	// This lets the command act. It is off because a group of which three replicas are retired can only be restored. Give it once you have decided to. See journal/restore.md.
	sure := flags.Bool("for-good", false, "say that you know that these nodes can never run again")
	// This lets a replica with no data count as retired. It is off because a disk that is only unmounted may hold the last payments,
	// and could not give them afterwards. Use it once you know that the disk is gone. See journal/restore.md.
	lost := flags.Bool("lost-disks", false, "also retire replicas whose data directories are empty")
	cmd.MarkFlagRequired("out")
	cmd.RunE = func(*cobra.Command, []string) error {
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		nodes := slices.DeleteFunc(c.NodesHere(), func(n protocol.Node) bool { return flags.Changed("name") && !only.Has(n) })
		switch absent := slices.ContainsFunc(only.Named, func(n protocol.Node) bool { return !slices.Contains(nodes, n) }); {
		case len(nodes) == 0 || absent:
			return fmt.Errorf("%s has no such node: run this on the node's host, and check --cluster and --name", filepath.Join(c.Dir(), "nodes"))
		case *data != "" && len(nodes) > 1:
			return errors.New("--data is one replica's: say whose with --name")
		case !*sure:
			return fmt.Errorf("nothing has changed: this would end %v for good, so read `kestrel restore retire --help`, and then give --for-good", nodes)
		}
		stopped, err := holdStopped(c, nodes)
		if err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		defer stopped.release()
		retired, text := []restore.Retired{}, ""
		for _, held := range stopped.held {
			c.RunAs(held.node, held.generation)
			if own, err := c.RestoreOf(held.node); err == nil && own.Version < c.Map().Topology.LastRestore().Version && !only.Has(held.node) {
				continue // it is left from before an earlier restore
			}
			done, failure := restore.Retire(c, held.node, *data, *dir, *lost)
			if failure != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", held.node, failure))
				continue
			}
			retired, text = append(retired, done), text+fmt.Sprintf("%s is retired.", done.Node)
			if done.Unreadable != "" {
				text += fmt.Sprintf(" It has no log: %s.", done.Unreadable)
			}
			text += "\n"
		}
		return errors.Join(err, out.print(map[string]any{"retired": retired}, "%sCarry the %s in %s to where offline/ is.", text, plural(len(retired), "record"), *dir))
	}
	return cmd
}

// atDesk makes cmd work with a backup's store and the offline keys.
func atDesk(cmd *cobra.Command, run func(*restore.Desk) error) *cobra.Command {
	offline := cmd.Flags().String("offline", "", "the directory with the authority's key and the coin key (default offline beside the cluster file)")
	return onBackupStore(cmd, "from", func(c *cluster.Cluster, r backup.Reader) error {
		err := run(&restore.Desk{Cluster: c, Store: r, Offline: cmp.Or(*offline, c.OfflineDir()), Progress: func(step string) { cmd.PrintErrln(step) }})
		if _, damaged := errors.AsType[*backup.Damage](err); damaged {
			return fmt.Errorf("%w\nUse the other backup's store, or see \"If the store is damaged\" in docs/restore.md", err)
		}
		return err
	})
}

// addRestoreOptions adds the flags that plan and build share.
func addRestoreOptions(cmd *cobra.Command) func() (restore.Options, error) {
	var o restore.Options
	var vouched restore.Nodes
	flags := cmd.Flags()
	flags.StringVar(&o.Records, "retired", "", "a directory with the records that kestrel restore retire wrote")
	// This allows a build although too few replicas could be retired. It is off because a false word lets coins be spent in both
	// clusters. Use it for hosts that are gone, with all their snapshots. See journal/restore.md.
	flags.Var(&o.Destroyed, "destroyed", "give your word that these sites or nodes are destroyed, and can never run again")
	// This keeps a stolen replica's log out of the ledger. It is off because that log may be the only one with the last payments.
	// Use it if the plan rests on the word of a host that may be stolen. See journal/restore.md.
	flags.Var(&o.Distrusted, "distrust", "believe nothing in the records of these sites or nodes, but that they are retired")
	// This lets the logs of rebooted hosts count as complete. It is off because a disk that went back would hide lost payments.
	// Use it if the plan names replicas without anchors, and you know their disks' history. See journal/restore.md.
	flags.Var(&vouched, "vouch", "give your word that the retired replicas of these sites, which have lost their anchors, had disks that had not gone back")
	flags.StringVar(&o.Claims, "claims", "", "a directory with the files that providers wrote with kestrel wallet claims")
	// This dates the disaster where no retired node does. It is off because only the operator knows. See journal/bugs/902-short-file-of-claims.md.
	flags.Func("stopped-by", "if no node was retired: a `time` by which the old cluster had stopped for good, like 2027-01-08T11:00:00Z",
		func(text string) error { return o.StoppedBy.UnmarshalText([]byte(strings.TrimSpace(text))) })
	// This redoes a claim that the logs cannot settle. It is off because a wrong choice revives a payment that was never confirmed.
	// Use it once the providers or the issuer have said which one was. See journal/restore.md.
	chosen := flags.StringSlice("choose", nil, "the id of a claim that beats its rivals, or of a claimed order that the issuer's books have")
	// These three allow a restore from a store that is damaged, or that has no base of the lost cluster. They are off because each
	// sets aside what may be newer data. Use one only if there is no sound backup. See journal/restore.md.
	flags.Uint64Var(&o.Base, "base", 0, "the number of the base to start from (default the newest)")
	flags.StringArrayVar(&o.EndBefore, "end-before", nil, "a damaged run of log or record of the index, before which the store is taken to end")
	flags.StringVar(&o.FromBuild, "from-build", "", "start from this build, for a restored cluster that was lost before it had a backup")
	// This allows a second build of one ledger. It is off because a bundle of the first that is kept would found a second cluster on its
	// date. Use it if the first was built by a clock that was too far ahead to wait for. See journal/bugs/1720-restored-time-is-ahead.md.
	flags.StringVar(&o.InsteadOf, "instead-of", "", "give your word that all bundles and nodes of this build, which is dated in the future, are destroyed")
	// This answers a doubt for which a plan has been refused. It is off because only a backup of an earlier release, or one that had heard under three sites, can leave it. See journal/bugs/1469-backups-clock-sets-the-restored-time.md.
	flags.Func("backup-clock-behind", "the `duration` by which the backup's clock was slow, like 30m or 0s; needed only if the plan asks", func(text string) error {
		behind, err := time.ParseDuration(strings.TrimSpace(text))
		o.BackupBehind = &behind
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("from-build", "base")
	cmd.MarkFlagsMutuallyExclusive("from-build", "end-before")
	return func() (restore.Options, error) {
		o.Vouched, o.Chosen, o.FromBuild = vouched.Sites, make([]money.ID, len(*chosen)), pastedID(o.FromBuild)
		o.InsteadOf = pastedID(o.InsteadOf)
		for i, text := range *chosen {
			if err := o.Chosen[i].UnmarshalText([]byte(pastedID(text))); err != nil {
				return o, fmt.Errorf("--choose: %w", err)
			}
		}
		if len(vouched.Named) > 0 {
			return o, errors.New("--vouch: name whole sites")
		}
		return o, nil
	}
}

func planRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan --from STORE",
		Short: "Work out the restored ledger, and say what would be lost",
		Long: `It changes nothing. It needs the coin key, and about three times the memory of one site's replicas. Long lists are cut short, except with --json.

If a claim is redone only if you choose it, ask the providers, or for an order the issuer, whether it was confirmed. If so, give --choose.
If the cluster's time was ahead of the backup's clock, look at the clock of the backup's host, and give --backup-clock-behind.
If a build would be refused, retire or destroy three replicas of each group that the plan lists.`,
		Example: "  kestrel restore plan --from file:///mnt/backup/kestrel --retired records --destroyed a,b,c --claims claims",
	}
	out, options := addPrinter(cmd), addRestoreOptions(cmd)
	return atDesk(cmd, func(d *restore.Desk) error {
		o, err := options()
		if err != nil {
			return err
		}
		plan, err := d.Plan(cmd.Context(), o)
		if err != nil {
			return err
		}
		return out.print(plan, "%s", describePlan(plan))
	})
}

func buildRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "build --from STORE --supply N --redeemed N --issuer ADDRESS",
		Short: "Work out the restored ledger, and write the new cluster's first checkpoints to the store",
		Long: `It is refused until three replicas of every group are retired or destroyed. Kestrel cannot check that a node is
destroyed. If that is false, the old cluster can come back, and every coin be spent twice.

Until the first fetch, you may build again, as for a claim that comes late. After it, this ledger is never built again.
Sites that --hosts or --site do not name keep their hosts and ports.`,
		Example: "  kestrel restore build --from file:///mnt/backup/kestrel --retired records --destroyed a,b,c --claims claims --supply 1000000 --redeemed 5000 --issuer ADDRESS --hosts new-hosts",
	}
	out, options, where := addPrinter(cmd), addRestoreOptions(cmd), addPlacement(cmd)
	var terms restore.Terms
	cmd.Flags().Var((*totalFlag)(&terms.Supply), "supply", "all that was minted less all that was redeemed, by the issuer's own books")
	cmd.Flags().Var((*totalFlag)(&terms.Redeemed), "redeemed", "all that was ever redeemed, by those books")
	cmd.Flags().Func("issuer", "the `address` that has the authority coin, by those books",
		func(text string) error { return terms.Issuer.UnmarshalText([]byte(strings.TrimSpace(text))) })
	// This answers a doubt for which a build has been refused. It is off because most restores leave none. See journal/what-a-restore-cannot-know.md.
	cmd.Flags().Func("now", "the `time` by another clock, like 2027-01-08T11:00:00Z; needed if the dates of the records and the claims contradict this machine's",
		func(text string) error { return terms.Now.UnmarshalText([]byte(strings.TrimSpace(text))) })
	return atDesk(cmd, func(d *restore.Desk) error {
		o, err := options()
		hosts, hostsErr := where.read()
		if err := cmp.Or(err, hostsErr); err != nil {
			return err
		}
		terms.Hosts, terms.BasePort = hosts, where.basePort
		built, err := d.Build(cmd.Context(), o, terms)
		if err != nil {
			return err
		}
		return out.print(built, "%s\n\nThis is build %s. Its nodes are:%s\nNext, run kestrel restore fetch.", describePlan(built.Plan), built.Build, listEndpoints(built.Nodes))
	})
}

// A totalFlag is a sum of amounts, of any size.
type totalFlag money.JSONAmount

func (f *totalFlag) Set(text string) error {
	total, ok := new(big.Int).SetString(strings.TrimSpace(text), 10)
	if !ok {
		return fmt.Errorf("%q is not an amount: write a whole number of minor units", text)
	}
	*f = totalFlag(total.String())
	return nil
}

func (f *totalFlag) String() string { return string(*f) }
func (*totalFlag) Type() string     { return "amount" }

func fetchRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch --from STORE --anchors PLACE",
		Short: "Write each host's bundle of the last build",
		Long: `Write the bundles, and bring the cluster file up to date. Move each bundle to its host, keep no copy, and start its nodes.
Then run "kestrel licence" here, unless the cluster is a trial. From now on this ledger is never built again. Only one bundle ever gets a replica's first checkpoint.
In any later one that replica is empty, and copies its peers' state.
The command ends once the cluster can start, which is one admission window after the build.

For a day after the fetch, a group starts once four sites run. Older bundles wait for all five. If that cannot be,
destroy them, and build again with --from-build BUILD --destroyed a,b,c,d,e.

` + anchorChoices,
		Example: "  kestrel restore fetch --from file:///mnt/backup/kestrel --anchors /mnt/anchors/kestrel --host a1.example",
	}
	var to restore.Delivery
	out, units, flags := addPrinter(cmd), addUnitFlags(cmd), cmd.Flags()
	flags.StringVar(&to.Host, "host", "", "write only this host's bundle (default all)")
	flags.StringVar(&to.Out, "out", "", "the directory to write to (default bundles/HOST beside the cluster file)")
	// This keeps old outcomes out of the bundles. It is off because only the operator has such a file system to name. Use it if
	// the coordinators' own disks could not hold those outcomes. No gain was measured. See journal/restore.md.
	flags.StringVar(&to.Archive, "archive", "", "the archive of the coordinators, as for kestrel archive; unless it is in S3, their volumes go there, and not into the bundle")
	flags.Var((*siteAnchors)(&to.Anchors), "anchors", "where the replicas keep their anchors, as for kestrel init")
	return atDesk(cmd, func(d *restore.Desk) error {
		if err := units.check(); err != nil {
			return err
		} else if !(*siteAnchors)(&to.Anchors).complete() {
			return fmt.Errorf("give --anchors for every site.\n\n%s", anchorChoices)
		} else if to.Archive != "" {
			var err error
			if to.Archive, err = cluster.ParseArchive(to.Archive); err != nil {
				return fmt.Errorf("--archive: %w", err)
			}
		}
		build, nodes, err := d.Fetch(cmd.Context(), to)
		if err != nil {
			return err
		}
		text := ""
		for _, n := range nodes {
			if err := units.write(n.Bundle, n.Node, n.Host); err != nil {
				return err
			}
			text += fmt.Sprintf("\n  %s, for %s, is in %s", n.Node, n.Host, n.Path)
			if n.Kept {
				text += " already"
			} else if n.Empty {
				text += ", and is empty, since it has been fetched before"
			}
		}
		if opens := time.Unix(nodes[0].Opens, 0); time.Until(opens) > 0 {
			cmd.PrintErrf("The bundles are written, and you may install them now. The cluster can start at %s, when the old one's payments have all expired. It is safe to interrupt this wait.\n", opens.UTC().Format(time.RFC3339))
			sleep.For(cmd.Context(), time.Until(opens))
		}
		return out.print(map[string]any{"build": build, "nodes": nodes}, "Fetched build %s. Move each bundle to its host, keep no copy, and start its nodes. Then run `kestrel licence` here. A group starts once four sites run, or after a day all five.%s", build, text)
	})
}
