package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/cputime"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// PrintStages prints where the time of a run went, as tables in Markdown.
func (r *Record) PrintStages(w io.Writer) {
	if r.Servers == nil || len(r.Servers.Machines) == 0 {
		fmt.Fprintln(w, "Only the servers know where the time went: use --local, or give the hosts' records to merge.")
		return
	}
	machines, s := r.Servers.Machines, r.Summary()
	fmt.Fprintf(w, "\nThe typical payment took %.0f ms, the slowest 1%% %.0f, and the last %.0f. The limit is %.0f ms: the mean round trip from\n"+
		"a site to the coordinator's leader, and then one to its nearest majority, by the least that heartbeats took.\n", s.P50MS, s.P99MS, s.MaxMS, milliseconds(limit(machines)))
	r.printWaits(w, machines)
	r.printMachines(w, machines)
}

// limit returns the least mean wait that any leader at the same sites could give, with providers spread evenly.
func limit(machines []Machine) time.Duration {
	var trips [protocol.Sites][protocol.Sites]time.Duration
	var led [protocol.Sites]uint64 // payments
	for _, m := range machines {
		for from := range trips {
			for to := range trips {
				trips[from][to] = leastOf(trips[from][to], m.Trips[from][to])
			}
		}
		for _, s := range m.Stages {
			if s.Stage == health.Starting {
				led[s.Node.Site] += s.Waits.Count()
			}
		}
	}
	var total, payments float64
	for site, from := range trips {
		wait := slices.Sorted(slices.Values(from[:]))[protocol.Majority-1]
		for _, trip := range from {
			wait += trip / protocol.Sites
		}
		total, payments = total+float64(wait)*float64(led[site]), payments+float64(led[site])
	}
	return time.Duration(total / max(payments, 1))
}

// A spread is one figure of each of several nodes or machines.
type spread map[string]float64

// cells returns the median, the figure that 90% do not exceed, and the largest with its name.
func (s spread) cells() string {
	names := slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[a], s[b]), cmp.Compare(a, b)) })
	at := func(share float64) string { return names[int(math.Ceil(share*float64(len(names))))-1] }
	return fmt.Sprintf("%.1f | %.1f | %.1f (%s)", s[at(0.5)], s[at(0.9)], s[at(1)], at(1))
}

func (r *Record) printWaits(w io.Writer, machines []Machine) {
	fmt.Fprint(w, "\n| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |\n|---|---|---|---|---|---|---|\n")
	inside := 0.0
	for _, role := range []protocol.Role{protocol.Validator, protocol.Coordinator, protocol.Shard} {
		for _, stage := range health.Stages {
			all, means := waitsAt(machines, role, stage)
			if len(means) == 0 || stage == health.HeldUp {
				continue
			}
			fmt.Fprintf(w, "| %s: %s | %.1f | %.1f | %.1f | %s |\n", role, stage, all.MeanMS(), all.MedianMS(), all.P99MS(), means.cells())
			if role == protocol.Validator {
				inside += all.MeanMS()
			}
		}
	}
	var whole Waits
	for second := range r.All {
		whole.Add(&r.All[second])
	}
	fmt.Fprintf(w, "| the rest: generator, client, and the second site's word | %.1f | | | | | |\n", whole.meanMS()-inside)
}

// waitsAt returns the waits of all nodes of a role at a stage, and the mean of each node, or of each shard that they waited for.
func waitsAt(machines []Machine, role protocol.Role, stage health.Stage) (all health.Waits, means spread) {
	byName, means := map[string]health.Waits{}, spread{}
	for _, m := range machines {
		for _, s := range m.Stages {
			if name := cmp.Or(s.Peer, s.Node.String()); s.Node.Role == role && s.Stage == stage {
				all, byName[name] = all.Plus(s.Waits), byName[name].Plus(s.Waits)
				means[name] = byName[name].MeanMS()
			}
		}
	}
	return all, means
}

func (r *Record) printMachines(w io.Writer, machines []Machine) {
	seconds := float64(r.Seconds())
	share := func(part func(cputime.Totals) time.Duration) func(Machine) float64 {
		return func(m Machine) float64 { return 100 * float64(part(m.Time)) / float64(max(m.Time.Sum(), 1)) }
	}
	fmt.Fprint(w, "\n| of a machine | median | 90% | last |\n|---|---|---|---|\n")
	for _, row := range []struct {
		name   string
		figure func(Machine) float64
	}{
		{"computing, %", share(func(t cputime.Totals) time.Duration { return t.Busy - t.Kernel })},
		{"in the kernel, mostly sending, %", share(func(t cputime.Totals) time.Duration { return t.Kernel })},
		{"waiting for the disk, %", share(func(t cputime.Totals) time.Duration { return t.Disk })},
		{"taken by its host, %", share(func(t cputime.Totals) time.Duration { return t.Stolen })},
		{"idle, waiting for messages, %", share(func(t cputime.Totals) time.Duration { return t.Idle - t.Disk })},
		{"its worst node's loop was held up, %", func(m Machine) float64 { return 100 * m.longestHeldUp().Seconds() / seconds }},
		{"sent, Mbit/s", func(m Machine) float64 { return float64(m.SentBytes) * 8 / 1e6 / seconds }},
	} {
		figures := spread{}
		for _, m := range machines {
			figures[m.Name] = row.figure(m)
		}
		fmt.Fprintf(w, "| %s | %s |\n", row.name, figures.cells())
	}
}

func (m Machine) longestHeldUp() (longest time.Duration) {
	for _, s := range m.Stages {
		if s.Stage == health.HeldUp {
			longest = max(longest, s.Waits.Total)
		}
	}
	return longest
}
