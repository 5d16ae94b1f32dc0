package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/chaos"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/ops/cluster"
)

// chaosGCPercent trades memory for fewer collections. The network between the
// sites runs in this process, so whatever stalls it stalls every link.
const chaosGCPercent = 400

func chaosCommand() *cobra.Command {
	var (
		options     chaos.Options
		clusterFile string
		asJSON      bool
	)
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a real cluster under load, and check what its clients saw",
		Long: `Starts a cluster on this machine and pays through it while killing, pausing and
cutting off leaders and sites, and wiping, damaging and restoring their disks.
Everything that the clients send and get back is checked against the promises.

With --cluster it only pays, records and checks, while you inject the faults. It
mints its own coins with the issuer's keys beside the cluster file, and nobody
else may pay meanwhile.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Rate < 1 || options.Duration <= 0 {
				return errors.New("--rate and --duration must be above zero")
			}
			if !cmd.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			debug.SetGCPercent(chaosGCPercent)
			options.Progress = cmd.ErrOrStderr()
			result, err := runChaos(cmd, options, clusterFile)
			if err != nil {
				return errors.Join(err, incidentsOf(result))
			}
			return printVerdict(cmd, asJSON, result, result.Violations)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Rate, "rate", 2000, "payments a second to confirm; rivals, duplicates and junk come on top")
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "how long to start new faults for")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and the load (default: a fresh one)")
	flags.StringVar(&options.Dir, "dir", "", "new directory for the history and logs (default: a temporary one, kept only on failure)")
	flags.StringVar(&clusterFile, "cluster", "", "cluster file of a running cluster, instead of starting one")
	flags.Var(&options.Anchors, "anchors", "where the replicas keep their anchors (default memory, with which the run also plays the operator who vouches after reboots)")
	cmd.MarkFlagsMutuallyExclusive("anchors", "cluster")
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has
	// no entry on it.
	flags.BoolVar(&asJSON, "json", false, "print the verdict as one JSON object")
	return cmd
}

func runChaos(cmd *cobra.Command, options chaos.Options, clusterFile string) (chaos.Result, error) {
	run := func(o chaos.Options) (chaos.Result, error) { return chaos.Local(cmd.Context(), o) }
	if clusterFile != "" {
		c, err := cluster.Load(clusterFile)
		if err != nil {
			return chaos.Result{}, err
		}
		run = func(o chaos.Options) (chaos.Result, error) { return chaos.Existing(cmd.Context(), o, c) }
	}
	if options.Dir == "" {
		return chaos.InTempDir(options, run)
	}
	if err := os.Mkdir(options.Dir, 0o700); err != nil {
		return chaos.Result{}, fmt.Errorf("--dir must name a directory that does not exist yet: %w", err)
	}
	return run(options)
}

func incidentsOf(result chaos.Result) (err error) {
	for _, incident := range result.Incidents {
		err = errors.Join(err, errors.New(incident))
	}
	return err
}

func checkCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the promises",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := check.File(args[0])
			if err != nil {
				return err
			}
			return printVerdict(cmd, asJSON, report, report.Violations)
		},
	}
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has
	// no entry on it.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the verdict as one JSON object")
	return cmd
}

// printVerdict returns an error if there were violations.
func printVerdict(cmd *cobra.Command, asJSON bool, verdict fmt.Stringer, violations int) (err error) {
	if asJSON {
		fmt.Fprintln(cmd.ErrOrStderr(), verdict)
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(verdict)
	} else {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), verdict)
	}
	if violations > 0 {
		return fmt.Errorf("%d violations", violations)
	}
	return err
}
