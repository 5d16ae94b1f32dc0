//go:build long || tooling

package wallet_test

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestAnyAffordableAmountIsPaid(t *testing.T) {
	l, w := newLedger(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 6000, 10))
	for _, amount := range []uint64{10_250, 49_749} {
		if p := must(w.Pay(t.Context(), l, stranger, amount)); !p.Result.Confirmed() || receiptOf(p).Coin.Value != amount {
			t.Errorf("paying %d: %v", amount, p.Result)
		}
	}
	wantError(t, errorOf(w.Pay(t.Context(), l, stranger, 2)), "cannot spend 2")
	wantBalance(t, l, w, 1)
}

func TestMaintainMergesAndFinishesForEveryOwner(t *testing.T) {
	l, w := newLedger(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	l.after = func() error { return errLost }
	w.Pay(t.Context(), l, stranger, 30)
	l.after = nil

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var maintaining sync.WaitGroup
	maintaining.Go(func() { w.store.Maintain(ctx, l, func(err error) { t.Error(err) }) })
	late := testWallet{Wallet: must(w.store.AddWallet("late"))}
	late.receiveAll(t, l, l.give(late.Address(), 3000, 2))
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if b := must(late.Balance()); b.Coins <= 256 && b.Pending+must(w.Balance()).Pending == 0 {
			break
		}
	}
	check(ctx.Err())
	stop()
	maintaining.Wait()
	wantBalance(t, l, w, 70)
	wantBalance(t, l, late, 6000)
}
