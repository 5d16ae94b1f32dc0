package figures

import (
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// Promised is the wait within which every payment is meant to settle.
	Promised = 2 * time.Second
	// ForeverMS stands for the wait of a payment that got no answer. JSON has no
	// infinity, and a null would pass a script's test for "under 300".
	ForeverMS = 1e9

	waitUnit    = 100 * time.Microsecond
	longestWait = time.Hour
	waitDigits  = 2 // quantiles are rounded up, by less than 1%
)

// Waits is the distribution of some payments' waits. The zero value is empty.
type Waits struct {
	Answered   histogram     `json:"answered,omitzero"`
	Longest    time.Duration `json:"longest_ns,omitzero"`
	Late       int64         `json:"late,omitzero"` // answered, but after more than [Promised]
	Unanswered int64         `json:"unanswered,omitzero"`
	// LastAnswer is when the last of them was answered, from the start of the load.
	LastAnswer time.Duration `json:"last_answer_ns,omitzero"`
}

// Observe counts an answer that took so long.
func (w *Waits) Observe(wait time.Duration) {
	units := (min(max(wait, 0), longestWait) + waitUnit - 1) / waitUnit
	_ = w.Answered.made().RecordValue(int64(units)) // fails only outside the range just imposed
	w.Longest = max(w.Longest, wait)
	if wait > Promised {
		w.Late++
	}
}

// Add counts other's payments too.
func (w *Waits) Add(other *Waits) {
	if other.Answered.h != nil {
		w.Answered.made().Merge(other.Answered.h)
	}
	w.Longest = max(w.Longest, other.Longest)
	w.LastAnswer = max(w.LastAnswer, other.LastAnswer)
	w.Late += other.Late
	w.Unanswered += other.Unanswered
}

// Count returns the number of payments, answered or not.
func (w *Waits) Count() int64 { return w.Answered.count() + w.Unanswered }

// QuantileMS returns the wait that the share q of the payments did not exceed.
func (w *Waits) QuantileMS(q float64) float64 {
	rank, answered := int64(math.Ceil(q*float64(w.Count()))), w.Answered.count()
	switch {
	case rank == 0:
		return 0
	case rank > answered:
		return ForeverMS
	case rank == answered:
		return milliseconds(w.Longest)
	}
	units := w.Answered.h.ValueAtPercentile(100 * float64(rank) / float64(answered))
	return milliseconds(min(time.Duration(units)*waitUnit, w.Longest))
}

// meanMS returns the mean wait of those that were answered.
func (w *Waits) meanMS() float64 { return w.Answered.made().Mean() * waitUnit.Seconds() * 1000 }

func milliseconds(d time.Duration) float64 { return Round(d.Seconds() * 1000) }

// Round keeps one decimal, which is all that a run can vouch for.
func Round(x float64) float64 { return math.Round(x*10) / 10 }

// A histogram takes no memory until it is used, and is saved sparsely.
type histogram struct{ h *hdrhistogram.Histogram }

func (h *histogram) made() *hdrhistogram.Histogram {
	if h.h == nil {
		h.h = hdrhistogram.New(1, int64(longestWait/waitUnit), waitDigits)
	}
	return h.h
}

func (h histogram) count() int64 {
	if h.h == nil {
		return 0
	}
	return h.h.TotalCount()
}

// MarshalJSON writes a pair of wait and count for each bucket in use.
func (h histogram) MarshalJSON() ([]byte, error) {
	var buckets [][2]int64
	for _, bar := range h.h.Distribution() {
		if bar.Count > 0 {
			buckets = append(buckets, [2]int64{bar.From, bar.Count})
		}
	}
	return json.Marshal(buckets)
}

func (h *histogram) UnmarshalJSON(text []byte) error {
	var buckets [][2]int64
	if err := json.Unmarshal(text, &buckets); err != nil {
		return err
	}
	for _, bucket := range buckets {
		units, count := bucket[0], bucket[1]
		if units < 0 || count <= 0 || count > math.MaxInt32 || h.made().RecordValues(units, count) != nil {
			return errors.New("a histogram's bucket is out of range")
		}
	}
	return nil
}
