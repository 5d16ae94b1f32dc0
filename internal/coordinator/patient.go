package coordinator

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A client sends a payment to one site, and asks another what becomes of it. That question is patient: the leader holds it, and
// tells its validator the outcome together with the payment's own. So it needs no place in the log, and takes no longer than the payment.
// If the payment does not come, or had its outcome before, the question is answered like any other (questions.go).
//
// Until its payment comes, a question is a mark in the record of its tag, of which there are at most [Limits.Payments].
// From then on it is a mark in the payment's request, and nothing watches it. Any further validator that asks becomes one of its waiters.

// holdQuestion is how long a patient question waits for its payment. It is still answered before its validator would repeat it.
const holdQuestion = timing.Failover / 2

// A heldAsk is one validator's frame of patient questions.
type heldAsk struct {
	question // without its Ref
	refs     []protocol.Ref
	sum      guard.Sum
	frame    *frame
	held     int // of its questions, whose payments have yet to come
	until    time.Duration
}

// A heldQuestion is one of an Ask's. The zero value is none.
type heldQuestion struct {
	ask *heldAsk
	at  int
}

func (q heldQuestion) ref() *protocol.Ref { return &q.ask.refs[q.at] }

// passTo has the question share the answer of its payment's request.
func (q heldQuestion) passTo(req *request) {
	req.asker, req.asked, req.askedAt = q.ask.waiter, true, q.ask.frame.placeOf(req, q.at, q.ref())
}

// hold keeps those of a validator's questions whose payments may yet be decided, and returns the others.
func (in *intake) hold(w waiter, m *protocol.Ask) (others []protocol.Ref) {
	ask := &heldAsk{question: question{waiter: w, serial: m.Serial, askedAt: in.now}, refs: m.Refs, sum: guard.Items(m.Refs)}
	ask.frame = newFrame(w, m.Number, len(m.Refs))
	stored := in.ledger.outcomes.WhereAll(m.Refs)
	for i := range warmed(&in.pending.byTag, m.Refs) {
		if !in.tryToHold(heldQuestion{ask, i}, stored[i]) {
			others = append(others, m.Refs[i])
		}
	}
	in.keepHeld(ask)
	return others
}

func (in *intake) tryToHold(q heldQuestion, stored outcome.Where) bool {
	ref := q.ref()
	r, _ := in.pending.byTag.Get(ref.Tag.Key())
	switch req := r.request; {
	case req == nil || !req.is(ref):
	case req.asked && req.asker != q.ask.waiter && len(req.waiters) > 0 && !slices.Contains(req.waiters, q.ask.waiter):
		// The client has turned to another validator, as when a site is lost. A copy has come, so that one too can just wait for the outcome.
		in.join(req, q.ask.waiter)
		return true
	case req.asked: // a repeat shares the answer, unless the validator may have to send the payment again
		req.askedAt = place{}
		return req.asker == q.ask.waiter && req.inFirstAttempt()
	case req.confirmed.Get():
		return false
	default:
		q.passTo(req)
		return true
	}
	if r.question.ask != nil || in.pending.questions >= in.Limits.Payments || !in.ledger.isNews(ref, stored) {
		return false
	}
	in.pending.hold(q)
	return true
}

// inFirstAttempt reports whether a request needs nothing more from any validator.
func (req *request) inFirstAttempt() bool { return req.retries == 0 && !req.stranded }

func (in *intake) keepHeld(ask *heldAsk) {
	if ask.held > 0 {
		ask.until, in.questions.held = in.now+holdQuestion, append(in.questions.held, ask)
	}
}

// watchHeld lets go of the questions that have waited long enough for their payments.
func (in *intake) watchHeld() {
	for held := &in.questions.held; len(*held) > 0 && (*held)[0].until <= in.now; {
		ask := (*held)[0]
		(*held)[0], *held = nil, (*held)[1:]
		if ask.held == 0 || in.hasBacklog() && in.now-ask.askedAt < 3*holdQuestion { // they may be waiting for credit
			in.keepHeld(ask)
			continue
		}
		ask.sum.Check(guard.Items(ask.refs))
		for i := range warmed(&in.pending.byTag, ask.refs) {
			if ask.Ref = ask.refs[i]; in.pending.drop(heldQuestion{ask, i}) {
				in.giveUpHold(ask.question)
			}
		}
	}
}

// giveUpHold answers a question whose payment has not come. In a backlog that has probably been refused,
// and a place in the log for each such question would take the room of the payments that were not.
func (in *intake) giveUpHold(q question) {
	if in.hasBacklog() {
		in.reply(q.waiter, q.Ref, protocol.Overloaded)
	} else {
		in.answerSoon(q)
	}
}
