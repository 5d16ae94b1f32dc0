package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// anotherPayer returns a key whose slot is not that of the usual payer.
func anotherPayer() money.PrivateKey {
	for {
		if key := money.GenerateKey(); slotOf(key.Owner()) != slotOf(payer.Owner()) {
			return key
		}
	}
}

func paidBy(key money.PrivateKey, p *money.Payment) *money.Payment {
	p.Inputs[0].Owner, p.Signatures = key.Owner(), nil
	p.Sign(key)
	return p
}

// splitWhileLet has a rich customer split its money until even the smallest split is refused.
func (r *rig) splitWhileLet(key func() money.PrivateKey) {
	for coins := 1000; coins > 1+freeCoins; {
		if p := paidBy(key(), r.split(coins, 1<<32)); r.streamAll([][]byte{p.Encode()})[0] != api.Reason_REASON_SETTLED {
			coins /= 2
		}
	}
}

func TestARichCustomerCannotStopASmallerPayroll(t *testing.T) {
	r, rich := newRig(t), anotherPayer()
	r.limit(0, 5000)
	r.splitWhileLet(func() money.PrivateKey { return rich })
	r.expect("a payroll", r.split(500, 200_000), api.Reason_REASON_SETTLED)
}

func TestALonePayerCanUseEachDaysWholeRation(t *testing.T) {
	const perDay, days = 10_000, 10
	r, now := &newAccount("").ration, time.Now()
	r.set(perDay, now)
	for minute := range days * 24 * 60 {
		now, ref := now.Add(time.Duration(minute)*time.Minute), protocol.Ref{Expiry: int64(minute)}
		if r.take(ref, 100, 1<<32, 0, now) {
			r.attempted(ref)
			r.answered(ref, protocol.Confirmed, now)
		}
		if day := minute / (24 * 60); r.report() < uint64(day*perDay) {
			t.Fatalf("it added %d coins in %d days", r.report(), day)
		}
	}
}
