package load

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/lab/load/figures"
)

// watch counts the try-agains of each second, and prints the progress line.
func (g *Generator) watch(ctx context.Context) {
	counted := g.tryAgains()
	for second := time.Duration(0); ctx.Err() == nil; second += time.Second {
		sleep(ctx, second+time.Second-g.now())
		total := g.tryAgains()
		var line string
		g.note(func(r *figures.Record) {
			r.ArrivalsAt(second).TryAgains = total - counted
			line = progress(r, second)
		})
		counted = total
		if ctx.Err() == nil {
			fmt.Fprintln(g.Progress, line)
		}
	}
}

func (g *Generator) tryAgains() (total int64) {
	for _, provider := range slices.Concat(g.providers, g.rivals) {
		total += int64(provider.Stats().TryAgains)
	}
	return total
}

// progress gives the waits of the second before, more of whose answers are in.
func progress(r *figures.Record, second time.Duration) string {
	arrivals, waits := r.ArrivalsAt(second), r.All.At(min(max(second-time.Second, 0), time.Duration(r.Seconds()-1)*time.Second))
	return fmt.Sprintf("%4d/%ds  confirmed %7d/s  p50 %6.1f ms  p99 %6.1f ms  try again %d  wrong %d",
		second/time.Second+1, r.Seconds(), arrivals.Confirmed, waits.QuantileMS(0.5), waits.QuantileMS(0.99), arrivals.TryAgains, r.Wrong)
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
