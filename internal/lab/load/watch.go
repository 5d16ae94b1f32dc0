package load

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/load/figures"
)

// watch prints a line at the end of each second.
func (g *Generator) watch(ctx context.Context) {
	for second := time.Duration(0); sleep.For(ctx, second+time.Second-g.now()); second += time.Second {
		var line string
		g.note(func(r *figures.Record) { line = progress(r, second) })
		fmt.Fprintln(g.Progress, line)
	}
}

// progress gives the waits of the second before, more of whose answers are in.
func progress(r *figures.Record, second time.Duration) string {
	arrivals, waits := r.ArrivalsAt(second), ""
	if before := max(int(second/time.Second)-1, 0); before < len(r.All) && r.All[before].Count() > 0 {
		waits = fmt.Sprintf("  p50 %.0f ms  p99 %.0f ms", r.All[before].QuantileMS(0.5), r.All[before].QuantileMS(0.99))
	}
	return fmt.Sprintf("%4d/%ds  confirmed %7d/s  try again %d  wrong %d%s",
		second/time.Second+1, r.Seconds(), arrivals.Confirmed, arrivals.TryAgains, r.Wrong, waits)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
