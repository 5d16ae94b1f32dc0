//go:build findings

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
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

// A wallet cannot tell an order whose program was killed before it wrote the file from one that a program keeps in its memory.
func TestARedeemThatWasKilledBeforeItsFileMakesNoOtherVoid(t *testing.T) {
	for killed := range 2 {
		l, ctx, w := newLedger(), t.Context(), create(t)
		var orders []*wallet.Order
		for _, value := range []uint64{100, 101} {
			must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), value, 0)))))
			orders = append(orders, must(w.PrepareRedeem(ctx, l, value, time.Hour)))
		}
		orders[killed] = must(w.PrepareRedeem(ctx, l, 99, time.Hour))
		for _, order := range orders {
			if p, err := w.Submit(ctx, l, signed(order)); !p.Result.Confirmed() {
				t.Errorf("an order is %s: %v", p.Result, err)
			}
		}
	}
}
