package verify

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/money"
)

// This file checks the signatures that only format 3 has: those of P-256 keys, and those in an order's lineage.

// A p256Queue gathers the P-256 signatures of a whole batch.
type p256Queue struct {
	claims   []money.P256Claim
	payments []int     // for each claim, the place of its payment in the batch
	sum      guard.Sum // of both

	verifier *money.P256Verifier
	valid    []bool    // for the claims that have been judged
	validSum guard.Sum // of that
}

func (q *p256Queue) add(payment int, r *Reduced) {
	q.claims = r.Payment.AppendP256Claims(q.claims, r.ID)
	for i := len(q.payments); i < len(q.claims); i++ {
		q.claims[i].Hint, r.Hints = money.NextHint(r.Hints)
		q.payments = append(q.payments, payment)
		q.sum += q.sumOf(i)
	}
}

// sumOf leaves out the hint, which may change.
func (q *p256Queue) sumOf(i int) guard.Sum {
	c := &q.claims[i]
	return guard.Items(c.Key[:]).And(guard.Items(c.Signature[:])).And(guard.Items(c.Digest[:])).And(guard.Sum(q.payments[i]))
}

// earlyClaims fills the lanes, and is enough claims for the inverse that they share to cost little.
const earlyClaims = 32

// judgeEarly judges claims while their batch still gathers, unless one has a hint, and so gains from waiting for a larger equation.
func (q *p256Queue) judgeEarly() {
	waiting := q.claims[len(q.valid):]
	if !slices.ContainsFunc(waiting, func(c money.P256Claim) bool { return money.Hint(c.Hint) != money.Hint{} }) {
		q.judgeUpTo(len(q.claims) - len(waiting)%earlyClaims)
	}
}

// judge gives every claim its verdict and its hint.
func (q *p256Queue) judge() { q.judgeUpTo(len(q.claims)) }

func (q *p256Queue) judgeUpTo(end int) {
	judged := len(q.valid)
	guard.Check(judged == 0 || q.validSum == guard.Items(q.valid))
	if judged == end {
		return
	}
	if q.verifier == nil {
		q.verifier = new(money.P256Verifier)
	}
	q.valid = slices.Grow(q.valid, end-judged)[:end]
	q.verifier.Verify(q.claims[judged:end], q.valid[judged:])
	q.validSum = guard.Items(q.valid)
}

// verify takes back the verdict of each payment that has a bad signature, and empties the queue.
func (q *p256Queue) verify(good []bool) {
	q.judge()
	for i, payment := range q.payments {
		good[payment] = good[payment] && q.valid[i]
		q.sum -= q.sumOf(i)
	}
	q.sum.Check(0)
	q.claims, q.payments, q.valid = q.claims[:0], q.payments[:0], q.valid[:0]
}

// lineageIsSigned is for an order whose own signatures are good, so a stranger cannot make it check a long lineage.
func lineageIsSigned(swap *protocol.Swap) bool {
	var order money.Payment
	_, err := order.Decode(swap.Order)
	guard.Check(err == nil && swap.Sum == Sum(swap))
	return order.Lineage.VerifySignatures() == nil
}
