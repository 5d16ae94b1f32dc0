package coordinator

import (
	"time"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// In a backlog, clients ask a second site only once the first has confirmed a payment. Its request has gone by then, and a place in the
// log for each such question takes a tenth of a full link. So in a backlog the leader remembers what it has confirmed without being asked.
// It may repeat that on its own word, as it does while it has the request: the confirmation has had its witnesses, and nothing can undo it.
//
// It also remembers a predecessor's payment that it confirms before any validator has sent a copy. That payment's validator was probably
// lost with the predecessor, so it is among the oldest, and its copy is on the way through another.

// recentTime is the least for which a confirmation is remembered, and for which a backlog has them remembered.
const recentTime = timing.Failover

// recentConfirmations has up to [Limits.Payments] in each of its two periods.
// A flipped bit only loses one, since a key has a parity bit and the rest must match exactly.
type recentConfirmations struct {
	periods         [2]hot.Map[confirmation] // the latest first
	turnAt, addUpTo time.Duration
}

type confirmation struct {
	tail   protocol.Tail
	expiry int64
}

func (r *recentConfirmations) watch(now time.Duration, backlog bool) {
	if backlog {
		r.addUpTo = now + recentTime
	}
	if now >= r.turnAt {
		r.periods, r.turnAt = [2]hot.Map[confirmation]{1: r.periods[0]}, now+recentTime
	}
}

// remember takes a payment that is about to be told confirmed.
func (in *intake) remember(req *request) {
	if r := &in.questions.recent; (in.now < r.addUpTo && !req.asked || len(req.waiters) == 0) && r.periods[0].Len() < in.Limits.Payments {
		req.checkRef()
		r.periods[0].Put(req.swap.Tag.Key(), confirmation{req.swap.Tail, req.swap.Expiry})
	}
}

func (r *recentConfirmations) has(ref *protocol.Ref) bool {
	for i := range r.periods {
		if c, found := r.periods[i].Get(ref.Tag.Key()); found && c == (confirmation{ref.Tail, ref.Expiry}) {
			return true
		}
	}
	return false
}

// repeatConfirmation answers a validator at once if the payment is remembered, and reports whether it was.
func (in *intake) repeatConfirmation(w waiter, ref *protocol.Ref) bool {
	remembered := in.questions.recent.has(ref)
	if remembered {
		in.reply(w, *ref, protocol.Confirmed)
	}
	return remembered
}
