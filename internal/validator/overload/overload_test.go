package overload

import (
	"testing"
	"time"
)

const step = 50 * time.Millisecond

// A queue shows a judge its size at every step. It is long unless it is empty.
type queue struct {
	Judge
	now time.Duration
}

// run starts from a size that grows by so much a step. It returns how long the
// judge took to find an overload, if it did.
func (q *queue) run(span time.Duration, size, growth int) (after time.Duration, overloaded bool) {
	for ; after < span; after, size = after+step, size+growth {
		if q.now += step; q.Overloaded(q.now, size > 0, size) {
			return after, true
		}
	}
	return 0, false
}

func TestABacklogMayGrowForOneTrialIfItThenShrinks(t *testing.T) {
	var q queue
	_, arriving := q.run(trialTime, 1000, 1000)
	_, draining := q.run(10*time.Second, 15000, -100)
	if arriving || draining {
		t.Errorf("overloaded while it arrived: %t; while it drained: %t", arriving, draining)
	}
}

func TestAQueueThatHardlyShrinksIsAnOverloadAfterTwoTrials(t *testing.T) {
	for _, growth := range []int{-1, 0, 100} {
		var q queue
		after, overloaded := q.run(10*time.Second, 1000, growth)
		if !overloaded || after < 2*trialTime || after >= 3*trialTime {
			t.Errorf("growing by %d a step: overloaded is %t, after %v", growth, overloaded, after)
		}
	}
}

func TestAnOverloadOutlastsALullButNotACalm(t *testing.T) {
	for pause, remembered := range map[time.Duration]bool{calmTime / 2: true, calmTime: false} {
		var q queue
		q.run(10*time.Second, 1000, 0)
		if _, overloaded := q.run(pause, 0, 0); overloaded {
			t.Error("an empty queue is overloaded")
		}
		if _, overloaded := q.run(step, 1000, 0); overloaded != remembered {
			t.Errorf("long again after %v: overloaded is %t", pause, overloaded)
		}
	}
}
