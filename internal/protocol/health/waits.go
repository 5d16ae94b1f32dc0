package health

import (
	"slices"
	"time"
)

// WaitBoundsMS are the upper bounds of the buckets of [Waits]. They are finest
// between one round trip and the two seconds that a payment may take.
var WaitBoundsMS = [...]int64{1, 2, 5, 10, 15, 25, 35, 50, 60, 75, 100, 125, 150, 200, 250, 300, 400, 600, 1000, 1500, 2000, 4000, 8000, 16000, 32000}

// Waits is a histogram of waits.
type Waits struct {
	Counts [len(WaitBoundsMS) + 1]uint64 `json:"buckets"` // the last has no upper bound
	Total  time.Duration                 `json:"total_ns"`
}

// Add records n equal waits.
func (w *Waits) Add(wait time.Duration, n int) {
	wait = max(wait, 0)
	roundedUpMS := (wait + time.Millisecond - 1).Milliseconds()
	bucket, _ := slices.BinarySearch(WaitBoundsMS[:], roundedUpMS)
	w.Counts[bucket] += uint64(n)
	w.Total += wait * time.Duration(n)
}

// AddGrowth records the waits that one histogram gained between two readings.
func (w *Waits) AddGrowth(before, after Waits) {
	for i := range w.Counts {
		w.Counts[i] += after.Counts[i] - before.Counts[i]
	}
	w.Total += after.Total - before.Total
}

// Plus returns the waits of both histograms.
func (w Waits) Plus(other Waits) Waits {
	w.AddGrowth(Waits{}, other)
	return w
}

// Follows reports whether w can be a later reading of a histogram. It is not if the counting has begun again.
func (w Waits) Follows(before Waits) bool {
	return slices.EqualFunc(before.Counts[:], w.Counts[:], func(was, is uint64) bool { return was <= is })
}

// MeanMS returns the mean of the waits, or 0 if there are none.
func (w Waits) MeanMS() float64 { return w.Total.Seconds() * 1000 / float64(max(w.Count(), 1)) }

// WithOpen returns a figure of some finished waits. Those that are still open count too if they raise it, since in a stall
// none ends. They must not lower it, since most have only just begun.
func (w Waits) WithOpen(open Waits, figure func(Waits) float64) float64 {
	return max(figure(w), figure(w.Plus(open)))
}

// MedianMS is [Waits.QuantileMS] of a half.
func (w Waits) MedianMS() float64 { return w.QuantileMS(0.5) }

// P99MS is the wait that the slowest 1% exceeded.
func (w Waits) P99MS() float64 { return w.QuantileMS(0.99) }

// Count returns the number of waits recorded.
func (w Waits) Count() (n uint64) {
	for _, count := range w.Counts {
		n += count
	}
	return n
}

// QuantileMS estimates the wait that a fraction q of those recorded did not
// exceed. It is 0 if there are none, and at most the last bound.
func (w Waits) QuantileMS(q float64) float64 {
	rank, lower := q*float64(w.Count()), 0.0
	if rank == 0 {
		return 0
	}
	for i, bound := range WaitBoundsMS {
		count, upper := float64(w.Counts[i]), float64(bound)
		if rank <= count {
			return lower + (upper-lower)*rank/count
		}
		rank, lower = rank-count, upper
	}
	return lower
}
