package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel.example/kestrel/internal/base/logqueue"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

var errBackupUnsound = errors.New("the backup is not sound: see docs/backup.md")

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Copy the ledger to a directory or to S3, and check the copy",
		Long: `A store is file:///DIR or s3://BUCKET/PREFIX. For S3, give --endpoint, and set AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY and, unless it is us-east-1, AWS_REGION. See docs/backup.md.`,
	}
	cmd.AddCommand(runBackupCommand(), backupStatusCommand(), verifyBackupCommand(), pruneBackupCommand())
	return cmd
}

// onBackupStore makes cmd work on the store that a flag names, which is --to or --from. Either is taken for the other.
func onBackupStore(cmd *cobra.Command, flag string, run func(*cluster.Cluster, backup.Reader) error) *cobra.Command {
	path := addClusterFlag(cmd)
	place := cmd.Flags().String(flag, "", "the store: file:///DIR or s3://BUCKET/PREFIX")
	endpoint := cmd.Flags().String("endpoint", "", "the address of the S3 service, like https://s3.example (default $AWS_ENDPOINT_URL)")
	cmd.MarkFlagRequired(flag)
	cmd.Flags().SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "to" || name == "from" {
			name = flag
		}
		return pflag.NormalizedName(name)
	})
	cmd.Args, cmd.RunE = cobra.NoArgs, func(*cobra.Command, []string) error {
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		trust, err := pki.LoadTrust(c.CAPath())
		if err != nil {
			return err
		}
		options := store.S3OptionsOf(os.Getenv)
		options.Endpoint = cmp.Or(*endpoint, options.Endpoint)
		opened, err := store.Open(*place, options, flag == "to")
		if err != nil {
			return fmt.Errorf("--%s: %w", flag, err)
		}
		identity, err := store.Identity(cmd.Context(), opened)
		if err != nil {
			return fmt.Errorf("--%s: %w", flag, err)
		}
		return run(c, backup.Reader{Store: store.Only(opened, identity), Trust: trust, Ledger: c.Genesis.Digest()})
	}
	return cmd
}

func addBackupCredential(cmd *cobra.Command) func(*cluster.Cluster) (*pki.Credential, error) {
	path := cmd.Flags().String("credential", "", "a backup's credential (default credentials/backup-default.pem beside the cluster file)")
	return func(c *cluster.Cluster) (*pki.Credential, error) {
		credential, err := c.Credential(protocol.Backup, *path)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: issue one with `kestrel credential issue backup default`", err)
		}
		return credential, err
	}
}

func runBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --to STORE",
		Short: "Copy every log each second, and checkpoints each hour, until told to stop",
		Long: `It carries on where the store ends, so it may be killed and started again. Payments never wait for it.
"kestrel status" shows how far behind it is, and any trouble. Logs go to standard error as JSON.

If a store that was begun has vanished, a running backup waits for it, and one that is starting refuses. To begin afresh, name another directory or prefix.
A directory needs hard links, and no symbolic link in it may lead out of it.
When an AWS_SESSION_TOKEN expires, the backup exits with 1, and its unit starts it with the keys that /etc/default/kestrel-backup then has.`,
		Example: "  kestrel backup run --cluster cluster.toml --to file:///mnt/backup/kestrel --mount-point /mnt/backup",
	}
	signIn := addBackupCredential(cmd)
	mountPoint := cmd.Flags().String("mount-point", "", "the `directory` at which the store's file system is mounted, or / for this host's own; needed to begin a store in a directory")
	every := cmd.Flags().Duration("base-every", backup.DefaultBaseEvery, "the time between bases")
	mib := cmd.Flags().Uint16("mib-per-second", backup.DefaultBytesPerSecond>>20, "the rate at which checkpoints are copied and the store is read back")
	return onBackupStore(cmd, "to", func(c *cluster.Cluster, r backup.Reader) error {
		if *every < time.Second || *mib == 0 {
			return errors.New("--base-every must be at least 1s, and --mib-per-second at least 1")
		}
		credential, err := signIn(c)
		if err == nil {
			err = c.CheckGenesis(credential)
		}
		if err != nil {
			return err
		}
		nodes := admin.NewBackupClient(c, credential)
		defer nodes.Close()
		lines := logqueue.New(cmd.ErrOrStderr())
		defer lines.Flush()
		return backup.Ship(cmd.Context(), backup.Config{
			Cluster: c, Credential: credential, Nodes: nodes, Store: r.Store, Log: slog.New(slog.NewJSONHandler(lines, nil)),
			Place: cmd.Flag("endpoint").Value.String() + " " + cmd.Flag("to").Value.String(), BaseEvery: *every, BytesPerSecond: int(*mib) << 20,
			CheckPlace: func() error {
				return store.CheckMountPoint(cmd.Flag("to").Value.String(), strings.TrimSpace(*mountPoint))
			},
		})
	})
}

func backupStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --from STORE",
		Short: "List a store's bases, and say where its logs end",
		Long:  "It reads only the index since the newest base, the map and the list of bases, and needs no cluster. It exits with 1 if there is no base, or a gap since the newest.",
	}
	out := addPrinter(cmd)
	return onBackupStore(cmd, "from", func(_ *cluster.Cluster, r backup.Reader) error {
		newest, err := r.Newest(cmd.Context())
		if err != nil {
			return err
		}
		bases, unsound := r.Bases(cmd.Context(), newest)
		var currentAt time.Time
		gap := newest.Gap
		source, err := r.SourceAt(cmd.Context(), newest)
		if err == nil {
			currentAt, gap, err = source.WholeUpTo(), source.Lacks, source.Err()
		}
		unsound = cmp.Or(unsound, err)
		text := describeCurrent(currentAt)
		for _, base := range bases {
			text += fmt.Sprintf("\nBase %d was completed at %s.", base.Number, base.At.Format(time.RFC3339))
		}
		ends := map[backup.Group]uint64{}
		for _, group := range slices.SortedFunc(maps.Keys(newest.Logs), backup.Group.Compare) {
			ends[group] = newest.Logs[group].Last.Index
			text += fmt.Sprintf("\nThe log of %s ends at entry %d.", group, ends[group])
		}
		return errors.Join(unsound, out.print(map[string]any{
			"current_at": currentAt, "bases": append([]backup.BaseRef{}, bases...), "logs": ends, "gap": gap, "map_version": newest.Setup.MapVersion,
		}, "%s\nThat is the index's word. Only `kestrel backup verify` finds objects and logs that are missing or damaged.", text))
	})
}

func describeCurrent(at time.Time) string {
	if at.IsZero() {
		return "The store has yet to catch up with the cluster."
	}
	return fmt.Sprintf("The store has all payments up to %s, which is %s ago.", at.Format(time.RFC3339), time.Since(at).Round(time.Second))
}

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --from STORE",
		Short: "Read the whole store, replay it from a base, and balance that base's audit",
		Long: `It loads two sites' checkpoints of each group, compares their contents, and replays the log to its end.
It needs the coin key, and the memory of the largest replica. It changes nothing, and needs no cluster.
It names every object that is missing or damaged, and exits with 1 unless all is sound.
If the newest base fails, try an older one with --base. If an altered object is one that the running backup has yet to find,
remove it. The backup misses it on its next pass, and copies the file again.`,
	}
	out := addPrinter(cmd)
	offline := cmd.Flags().String("offline", "", "the directory that has coin.key (default offline/ beside the cluster file)")
	base := cmd.Flags().Uint64("base", 0, "the number of the base to replay from (default the newest)")
	return onBackupStore(cmd, "from", func(c *cluster.Cluster, r backup.Reader) error {
		keys, err := c.OfflineCoinKeys(cmp.Or(*offline, c.OfflineDir()))
		if err != nil {
			return fmt.Errorf("%w. Run this where offline/ is, or name that with --offline", err)
		}
		v, err := backup.Verify(cmd.Context(), r, c, keys, *base, func(step string) { cmd.PrintErrln(step) })
		if err != nil {
			return err
		}
		if err := printVerified(out, v); err != nil || len(v.Problems) == 0 {
			return err
		}
		return errBackupUnsound
	})
}

