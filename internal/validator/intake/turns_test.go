package intake

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTurnsAreThoseThatASearchOfAllFlowsWouldGive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var flows []*Flow
	for range 200 {
		a := NewAccount()
		a.record.usage = 5 * random.Float64()
		for _, f := range []*Flow{a.Calls, a.Calls.Questions, a.NewFlow()}[:1+random.IntN(3)] {
			for range 1 + random.IntN(4) {
				f.jobs = append(f.jobs, Job{born: time.Unix(random.Int64N(1e9), 0)})
			}
			f.record.usage, flows = random.Float64(), append(flows, f)
		}
	}
	turns := newTurns(slices.Clone(flows))
	for taken := 0; ; taken++ {
		hasCredit := taken < 500
		flows = slices.DeleteFunc(flows, func(f *Flow) bool { return f.empty() || !f.asks && !hasCredit })
		f := turns.next(hasCredit)
		if len(flows) == 0 && f == nil && !hasCredit {
			return
		} else if len(flows) == 0 || f != slices.MinFunc(flows, (*Flow).compare) {
			t.Fatalf("turn %d goes to another of %d flows", taken, len(flows))
		}
		f.jobs = f.jobs[1:]
		for _, r := range f.records() {
			r.usage += random.Float64()
		}
	}
}
