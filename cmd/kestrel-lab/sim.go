package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/sim"
)

// simExamples is how many failed seeds are described in full.
const simExamples = 10

// simGCPercent spares the collector, which by default would never rest: runs are small and short-lived.
const simGCPercent = 800

// The collector works harder once ordinary seeds take so much memory, and so much more for each worker.
const simMemoryBytes, simWorkerBytes = 2 << 30, 384 << 20

type simOptions struct {
	sim.Options
	seeds       int
	seed        uint64
	json, trace bool
	with        []string
	timeline    bool
}

func simCommand() *cobra.Command {
	var o simOptions
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run whole clusters through faults on a simulated clock, network and disk",
		Long: `Each seed draws a topology, traffic and faults, runs the production code through
them, heals a majority and checks every promise. The same seed gives the same run.

With --fault, a steady load meets one named fault on the reference network, with
limited links. Every payment must then take under two seconds, the fault's end included.

The faults burst, noisy, one-port, outage and late-return have bounds of their own, and
the cluster must recover from them without a relapse. The seed draws their size and the load.
Without --fault, one seed in fifty is such a run.

The faults robbed, robbed-two-sites, robbed-some, overload, half-cores and flood meet the payday peak,
with links and cores as scarce as on real machines. Each has bounds of its own, and --size scales its length.

With --seeds alone the first seed is fresh. With both flags it is --seed.`,
		Example: "  kestrel-lab sim --seeds 1000\n  kestrel-lab sim --seed 42 --trace\n  kestrel-lab sim --fault each --seeds 12\n" +
			"  kestrel-lab sim --fault burst --size 1 --load 0.4 --timeline",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("seed") {
				o.seed = rand.Uint64N(1 << 48) // exact in any reader of JSON
			}
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.seeds, "seeds", 1, "how many seeds to run")
	flags.Uint64Var(&o.seed, "seed", 0, "the first seed (default: a fresh one)")
	flags.StringVar((*string)(&o.Fault), "fault", "", "time the payments through this one fault; \"each\" takes the twelve in turn, \"machine\" the three that strike one machine, \"recovery\" the five of recovery, and \"scarcity\" the other six")
	flags.Uint8Var((*uint8)(&o.Level), "level", 0, "found the cluster at this level (default: the least that its nodes need)")
	// This tries the change of formats beside every sort of fault. It is off because most clusters stay at one level. CI runs it; use it after a change to a format. See journal/level-3.md.
	flags.BoolVar(&o.Finalise, "finalise", false, "raise the cluster to the newest level amid its faults")
	// This shows waits that the stand-in client hides: under `thin`, 7 of 32 seeds once took over two seconds. It is off because such a run
	// costs more. CI's step "waits" has it on. Use it to judge a change to clients, failover or overload. See journal/ci.md.
	flags.BoolVar(&o.Whole, "whole", false, "give the twelve timed faults real clients, and work that takes time")
	// This tries a restore from the middle of every sort of fault.
	// It is off because such a run does not check how a cluster heals. A long test runs it. Use it after a change to the restore, or to what a log means. See journal/restore.md.
	flags.BoolVar(&o.Restore, "restore", false, "end each run in a disaster amid its faults, restore the cluster, and check every answer")
	cmd.MarkFlagsMutuallyExclusive("restore", "fault", "finalise")
	flags.StringSliceVar(&o.with, "with", nil, "have these of the random faults often, even if they are not in the usual mix")
	flags.Float64Var(&o.Size, "size", 0, "the size of a burst or outage, as a multiple of the named one (default: drawn, up to 2)")
	flags.Float64Var(&o.Load, "load", 0, "the load under those five faults, as a share of capacity (default: drawn, from 0.1 to 0.8)")
	flags.DurationVar(&o.Watch, "watch", 0, "how long to look for a relapse after them (default: 40s, or 5m for one seed in eight)")
	// These four add output, and are off to keep it short. Use --json for a program, and the others to explain a seed that failed. No
	// gain was measured. See journal/simulator.md.
	flags.BoolVar(&o.timeline, "timeline", false, "print one line for each second of them: waits, leaders and evictions")
	flags.BoolVar(&o.json, "json", false, "print the result as one JSON object")
	flags.BoolVar(&o.trace, "trace", false, "print the first seed's faults, requests, answers and logs")
	flags.BoolVar(&o.Frames, "frames", false, "like --trace, with every frame as well")
	return cmd
}

