package wallet_test

import (
	"context"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// ledgerDating gives one time for whatever it has confirmed.
type ledgerDating struct {
	*ledger
	at time.Time
}

func (l ledgerDating) SettledAt(ctx context.Context, refs ...money.Ref) (times []time.Time, _ error) {
	for _, r := range must(l.Outcomes(ctx, refs...)) {
		if times = append(times, time.Time{}); r.Confirmed() {
			times[len(times)-1] = l.at
		}
	}
	return times, nil
}

// The same copy is sent for a quarter of a window, so its expiry does not say when it settled.
func TestAnOrderThatAnotherWalletSubmittedIsBookedWhenItSettled(t *testing.T) {
	l, ctx, bank, other := newLedger(), t.Context(), create(t), create(t)
	order := signed(must(bank.PrepareMint(ctx, l, bank.Address(), 1000, time.Hour)))
	l.elapsed = 10 * time.Second
	settled := must(bank.Submit(ctx, l, order)).Saved.Truncate(time.Second)
	l.elapsed = time.Hour
	if r := must(other.Orders(ctx, l, order))[0]; r.Exact {
		t.Errorf("with no word from the cluster, the record is %+v", r)
	}
	for _, c := range []wallet.Cluster{ledgerDating{l, settled}, ledgerDating{ledger: l}} { // the second has forgotten
		for _, w := range []testWallet{bank, other} {
			if r := must(w.Orders(ctx, c, order))[0]; !r.Time.Equal(settled) || !r.Exact {
				t.Errorf("it is booked %s after it settled, and exact is %t", r.Time.Sub(settled), r.Exact)
			}
		}
	}
}

// A ledgerDatingAhead has had its time put ahead since it confirmed its orders.
type ledgerDatingAhead struct {
	ledgerDating
	lead time.Duration
}

func (l ledgerDatingAhead) Info() client.Info { return ledgerAhead{l.ledger, l.lead}.Info() }

// Bug 6830.
func TestAnOrdersTimeDoesNotDependOnWhenAWalletAsks(t *testing.T) {
	l, ctx, bank := newLedger(), t.Context(), create(t)
	order := signed(must(bank.PrepareMint(ctx, l, bank.Address(), 1000, time.Hour)))
	settled := must(bank.Submit(ctx, l, order)).Saved.Truncate(time.Second)
	for _, lead := range []time.Duration{0, 48 * time.Hour} {
		l.elapsed = time.Hour + lead
		if r := must(create(t).Orders(ctx, ledgerDatingAhead{ledgerDating{l, settled}, lead}, order))[0]; !r.Time.Equal(settled) || !r.Exact {
			t.Errorf("with the cluster %s ahead, it is booked %s after it settled, and exact is %t", lead, r.Time.Sub(settled), r.Exact)
		}
	}
}
