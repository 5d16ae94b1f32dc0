package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/drill"
)

func drillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drill", Short: "Rehearse what an operator does after a disaster", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(restoreDrillCommand(), restoreTimeCommand())
	return cmd
}

func restoreDrillCommand() *cobra.Command {
	var o drill.Options
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Destroy a cluster under load, restore it from its backup, and check every answer",
		Long: `Starts a cluster and a backup on this machine, and pays through it. Then it destroys three disks of one group, three
sites or all five, and restores with the operator's own commands. The same clients pay through the new cluster.
Every answer that they ever held is then checked, with every coin and an audit.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Rate, "rate", 2000, "payments a second to confirm; rivals, duplicates and junk come on top")
	flags.Int64Var(&o.Coins, "coins", 0, "coins to start with (default enough for the rate)")
	flags.DurationVar(&o.Duration, "duration", 20*time.Second, "how long to pay before the disaster, at least")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the disaster and the load (default: a fresh one)")
	flags.StringVar(&o.Disaster, "disaster", "", fmt.Sprintf("one of %v (default: drawn from the seed)", drill.Disasters))
	flags.IntVar(&o.Again, "again", 0, "how many more times to destroy and restore the restored cluster")
	// This shows what the backup alone saves. It is off because the drill then need not keep every payment. Use it to count what a backup's lag loses. See journal/restore.md.
	flags.BoolVar(&o.NoClaims, "no-claims", false, "restore without the providers' claims")
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has no entry on it.
	asJSON := flags.Bool("json", false, "print the verdict as one JSON object")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Rate < 1 || o.Duration <= 0 || o.Again < 0 {
			return errors.New("--rate and --duration must be above zero, and --again not below")
		}
		if !flags.Changed("seed") {
			o.Seed = uint64(rand.Uint32())
		}
		debug.SetGCPercent(chaosGCPercent)
		if o.Dir, err = os.MkdirTemp("", "kestrel-drill-"); err != nil {
			return err
		}
		o.Progress = cmd.ErrOrStderr()
		result, err := drill.Restore(cmd.Context(), o)
		if failed := err != nil && !errors.Is(err, context.Canceled) || result.WrongAnswers > 0; !failed {
			err = errors.Join(err, os.RemoveAll(o.Dir))
		} else if os.Remove(o.Dir) != nil {
			cmd.PrintErrln("the backup, the plan and the logs are kept in", o.Dir)
		}
		if err != nil {
			return err
		}
		return printVerdict(cmd, *asJSON, result, result.WrongAnswers)
	}
	return cmd
}

func restoreTimeCommand() *cobra.Command {
	var size drill.Size
	cmd := &cobra.Command{
		Use:   "restore-time",
		Short: "Time a restore of a large backup, which is written without running a cluster",
		Long: `By default the backup has 100 million coins, and ten minutes of the peak's log. That needs about
60 GB in the temporary directory. It times the real build and fetch, and checks that every payment is redone.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&size.Coins, "coins", 100_000_000, "coins in the base")
	flags.IntVar(&size.Payments, "payments", 102_000_000, "payments in the logs")
	flags.IntVar(&size.Claims, "claims", 0, "claimed payments that the logs lack")
	flags.IntVar(&size.OldClaims, "old-claims", 0, "claimed payments that were settled long before the logs end")
	flags.IntVar(&size.Coordinators, "coordinators", 2, "groups of coordinators")
	flags.IntVar(&size.Shards, "shards", 4, "groups of shards")
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has no entry on it.
	asJSON := flags.Bool("json", false, "print the result as one JSON object")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		const mostGroups = 16
		if size.Coins < drill.LeastTimedCoins || size.Payments < 1 || min(size.Claims, size.OldClaims) < 0 || min(size.Coordinators, size.Shards) < 1 || max(size.Coordinators, size.Shards) > mostGroups {
			return fmt.Errorf("give at least %d coins and one payment, no negative number of claims, and from 1 to %d groups of each kind", drill.LeastTimedCoins, mostGroups)
		}
		dir, err := os.MkdirTemp("", "kestrel-drill-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		timing, err := drill.TimeRestore(cmd.Context(), dir, size, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return printVerdict(cmd, *asJSON, timing, 0)
	}
	return cmd
}
