package health

import (
	"slices"
	"time"
)

// WaitBoundsMS are the upper bounds of the buckets of [Waits]. They are finest
// between one round trip and the two seconds that a payment may take.
var WaitBoundsMS = [...]int64{10, 25, 50, 75, 100, 125, 150, 200, 250, 300, 400, 600, 1000, 1500, 2000, 4000}

// A Stage is one part of a payment's way, as its validator sees it.
type Stage int

// The stages, in order.
const (
	InQueue   Stage = iota // until a worker takes it
	Verifying              // until its batch is complete and verified
	Stamping               // from then until a checker's stamp is there
	Settling               // from then until its coordinator has answered
)

// Stages names them.
var Stages = [...]string{InQueue: "queue", Verifying: "verify", Stamping: "stamp", Settling: "settle"}

// Waits is a histogram of waits.
type Waits struct {
	Counts [len(WaitBoundsMS) + 1]uint64 `json:"counts"` // the last has no upper bound
	Total  time.Duration                 `json:"total_ns"`
}

// Add records n equal waits.
func (w *Waits) Add(wait time.Duration, n int) {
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
