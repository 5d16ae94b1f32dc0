//go:build findings

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The cluster does not say when it confirmed an order, so one near midnight can be counted on the day before.
func TestNoOrderIsBookedBeforeItWasSent(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 1000, time.Hour)))
	l.before = func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Minute
	sent := time.Now().Add(l.elapsed).Truncate(time.Second)
	must(w.Submit(ctx, l, order))
	if booked := must(w.Orders(ctx, l))[0].Time; booked.Before(sent) {
		t.Errorf("it is booked %s before it was sent", sent.Sub(booked))
	}
}

// The wallet cannot be told that an order's file was never written, so it takes that order's coin for as dear as any other.
func TestARedeemThatWasNeverSavedMakesNoOtherVoid(t *testing.T) {
	for unsaved := range 2 {
		l, ctx, w := newLedger(), t.Context(), create(t)
		var orders []*wallet.Order
		for _, value := range []uint64{100, 101} {
			must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), value, 0)))))
			orders = append(orders, must(w.PrepareRedeem(ctx, l, value, time.Hour)))
		}
		wantError(t, orders[unsaved].Save(t.TempDir()+"/missing/order"), "no such file")
		orders[unsaved] = must(w.PrepareRedeem(ctx, l, 99, time.Hour))
		for _, order := range orders {
			if p, err := w.Submit(ctx, l, signed(order)); !p.Result.Confirmed() {
				t.Errorf("an order that was saved is %s: %v", p.Result, err)
			}
		}
	}
}
