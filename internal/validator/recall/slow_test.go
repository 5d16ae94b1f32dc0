package recall

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A slowRig's first coordinator has been silent for a minute. It has now confirmed a new payment, and has yet to answer the check.
type slowRig struct {
	*rig
	old, others []func(protocol.Answer) // the replies about the payment that it had confirmed, and about any other
	heard       protocol.Answer         // of the new one
}

func newSlowRig() *slowRig {
	r := &slowRig{rig: newRig()}
	r.validator = r
	r.wait(time.Minute)
	r.Begin()
	r.Answers(func(int) *protocol.Ref { return &protocol.Ref{Expiry: 60} }, func(_ int, a protocol.Answer) { r.heard = a })(0, protocol.Confirmed)
	r.wait(0)
	return r
}

func (r *slowRig) Ask(refs []protocol.Ref, reply func(int, protocol.Answer)) {
	for i, ref := range refs {
		if answer := func(a protocol.Answer) { reply(i, a) }; ref == (protocol.Ref{}) {
			r.old = append(r.old, answer)
		} else if r.HomeOf(&ref) == 0 {
			r.others = append(r.others, answer)
		}
	}
}

func answerAll(replies *[]func(protocol.Answer), a protocol.Answer) {
	due := *replies
	*replies = nil
	for _, reply := range due {
		reply(a)
	}
}

// Bug 1840. The ledger has gone back, and takes a second to deny the old payment.
func TestALedgerThatIsSlowToDenyGetsNoConfirmationPassedOn(t *testing.T) {
	r := newSlowRig()
	answerAll(&r.others, protocol.Undecided)
	r.wait(time.Second)
	if answerAll(&r.old, protocol.Expired); r.heard != protocol.Unavailable {
		t.Errorf("got %v", r.heard)
	}
}

func TestTimeAloneLetsNoAnswerPassACheck(t *testing.T) {
	r := newSlowRig()
	answerAll(&r.others, protocol.Overloaded)
	r.wait(time.Minute)
	if answerAll(&r.old, protocol.Undecided); r.heard != protocol.Unavailable {
		t.Errorf("got %v", r.heard)
	}
}

func TestALateDenialStillStopsAValidatorForGood(t *testing.T) {
	r := newSlowRig()
	answerAll(&r.others, protocol.Undecided)
	for range 3 {
		r.wait(2 * time.Second)
		answerAll(&r.others, protocol.Confirmed)
		if answerAll(&r.old, protocol.Expired); r.Denied() == 0 && r.Begin() {
			t.Fatal("payments go on")
		}
	}
}
