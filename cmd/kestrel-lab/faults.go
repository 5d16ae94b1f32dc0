package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fault"
)

// headroom is each site's cap, as a multiple of what the busiest site sends in calm.
const headroom = 1.5

func faultsCommand() *cobra.Command {
	var f benchFlags
	var only []string
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Check that every payment settles within two seconds under each of nine faults",
		Long: `Check that every payment settles within two seconds under each of nine faults.

It runs "bench --local" once with no fault, and then once for each fault, with each
site capped at 1.5 times what the busiest site sent in the first run. A fault passes
if no answer was wrong, the cluster was whole at the end, and no payment waited more
than two seconds. Time for which the machine itself stalled is measured, and is not
counted in a wait. A run that fails is printed second by second.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(only) > 0 {
				return f.runFaults(cmd, kindsOf(only))
			}
			return f.runFaults(cmd, fault.OnOneMachine)
		},
	}
	flags := cmd.Flags()
	f.addLoadFlags(flags)
	flags.AddFlagSet(f.localFlags())
	flags.StringSliceVar(&only, "only", nil, "run only these faults")
	f.workload, f.duration = "payday", 30*time.Second
	flags.Lookup("workload").DefValue, flags.Lookup("duration").DefValue = f.workload, f.duration.String()
	for _, name := range []string{"fault", "lose-sites", "dir", "json", "out"} {
		flags.MarkHidden(name)
	}
	return cmd
}

func (f *benchFlags) runFaults(cmd *cobra.Command, kinds []fault.Kind) error {
	if err := f.complete(cmd); err != nil {
		return err
	}
	f.chooseNetwork(cmd)
	f.options.Progress = io.Discard
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "seed %d\n%-15s %9s %12s %8s %10s %14s %10s\n", f.options.Seed, "fault", "max_ms", "worst_p99_ms", "over_2s", "elections", "whole_after_s", "stall_ms")
	var failed []fault.Kind
	for _, kind := range slices.Concat([]fault.Kind{""}, kinds) {
		f.local.Fault, kind = kind, cmp.Or(kind, "none")
		record, err := f.local.Run(cmd.Context(), f.options)
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
		s := record.Summary()
		recovery := cmp.Or(s.Recovery, &figures.Recovery{WholeAtEnd: true})
		passed := s.WrongAnswers == 0 && s.AuditBalanced && recovery.WholeAtEnd && len(record.LateSeconds()) == 0
		fmt.Fprintf(out, "%-15s %9.0f %12.0f %8d %10d %14.1f %10.0f  passed: %t\n",
			kind, s.MaxMS, s.WorstSecondP99MS, s.Over2S, s.Elections, recovery.WholeAfterS, s.Generator.MachineStallMS, passed)
		if !passed {
			failed = append(failed, kind)
			printSummary(cmd.ErrOrStderr(), record, true)
		}
		if !passed || f.series {
			record.PrintSeries(cmd.ErrOrStderr())
		}
		if f.local.SiteMbit == 0 {
			f.local.SiteMbit = headroom * s.BusiestSiteBytes * s.ConfirmedPerS * 8 / 1e6
			fmt.Fprintf(out, "each site is now capped at %.1f Mbit/s\n", f.local.SiteMbit)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("these failed: %s", failed)
	}
	return nil
}

func kindsOf(names []string) (kinds []fault.Kind) {
	for _, name := range names {
		kinds = append(kinds, fault.Kind(name))
	}
	return kinds
}