func printVerified(out *printer, v backup.Verified) error {
	text, problems := fmt.Sprintf("Read %s.", plural(v.Objects, "object")), []string{}
	for _, problem := range v.Problems {
		text, problems = text+"\n- "+problem.Error(), append(problems, problem.Error())
	}
	result := map[string]any{"sound": len(problems) == 0, "replays": v.Replays, "problems": problems, "base": v.Base.Number, "objects": v.Objects, "current_at": v.CurrentAt}
	if !v.Replays {
		return out.print(result, "%s\nBase %d CANNOT BE RELIED ON.", text, v.Base.Number)
	}
	for _, g := range v.Groups {
		from := "its founding"
		if len(g.Sites) > 0 {
			from = fmt.Sprintf("entry %d, where sites %s agree,", g.From, strings.Join(g.Sites, " and "))
		}
		text += fmt.Sprintf("\nReplayed %s from %s to entry %d.", g.Group, from, g.Through)
	}
	amount := func(s protocol.Sum) any { return money.JSONAmount(s.Big().String()) }
	maps.Copy(result, map[string]any{
		"audit": v.Audit, "groups": v.Groups, "coins": v.Unspent.Coins, "unspent_value": amount(v.Unspent.Value), "minted": amount(v.Minted), "redeemed": amount(v.Redeemed),
	})
	return out.print(result, "%s\nBase %d replays, and its audit %d balances: %s in %s; %s was minted and %s redeemed.\n%s", text,
		v.Base.Number, v.Audit, v.Unspent.Value.Big(), plural(int(v.Unspent.Coins), "coin"), v.Minted.Big(), v.Redeemed.Big(), describeCurrent(v.CurrentAt))
}

func pruneBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune --from STORE --keep PERIOD",
		Short: "Remove old bases, and the log that only they need",
		Long: `It never removes the newest base, any outcome that the cluster still keeps, or what a restore's build uses.
It first reads the newest base and the log since, and removes nothing if they are damaged. The backup may be running.
Verify the store first, since only that finds a base which a stolen replica has spoiled.`,
		Example: "  kestrel backup prune --cluster cluster.toml --from file:///mnt/backup/kestrel --keep 48h",
	}
	out, dryRun, signIn := addPrinter(cmd), addDryRun(cmd), addBackupCredential(cmd)
	keep := cmd.Flags().String("keep", "", "keep the bases of this period, like 48h or 7d")
	cmd.MarkFlagRequired("keep")
	return onBackupStore(cmd, "from", func(c *cluster.Cluster, r backup.Reader) error {
		seconds, err := parsePeriod(*keep)
		if err != nil {
			return fmt.Errorf("--keep: %w", err)
		}
		before := time.Unix(time.Now().Unix()-cmp.Or(seconds, time.Now().Unix()), 0)
		var credential *pki.Credential
		did := "This is a dry run. It would remove"
		if !*dryRun {
			if credential, err = signIn(c); err != nil {
				return err
			}
			did = "Removed"
		}
		pruned, err := backup.Prune(cmd.Context(), r, credential, before)
		if err != nil {
			return err
		}
		return out.print(map[string]any{"removed": pruned.Removed, "kept": pruned.Kept, "dry_run": *dryRun},
			"%s %s, which leaves %s, the oldest from %s.", did, plural(pruned.Removed, "object"), plural(len(pruned.Kept), "base"), pruned.Kept[len(pruned.Kept)-1].At.Format(time.RFC3339))
	})
}

// describeBackups returns the lines of `kestrel status` about them.
func describeBackups(s health.Status) (text string) {
	for _, b := range s.Backups {
		base := "no base yet"
		if !b.BaseAt.IsZero() {
			base = "newest base from " + b.BaseAt.Format(time.RFC3339)
		}
		text += fmt.Sprintf("\nBackup %q:\t%.1f s behind; %s", b.Name, b.Behind().Seconds(), base)
	}
	for _, note := range s.Notes {
		text += "\nNote:\t" + note
	}
	return text
}
