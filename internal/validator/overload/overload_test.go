package overload

import (
	"testing"
	"time"
)

const (
	step  = 50 * time.Millisecond
	short = 100 * time.Millisecond
)

type queue struct {
	Limit
	now time.Duration
}

// run shows the limit a wait and a size that each change by so much in a step.
// It reports whether the queue was ever taken to be overloaded.
func (q *queue) run(span, wait, longer time.Duration, size, larger int) (ever bool) {
	for end := q.now + span; q.now < end; wait, size = wait+longer, size+larger {
		q.now += step
		q.Departed(wait)
		q.Watch(q.now, size, short)
		_, overloaded := q.Wait()
		ever = ever || overloaded
	}
	return ever
}

func TestQueueIsFullOnlyIfWaitAndSizeBothKeepRising(t *testing.T) {
	for name, c := range map[string]struct {
		wait, longer time.Duration
		size, larger int
		full         bool
	}{
		"an overload":                 {short, step / 2, 1000, 100, true},
		"a slight overload":           {short, step / 20, 1000, 10, true},
		"a queue that is always late": {3 * time.Second, 0, 1000, 0, true},
		"a longer path":               {1500 * time.Millisecond, 0, 1000, 100, false},
		"a failover's backlog":        {1500 * time.Millisecond, -step / 4, 9000, -100, false},
		"a burst that is worked off":  {short, step / 2, 9000, -100, false},
		"a wait that is not yet long": {0, step / 30, 1000, 100, false},
	} {
		var q queue
		q.run(time.Second, short, 0, 1000, 0)
		if full := q.run(3*time.Second, c.wait, c.longer, c.size, c.larger); full != c.full {
			t.Errorf("%s: full is %t", name, full)
		}
	}
}

func TestLimitIsLiftedWhenItIsNotInUseOrDoesNoGood(t *testing.T) {
	for wait, within := range map[time.Duration]time.Duration{short / 2: 3 * time.Second, time.Second: 12 * time.Second} {
		var q queue
		if !q.run(time.Second+period, short, step, 1000, 100) {
			t.Fatal("there was no overload")
		}
		if q.run(within, wait, 0, 1000, 0); q.run(step, wait, 0, 1000, 0) {
			t.Errorf("with waits of %v, there is still a limit after %v", wait, within)
		}
	}
}

func TestAVerdictOutlastsALullButNotACalm(t *testing.T) {
	for pause, remembered := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		var q queue
		q.run(time.Second+period, short, step, 1000, 100)
		q.run(pause, short/2, 0, 1000, 0)
		if _, overloaded := q.Wait(); overloaded != remembered {
			t.Errorf("after short waits for %v, overloaded is %t", pause, overloaded)
		}
	}
}

// After exactly rateMemory, rounding can leave the rate just below zero.
func TestAPeriodInWhichNothingLeftIsNotJudged(t *testing.T) {
	for departures := range 200 {
		var l Limit
		for range departures {
			l.Departed(short)
		}
		l.Watch(step, 1, short)
		for i := range time.Duration(4) {
			l.Watch(2*step+i*rateMemory, 1, short)
		}
		if _, overloaded := l.Wait(); overloaded {
			t.Fatalf("%d departures were an overload", departures)
		}
	}
}
