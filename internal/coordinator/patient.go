package coordinator

import (
	"time"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A client sends a payment to one site, and asks another what becomes of it. That question is patient: the leader holds it, and
// tells its validator the outcome together with the payment's own. So it needs no place in the log, and takes no longer than the payment.
// If the payment does not come, or had its outcome before, the question is answered like any other (questions.go).

// holdQuestion is how long a patient question waits for its payment. It is still answered before its validator would repeat it.
const holdQuestion = timing.Failover / 2

// heldQuestions has at most one question for each tag, and [Limits.Payments] in all.
type heldQuestions struct {
	askers hot.Map[asker]
	asks   []heldAsk // in the order of their ends, with the questions that have been answered since
}

type asker struct {
	waiter waiter
	tail   protocol.Tail
}

type heldAsk struct {
	question // without its Ref
	refs     []protocol.Ref
	sum      guard.Sum
	until    time.Duration
}

func (h *heldQuestions) add(q question, refs []protocol.Ref, now time.Duration) {
	if len(refs) > 0 {
		h.asks = append(h.asks, heldAsk{q, refs, guard.Items(refs), now + holdQuestion})
	}
}

// hold keeps those of a validator's questions whose payments may yet be decided, and returns the others.
func (in *intake) hold(w waiter, m *protocol.Ask) (others []protocol.Ref) {
	held, kept := &in.questions.held, make([]protocol.Ref, 0, len(m.Refs))
	for i := range prefetched(in.ledger.outcomes, &in.pending, len(m.Refs), func(i int) *protocol.Ref { return &m.Refs[i] }) {
		ref := m.Refs[i]
		req := in.requestFor(&ref)
		earlier, taken := held.askers.Get(ref.Tag.Key())
		switch {
		case taken && earlier == asker{w, ref.Tail} && req.inFirstAttempt(): // a repeat, which shares the answer
		case taken || held.askers.Len() >= in.Limits.Payments || !in.mayBeDecided(ref, req):
			others = append(others, ref)
		default:
			held.askers.Put(ref.Tag.Key(), asker{w, ref.Tail})
			kept = append(kept, ref)
		}
	}
	held.add(question{waiter: w, serial: m.Serial, askedAt: in.now}, kept, in.now)
	return others
}

func (in *intake) mayBeDecided(ref protocol.Ref, req *request) bool {
	if req != nil {
		return !req.confirmed.Get()
	}
	_, where := in.ledger.stored(ref)
	return where != outcome.Found && ref.Expiry >= in.ledger.time && in.ledger.isHome(&ref)
}

// inFirstAttempt reports whether there is a request, and it needs nothing more from any validator.
func (req *request) inFirstAttempt() bool { return req != nil && req.retries == 0 && !req.stranded }

// take ends the hold on a payment's question, and returns who has asked it.
func (h *heldQuestions) take(ref *protocol.Ref) (waiter, bool) {
	a, found := h.askers.Get(ref.Tag.Key())
	if found = found && a.tail.Fits(ref.Tail); found {
		h.askers.Delete(ref.Tag.Key())
	}
	return a.waiter, found
}

// watchHeld lets go of the questions that have waited long enough, unless their payments are on their way to an outcome.
func (in *intake) watchHeld() {
	held := &in.questions.held
	for len(held.asks) > 0 && held.asks[0].until <= in.now {
		ask := held.asks[0]
		held.asks[0], held.asks = heldAsk{}, held.asks[1:]
		ask.sum.Check(guard.Items(ask.refs))
		var kept []protocol.Ref
		for _, ask.Ref = range ask.refs {
			if a, found := held.askers.Get(ask.Tag.Key()); !found || a != (asker{ask.waiter, ask.Tail}) {
				continue
			} else if in.requestFor(&ask.Ref) != nil || in.hasBacklog() && in.now-ask.askedAt < 3*holdQuestion { // it may be waiting for credit
				kept = append(kept, ask.Ref)
			} else {
				held.askers.Delete(ask.Tag.Key())
				in.giveUpHold(ask.question)
			}
		}
		held.add(ask.question, kept, in.now)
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
