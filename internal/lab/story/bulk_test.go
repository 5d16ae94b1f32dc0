package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Its provider's ration of dust is charged on that word.
func TestOnlyTheCopyThatSettlesAPayrollIsSaidToHaveCostAnything(t *testing.T) {
	r := newCluster(t)
	swap := r.swap(r.coins[:1], coins{r.coin(1), r.coin(1), r.coin(1), r.coin(1)})
	for i, pause := range []time.Duration{0, 0, time.Second} { // the second comes before the outcome is in the log
		r.World.Run(pause)
		var answer protocol.Answer
		costs := false
		r.call(func(v *dispatch.Dispatcher, done func()) {
			v.Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) { answer = a; done() }, func(int, int) { costs = true })
		})
		if answer != protocol.Confirmed || costs != (i == 0) {
			t.Errorf("copy %d got %v, and is said to have cost something: %t", i, answer, costs)
		}
	}
}
