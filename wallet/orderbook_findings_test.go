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
