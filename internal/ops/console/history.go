package console

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// maxSamples is two minutes of polls, the width of the page's plots.
const maxSamples = 121

// A sample is what all validators did between two polls. Rates are for each second.
type sample struct {
	AtMS      int64   `json:"at_ms"`
	Confirmed float64 `json:"confirmed"`
	Refused   float64 `json:"refused"` // rejected or invalid
	TryAgain  float64 `json:"try_again"`
	P50MS     float64 `json:"p50_ms"` // 0 if nothing was confirmed, and nothing waits
	P99MS     float64 `json:"p99_ms"`
}

// A history turns validators' running counts into samples.
type history struct {
	samples []sample
	last    map[protocol.Node]health.Report
}

// add takes a poll's reports and returns the samples so far, which are the caller's to keep.
func (h *history) add(now time.Time, reports []health.Report) []sample {
	s, waits, open := sample{AtMS: now.UnixMilli()}, health.Waits{}, health.Waits{}
	latest := map[protocol.Node]health.Report{}
	for _, r := range reports {
		if r.Validator == nil {
			continue
		}
		latest[r.Node] = r
		before, after := h.last[r.Node].Validator, r.Validator
		seconds := r.Clock.Sub(h.last[r.Node].Clock).Seconds()
		if before == nil || seconds <= 0 || restarted(before, after) {
			continue
		}
		s.Confirmed += float64(after.Confirmed-before.Confirmed) / seconds
		s.Refused += float64(after.Rejected-before.Rejected+after.Invalid-before.Invalid) / seconds
		s.TryAgain += float64(after.TryAgain-before.TryAgain) / seconds
		waits.AddGrowth(before.Waits, after.Waits)
		open = open.Plus(after.Open)
	}
	s.P50MS, s.P99MS = waits.WithOpen(open, health.Waits.MedianMS), waits.WithOpen(open, health.Waits.P99MS)
	if h.last != nil { // the first poll has nothing to be compared with
		h.samples = append(h.samples[max(len(h.samples)+1-maxSamples, 0):], s)
	}
	h.last = latest
	return append([]sample{}, h.samples...)
}

// restarted reports whether any count has gone back.
func restarted(before, after *health.Validator) bool {
	counts := func(v *health.Validator) []uint64 {
		return []uint64{v.Confirmed, v.Rejected, v.Invalid, v.TryAgain}
	}
	return !after.Waits.Follows(before.Waits) || !slices.EqualFunc(counts(before), counts(after), func(was, is uint64) bool { return was <= is })
}
