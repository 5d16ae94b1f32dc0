package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
)

func (c *fakeCore) Stamp(_, _ [][]byte, _ int, reply func([]protocol.Stamp)) { reply(nil) }

func (c *fakeCore) Doubt(protocol.Stamp) {}

// A stampingCore holds the requests for stamps, and keeps what is submitted.
type stampingCore struct {
	*fakeCore
	asked     [][][]byte
	replies   []func([]protocol.Stamp)
	submitted chan []protocol.Swap
	doubted   []protocol.Stamp
}

func (c *stampingCore) Stamp(payments, _ [][]byte, _ int, reply func([]protocol.Stamp)) {
	c.asked, c.replies = append(c.asked, payments), append(c.replies, reply)
}

func (c *stampingCore) Doubt(s protocol.Stamp) { c.doubted = append(c.doubted, s) }

func (c *stampingCore) Submit(swaps []protocol.Swap, _ time.Duration, _ func(int, protocol.Answer), _ func(int, int)) {
	c.submitted <- swaps
}

func TestTrapD13TheCheckerIsAskedBeforeTheValidatorVerifiesAndNeitherStandsInForTheOther(t *testing.T) {
	r := newRig(t)
	config, core := r.config, &stampingCore{fakeCore: r.core, submitted: make(chan []protocol.Swap)}
	config.Core = core
	g := New(config) // whose only worker is this test
	payments := [][]byte{forged(r.payment()), r.payment().Encode(), {0}, r.payment().Encode(), forged(r.payment()), r.payment().Encode()}
	w, a, answers := g.newWorker(), &account{Account: intake.NewAccount()}, make([]api.Reason, len(payments))
	g.queue.Admit(a.Calls, g.newSubmission(a, payments, 0, func(i int, reason api.Reason) { answers[i] = reason }), len(payments), time.Now())
	part, _ := g.queue.Take(time.Now())
	part.Last = true
	if w.start(part); len(core.asked) != 1 || len(core.asked[0]) != len(payments)-1 {
		t.Fatalf("before verifying, it has made %d requests", len(core.asked))
	}
	w.finish() // which does not wait

	// The checker stamps a forgery, refuses a good payment, and then judges rightly.
	checker := protocol.Node{Role: protocol.Checker}
	stamps := []protocol.Stamp{}
	for _, seal := range []protocol.Seal{{1}, {}, {3}, {}, {5}} {
		stamps = append(stamps, protocol.NewStamp(checker, seal))
	}
	core.replies[0](stamps)
	swaps := <-core.submitted
	if len(swaps) != 2 || swaps[0].Stamp != stamps[2] || swaps[1].Stamp != stamps[4] {
		t.Errorf("it submits %+v", swaps)
	}
	if answers[0] != api.Reason_REASON_BAD_SIGNATURE || answers[1] != api.Reason_REASON_UNAVAILABLE || len(core.doubted) != 1 {
		t.Errorf("the answers are %v, and it doubts %v", answers, core.doubted)
	}
}
