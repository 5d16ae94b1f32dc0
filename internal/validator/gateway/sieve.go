package gateway

import (
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// The vector unit checks many signatures by one equation. A forgery spoils that, here and at the checker, and doubles the cost of all that are
// in it. So the payments of a provider that has just sent one are first checked apart, and only those that pass join the batch, where they are checked again.

// sieveFor is for how long. A provider can spoil about one batch in that time.
const sieveFor = timing.Settle

// forged charges a job's provider for a payment that is badly signed.
func (w *worker) forged(j *intake.Job, i int) api.Reason {
	now := time.Now()
	j.Request.(*submission).account.forgedAt.Store(&now)
	w.queue.ChargeExtra(j, intake.WasteSurcharge*j.Price(i), now)
	return api.InvalidReason(money.BadSignature)
}

// screenFor returns [worker.screen] for a job, with the payments numbered from its first. That also turns away forgeries, if the provider has lately sent one.
func (w *worker) screenFor(s *submission, j *intake.Job) func(n int, swap *protocol.Swap) api.Reason {
	if at := s.account.forgedAt.Load(); at == nil || time.Since(*at) > sieveFor || !w.checker.Independent() {
		return func(_ int, swap *protocol.Swap) api.Reason { return w.screen(j, swap) }
	}
	refusals, forged := make([]api.Reason, j.To-j.From), make([]guard.Value[bool], j.To-j.From)
	var checked []int
	w.sieve.AddAll(s.payments[j.From:j.To], func(n int, r *verify.Reduced) bool {
		if r.Err != nil {
			return false
		} else if refusals[n] = w.screen(j, &r.Swap); refusals[n] == 0 {
			checked = append(checked, n)
		}
		return refusals[n] == 0
	})
	sum := guard.Items(checked).And(guard.Items(refusals))
	w.counters.signatures.Add(uint64(w.sieve.Signatures()))
	_, passed := w.sieve.Verify(intake.MaxGroupSize)
	sum.Check(guard.Items(checked).And(guard.Items(refusals)))
	for i, n := range checked {
		forged[n].Set(!passed[i])
	}
	return func(n int, _ *protocol.Swap) api.Reason {
		if forged[n].Get() {
			return w.forged(j, j.From+n)
		}
		return refusals[n]
	}
}