func (o simOptions) run(ctx context.Context, out, progress io.Writer) error {
	if o.seeds < 1 {
		return fmt.Errorf("--seeds is %d: give 1 or more", o.seeds)
	}
	if known := slices.Concat(slices.Sorted(maps.Keys(sim.FaultLists)), fault.Timed, fault.OfPartOfASite, fault.Recovery, fault.Scarcity); o.Fault != "" && !slices.Contains(known, o.Fault) {
		return fmt.Errorf("--fault is %q: give one of %v", o.Fault, known)
	}
	for _, name := range o.with {
		if !slices.Contains(sim.Faults(), fault.Kind(name)) {
			return fmt.Errorf("--with has %q: give any of %v", name, sim.Faults())
		}
		o.With = append(o.With, fault.Kind(name))
	}
	if o.Size < 0 || o.Load < 0 || o.Load >= 1 {
		return fmt.Errorf("--size is %v and --load is %v: give a size above 0, and a load between 0 and 1", o.Size, o.Load)
	}
	if o.timeline {
		if o.seeds > 1 {
			return errors.New("--timeline shows one run: leave out --seeds")
		}
		o.Timeline = progress
	}
	debug.SetGCPercent(simGCPercent)
	if o.Fault == "" { // a few of these runs are large
		debug.SetMemoryLimit(simMemoryBytes + simWorkerBytes*int64(runtime.GOMAXPROCS(0)))
	}
	fmt.Fprintf(progress, "running %d seeds from %d\n", o.seeds, o.seed)
	if o.trace || o.Frames {
		traced := o.Options
		traced.Trace = progress
		sim.Run(o.seed, traced)
	}
	summary := sim.RunMany(ctx, o.Options, o.seed, o.seeds, runtime.GOMAXPROCS(0), o.reporter(progress))
	if o.json {
		if err := json.NewEncoder(out).Encode(summary); err != nil {
			return err
		}
	} else {
		o.printSummary(out, summary)
	}
	switch missed := summary.Paths.Missed(); {
	case summary.Violations > 0:
		return fmt.Errorf("%d seeds failed; replay one with --seed %d --trace", len(summary.FailedSeeds), summary.FailedSeeds[0])
	case summary.Seeds < o.seeds:
		return ctx.Err()
	case o.Fault == "" && summary.Seeds >= sim.LongRun && len(missed) > 0:
		return fmt.Errorf("%d seeds never reached these paths, so they are untested: %q", summary.Seeds, missed)
	}
	return nil
}

func (o simOptions) reporter(progress io.Writer) func(sim.Result, *sim.Summary) {
	last := time.Now()
	return func(r sim.Result, s *sim.Summary) {
		if r.Recovery != nil && (o.Fault != "" || len(r.Violations) > 0) {
			fmt.Fprintf(progress, "seed %d: %s\n", r.Seed, r.Recovery)
		}
		if r.SoundLeadersEvicted > 0 {
			fmt.Fprintf(progress, "seed %d: %d sound leaders were evicted after %s began\n", r.Seed, r.SoundLeadersEvicted, r.Fault)
		}
		if len(r.Violations) > 0 {
			text := strings.Join(r.Violations, "\n")
			if len(s.FailedSeeds) > simExamples {
				text, _, _ = strings.Cut(text, "\n")
			}
			fmt.Fprintf(progress, "seed %d FAILED: (left in place: %q) %s\n", r.Seed, r.Lasting, text)
		}
		if time.Since(last) > 5*time.Second {
			last = time.Now()
			fmt.Fprintf(progress, "%d of %d seeds, %d failed\n", s.Seeds, o.seeds, len(s.FailedSeeds))
		}
	}
}

func (o simOptions) printSummary(out io.Writer, s sim.Summary) {
	if o.Fault == "" {
		fmt.Fprintln(out, "  seeds  that reached")
		for _, path := range slices.Sorted(maps.Keys(s.Paths)) {
			fmt.Fprintf(out, "%7d  %s\n", s.Paths[path], path)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(s.LongestWaitMS)) {
		fmt.Fprintf(out, "longest wait %5d ms through %s", s.LongestWaitMS[kind], kind)
		if evicted := s.SoundLeadersEvicted[kind]; evicted > 0 {
			fmt.Fprintf(out, ", and %d sound leaders were evicted", evicted)
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "%d violations in %d seeds from %d: %d payments confirmed, %d faults, %d audits, %.0f s simulated\n",
		s.Violations, s.Seeds, s.FirstSeed, s.Confirmed, s.Faults, s.Audits, s.SimulatedSeconds)
	fmt.Fprintf(out, "longest doubt %d ms from a majority's return, in seed %d; trace hash %d\n", s.LongestDoubtMS, s.LongestDoubtSeed, s.TraceHash)
}
