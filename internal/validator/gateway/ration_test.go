//go:build long || tooling

package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// A wallet with no money signs splits of coins that do not exist, with expiries that are too far off.
func TestPaymentsThatAddNothingLeaveTheRationAlone(t *testing.T) {
	for _, answer := range []protocol.Answer{protocol.TooEarly, protocol.ShardFull} {
		r := newRig(t)
		r.limit(0, 1000)
		answerAll := func(a protocol.Answer) {
			r.core.mu.Lock()
			defer r.core.mu.Unlock()
			r.core.tryAgain = a
		}
		answerAll(answer)
		for _, coins := range []int{500, 250, 125, 60, 30} {
			r.streamAll([][]byte{r.split(coins, 1).Encode()})
		}
		answerAll(0)
		if got := r.streamAll([][]byte{r.split(100, 5000).Encode()})[0]; got != api.Reason_REASON_SETTLED {
			t.Errorf("after five payments that got %v, and with %d coins added, a payroll got %v", intake.Reasons[answer], r.account().ration.report(), got)
		}
	}
}

// Its provider has taken each payment to another validator, or has given it up.
func TestAbandonedPaymentIsChargedOnlyIfItSettled(t *testing.T) {
	const window = time.Minute
	r, now := &newAccount("").ration, time.Now()
	r.set(1000, now)
	outcomes := []protocol.Answer{protocol.Confirmed, protocol.Expired, protocol.Undecided, protocol.Unavailable}
	for i := range outcomes {
		ref := protocol.Ref{Expiry: int64(i)}
		for _, answer := range []protocol.Answer{protocol.Unavailable, protocol.Overloaded} {
			r.take(ref, 100, 1<<32, 0, now)
			r.answered(ref, answer, now)
		}
	}
	if early := r.overdue(now.Add(window/2), window); early != nil || r.coins.Balance(now) != 600 {
		t.Fatalf("%v are overdue already, and %v is left", early, r.coins.Balance(now))
	}
	for _, ref := range r.overdue(now.Add(2*window), window) {
		r.learn(ref, outcomes[ref.Expiry])
	}
	if r.coins.Balance(now) != 800 || r.report() != 100 || len(r.open) != 1 {
		t.Errorf("%v is left, %d are counted and %d charges are open", r.coins.Balance(now), r.report(), len(r.open))
	}
}

// A customer with a thousand units splits them, and merges them again under a new key, for as long as it is let.
func TestOneCustomerCannotUseUpItsProvidersPayrolls(t *testing.T) {
	r := newRig(t)
	r.limit(0, 5000)
	for coins := 1000; coins > 1+freeCoins; {
		if r.streamAll([][]byte{paidBy(anotherPayer(), r.split(coins, uint64(1000/coins))).Encode()})[0] != api.Reason_REASON_SETTLED {
			coins = coins * 3 / 4
		}
	}
	if got := r.streamAll([][]byte{r.split(500, 200_000).Encode()})[0]; got != api.Reason_REASON_SETTLED {
		t.Errorf("after %d coins of dust, a payroll got %v", r.account().ration.report(), got)
	}
}

// The worker takes payments with dust out of its batch, and must keep the others in step with their callers.
func TestPaymentsAfterOneWithDustGetTheirOwnAnswers(t *testing.T) {
	r := newRig(t)
	payments := []*money.Payment{r.split(10, 1), r.payment(), r.split(10, 1), r.payment()}
	var raws [][]byte
	for _, p := range payments {
		raws = append(raws, p.Encode())
	}
	got := r.streamAll(raws)
	r.core.mu.Lock()
	defer r.core.mu.Unlock()
	for i, p := range payments {
		settled := r.core.settled[r.config.Keys.NewHasher().Ref(p.ID(), p.Expiry)]
		if got[i] != api.Reason_REASON_SETTLED || !settled {
			t.Errorf("payment %d got %v, and has settled: %t", i, got[i], settled)
		}
	}
}

func TestAPaymentAfterOneThatTheRationRefusesGetsItsOwnAnswer(t *testing.T) {
	r := newRig(t)
	r.limit(0, 10)
	p := r.payment()
	got := r.streamAll([][]byte{r.split(100, 1).Encode(), p.Encode()})
	r.core.mu.Lock()
	defer r.core.mu.Unlock()
	settled := r.core.settled[r.config.Keys.NewHasher().Ref(p.ID(), p.Expiry)]
	if got[0] != api.Reason_REASON_RATE_LIMITED || got[1] != api.Reason_REASON_SETTLED || !settled {
		t.Errorf("they got %v, and the second has settled: %t", got, settled)
	}
}

func TestCopiesOfAPayrollThatHasSettledAreFree(t *testing.T) {
	r := newRig(t)
	payroll := r.split(100, 5000)
	for range 3 {
		r.streamAll([][]byte{payroll.Encode()})
	}
	if got := r.account().ration.report(); got != uint64(dustAdded(payroll)) {
		t.Errorf("%d coins were charged", got)
	}
}
