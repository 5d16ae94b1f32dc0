package figures

import (
	"math"
	"slices"
	"time"
)

const (
	// PromisedAfterOutage is how long after a majority's return a payment may stay in doubt.
	PromisedAfterOutage = 30 * time.Second

	// A backlog is gone once calmSeconds in a row each have a p99 under calmP99MS.
	calmP99MS, calmSeconds = 500, 5
	// neverS stands for the time of something that did not happen, as [ForeverMS] does for a wait.
	neverS = 1e9
)

// Trouble is a fault or a burst, timed from the start of the load. An outage
// begins when the majority is lost, and ends when the majority returns.
type Trouble struct {
	Began time.Duration `json:"began_ns"`
	Ended time.Duration `json:"ended_ns"`
}

// Aftermath says how the cluster recovered, timed from the end of the [Trouble].
type Aftermath struct {
	// LongestDoubtMS is how long it took to answer every payment that was due before the
	// trouble, or in the second in which it began.
	LongestDoubtMS float64 `json:"longest_doubt_ms"`
	// BacklogGoneS is when five seconds in a row began that each had a p99 under 500 ms, and
	// by the end of whose first second every earlier payment had its answer.
	BacklogGoneS float64 `json:"backlog_gone_s"`
	// Relapses counts the evictions after that, and the seconds with a wait over two seconds.
	Relapses int `json:"relapses"`
	// SlowSecondsAfter counts the seconds after that whose p99 was 500 ms or more.
	SlowSecondsAfter int `json:"slow_seconds_after"`
	// WatchedAfterS is for how long the load went on after that.
	WatchedAfterS int `json:"watched_after_s"`
}

func (r *Record) aftermath() *Aftermath {
	a := &Aftermath{LongestDoubtMS: ForeverMS, BacklogGoneS: neverS}
	if before := window(r.All, 0, int(r.Trouble.Began/time.Second)+1).sum(); before.Unanswered == 0 {
		a.LongestDoubtMS = milliseconds(max(before.LastAnswer-r.Trouble.Ended, 0))
	}
	gone, found := r.backlogGone()
	if !found {
		return a
	}
	a.BacklogGoneS, a.WatchedAfterS = Round(float64(gone)-r.Trouble.Ended.Seconds()), len(r.All)-gone
	for _, waits := range r.All[gone:] {
		if waits.Late+waits.Unanswered > 0 {
			a.Relapses++
		}
		if isSlow(waits) {
			a.SlowSecondsAfter++
		}
	}
	if r.Leadership != nil {
		a.Relapses += countBetween(r.Leadership.Evictions, gone, math.MaxInt32)
	}
	return a
}

// backlogGone returns the first second that [Aftermath.BacklogGoneS] describes.
func (r *Record) backlogGone() (second int, found bool) {
	var lastAnswer time.Duration
	for second := range len(r.All) - calmSeconds + 1 {
		start := time.Duration(second) * time.Second
		if start >= r.Trouble.Ended && lastAnswer <= start+time.Second && !slices.ContainsFunc(r.All[second:second+calmSeconds], isSlow) {
			return second, true
		}
		if r.All[second].Unanswered > 0 {
			break
		}
		lastAnswer = max(lastAnswer, r.All[second].LastAnswer)
	}
	return 0, false
}

func isSlow(w Waits) bool { return w.QuantileMS(0.99) >= calmP99MS }

func (s Series) sum() (all Waits) {
	for second := range s {
		all.Add(&s[second])
	}
	return all
}
