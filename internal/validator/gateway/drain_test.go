package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
)

func TestADrainingGatewaySendsNewPaymentsElsewhere(t *testing.T) {
	r := newRig(t)
	provider := r.provider()
	if got := must(submit(t.Context(), provider, r.payment().Encode())); got.Reason != api.Reason_REASON_SETTLED {
		t.Fatalf("before the drain the answer was %v", got)
	}
	r.Drain()
	got := must(submit(t.Context(), provider, r.payment().Encode()))
	if got.Reason != api.Reason_REASON_UNAVAILABLE || r.core.count() != 1 {
		t.Errorf("the answer was %v, and %d payments have settled", got, r.core.count())
	}
	if taken := r.drain.taken.Load(); taken != 2 || r.owesAnswers() {
		t.Errorf("it counts %d payments, and owes answers: %t", taken, r.owesAnswers())
	}
}

func TestADrainLastsUntilThePaymentsInHandAreAnswered(t *testing.T) {
	for _, answerAfter := range []time.Duration{drainLimit / 2, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			g, began := new(Gateway), time.Now()
			s := g.newSubmission(nil, [][]byte{{}}, 0, func(int, api.Reason) {})
			g.drain.taken.Add(1)
			defer time.AfterFunc(answerAfter, func() { s.answer(0, api.Reason_REASON_SETTLED) }).Stop()
			g.Drain()
			if extra := time.Since(began) - min(answerAfter, drainLimit); extra <= 0 || extra > 2*timing.RoundTrip {
				t.Errorf("with an answer after %v it took %v", answerAfter, time.Since(began))
			}
		})
	}
}
