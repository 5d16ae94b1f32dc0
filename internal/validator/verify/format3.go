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
	valid    []bool
}

func (q *p256Queue) add(payment int, r *Reduced) {
	q.claims = r.Payment.AppendP256Claims(q.claims, r.ID)
	for i := len(q.payments); i < len(q.claims); i++ {
		q.payments = append(q.payments, payment)
		q.sum += q.sumOf(i)
	}
}

func (q *p256Queue) sumOf(i int) guard.Sum {
	return guard.Items(q.claims[i : i+1]).And(guard.Sum(q.payments[i]))
}

// verify takes back the verdict of each payment that has a bad signature, and empties the queue.
func (q *p256Queue) verify(good []bool) {
	if len(q.claims) > 0 {
		if q.verifier == nil {
			q.verifier = new(money.P256Verifier)
		}
		q.valid = slices.Grow(q.valid[:0], len(q.claims))[:len(q.claims)]
		q.verifier.Verify(q.claims, q.valid)
	}
	for i, payment := range q.payments {
		good[payment] = good[payment] && q.valid[i]
		q.sum -= q.sumOf(i)
	}
	q.sum.Check(0)
	q.claims, q.payments = q.claims[:0], q.payments[:0]
}

// lineageIsSigned is for an order whose own signatures are good, so a stranger cannot make it check a long lineage.
func lineageIsSigned(swap *protocol.Swap) bool {
	var order money.Payment
	_, err := order.Decode(swap.Order)
	guard.Check(err == nil && swap.Sum == Sum(swap))
	return order.Lineage.VerifySignatures() == nil
}
