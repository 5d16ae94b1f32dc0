package health

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// promisedWait is the time within which a payment should settle.
const promisedWait = timing.Settle

// Refusals follows the answers at one validator, to tell whether its payments are settling. A run of refusals is a series of
// payments that were told "try again" because some group did not answer. Any goroutine may call it, and a race only blurs the times.
type Refusals struct {
	began, latest atomic.Int64 // of the run, as durations on the caller's clock; latest is 0 before the first
	confirmed     atomic.Bool  // a payment has been confirmed since the latest refusal
}

// Note takes the answer to a payment that arrived at some time. It calls now only for a refusal.
func (r *Refusals) Note(answer protocol.Answer, arrived time.Duration, now func() time.Duration) {
	switch answer {
	case protocol.Confirmed:
		if !r.confirmed.Load() {
			r.confirmed.Store(true)
		}
	case protocol.Unavailable, protocol.ShardStalled, protocol.Unstamped:
		if r.over(arrived) {
			r.began.Store(int64(arrived))
		}
		r.latest.Store(int64(now()))
		r.confirmed.Store(false)
	}
}

// over reports whether the run has ended by some time. It ends soon once payments are confirmed
// again. Otherwise it takes a long silence, since callers that are refused try less often.
func (r *Refusals) over(at time.Duration) bool {
	latest := time.Duration(r.latest.Load())
	return latest == 0 || at-latest > maxDoubt || r.confirmed.Load() && at-latest > promisedWait/4
}

// Lasted returns the length of the run that is going on, or 0 if none is.
func (r *Refusals) Lasted(now time.Duration) time.Duration {
	if r.over(now) {
		return 0
	}
	return time.Duration(r.latest.Load() - r.began.Load())
}

// commonestFirst lists each failure once. The status shows only the first few, and a way that is
// blocked fails at every validator, whereas a moment's stall makes all ways fail at some.
func commonestFirst(failures []string) []string {
	counts := map[string]int{}
	for _, failure := range failures {
		counts[failure]++
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}
