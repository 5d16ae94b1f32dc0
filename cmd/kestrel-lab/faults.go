package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bench"
	"kestrel.example/kestrel/internal/lab/bench/figures"
)

// headroom is each site's cap, as a multiple of what the busiest site sends in calm.
const headroom = 1.5

// faultsFlags are the flags of `kestrel-lab faults`.
type faultsFlags struct {
	benchFlags
	only []string
	runs int

	topRate int      // that the capped links can carry, once a calm run has shown it
	missed  []string // cases
}

func faultsCommand() *cobra.Command {
	var f faultsFlags
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Run the benchmark through faults and changes, and judge each run by its bounds",
		Long: `Run the benchmark through faults and changes, and judge each run by its bounds.

Each case is one run of "bench --local", and prints one line, with each figure beside its limit.
--rate is the peak. Every case must also give right answers and be whole at the end. Time for
which the machine itself stalled is shown, and is not counted in the longest wait.

Each site is capped at --site-mbit. Without that, the case "none" runs first, and the cap is 1.5
times what its busiest site sent. Each case has a length of its own, unless you give --duration.

The rows, and their cases:
` + bench.ListCases() + `

"tenth" runs at a tenth of the peak, and "layout" has 2 validators, 3 coordinators and 4 shards.
"rating" judges the waits after ten seconds. "recovery" runs at 10/17 of the peak, with no cap.
"overload" offers twice what the capped links can carry. "long-overload" is the fault of that name, for a minute.`,
		Example: "  kestrel-lab faults --rate 10000\n  kestrel-lab faults --rate 170000 --site-mbit 1224 --only machine,thin --runs 3",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&f.only, "only", []string{"site"}, "the rows and cases to run, or all")
	flags.IntVar(&f.runs, "runs", 1, "how often to run each case, on one seed after another")
	f.addLoadFlags(flags)
	flags.AddFlagSet(f.localFlags())
	f.workload = "payday"
	flags.Lookup("workload").DefValue, flags.Lookup("duration").DefValue = f.workload, "0s"
	flags.Lookup("brief").Usage = "print each run's timeline after its line"
	for _, name := range []string{"fault", "fault-for", "change", "lose-sites", "dir", "json", "out", "then"} {
		flags.MarkHidden(name)
	}
	return cmd
}

func (f *faultsFlags) run(cmd *cobra.Command) error {
	cases, err := bench.ChooseCases(f.only)
	if err != nil {
		return err
	}
	if f.runs < 1 {
		return fmt.Errorf("--runs is %d: give 1 or more", f.runs)
	}
	if err := f.complete(cmd); err != nil {
		return err
	}
	f.chooseNetwork(cmd)
	f.options.Progress = io.Discard
	calm := bench.Cases()[0]
	if f.local.SiteMbit == 0 || bench.NeedsTopRate(cases) {
		s, err := f.runCase(cmd, calm, f.options.Seed)
		if err != nil {
			return err
		}
		mbitEach := s.BusiestSiteBytes * 8 / 1e6
		if f.local.SiteMbit == 0 {
			f.local.SiteMbit = headroom * mbitEach * s.ConfirmedPerS
		}
		f.topRate = int(f.local.SiteMbit / mbitEach)
		fmt.Fprintf(cmd.OutOrStdout(), "each site is capped at %.1f Mbit/s, which carries %d payments a second\n", f.local.SiteMbit, f.topRate)
		cases = slices.DeleteFunc(cases, func(c bench.Case) bool { return c.Name == calm.Name })
	}
	var last figures.Summary
	for _, c := range cases {
		for n := range uint64(f.runs) {
			if last, err = f.runCase(cmd, c, f.options.Seed+n); err != nil {
				return err
			}
		}
	}
	if last.Host != nil {
		fmt.Fprintln(cmd.OutOrStdout(), "IFMA", last.IFMA)
	}
	if len(f.missed) > 0 {
		return fmt.Errorf("these missed a bound: %s", slices.Compact(f.missed))
	}
	return nil
}

func (f *faultsFlags) runCase(cmd *cobra.Command, c bench.Case, seed uint64) (s figures.Summary, _ error) {
	options, out := f.options, cmd.OutOrStdout()
	trial := bench.Trial{Local: f.local, Phases: slices.Clone(options.Phases[:1]), TopRate: f.topRate}
	if !cmd.Flags().Changed("duration") {
		trial.Phases[0].Seconds = c.Seconds
	}
	c.Adjust(&trial)
	if options.Seed, options.Phases = seed, trial.Phases; c.Row == bench.OverloadRow {
		options.Patience = figures.Promised // or what was refused would come again, and add to the load
	}
	record, err := trial.Run(cmd.Context(), options)
	if err != nil {
		return s, fmt.Errorf("%s, seed %d: %w", c.Name, seed, err)
	}
	s = record.Summary()
	line, kept := c.Judge(&trial, &s)
	if s.WorstStealCores >= 1 {
		line += fmt.Sprintf("; the host took %.1f cores", s.WorstStealCores)
	}
	fmt.Fprintf(out, "%-16s seed %d: %s\n", c.Name, seed, line)
	if !kept {
		f.missed = append(f.missed, c.Name)
	}
	if f.brief {
		s.PrintBrief(out)
	} else if !kept {
		s.PrintBrief(cmd.ErrOrStderr())
	}
	if f.series {
		record.PrintSeries(cmd.ErrOrStderr())
	}
	return s, nil
}
