//go:build findings

package wallet_test

import (
	"testing"
	"time"
)

// The cluster does not say when it confirmed an order, and the same copy is sent for a quarter of a window.
func TestAnOrderThatAnotherWalletSubmittedIsBookedWhenItSettled(t *testing.T) {
	l, ctx, bank := newLedger(), t.Context(), create(t)
	order := signed(must(bank.PrepareMint(ctx, l, bank.Address(), 1000, time.Hour)))
	l.elapsed = 10 * time.Second
	settled := must(bank.Submit(ctx, l, order)).Saved
	l.elapsed = time.Hour
	if booked := must(create(t).Orders(ctx, l, order))[0].Time; booked.Sub(settled).Abs() > 2*time.Second {
		t.Errorf("it is booked %s after it settled", booked.Sub(settled))
	}
}
