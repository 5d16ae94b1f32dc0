//go:build findings

package wallet_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A list checks that its money is there, but holds only that of the batches under way.
func TestAnotherPaymentLeavesAListItsMoney(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), slices.Repeat([]wallet.Payee{{To: stranger, Amount: 1}}, 2000)
	w := funded(t, l, 2000)
	l.after = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages)), wallet.ErrPending)
	l.after = nil
	check(w.Resume(ctx, l))
	w.Pay(ctx, l, stranger, 1)
	if _, err := w.PayList(ctx, l, list, wages); err != nil {
		t.Errorf("the list stays half paid: %v", err)
	}
}

// Bug 1821. The program means both lists, but is slow to repeat the first. So far it makes the same calls as one that has corrected a list.
func TestASecondListToTheSamePayeesIsPaidThoughTheFirstIsRepeatedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, a, b := newLedger(), t.Context(), money.GenerateKey().Owner(), money.GenerateKey().Owner()
		first, second := []wallet.Payee{{To: a, Amount: 1}, {To: b, Amount: 7}}, []wallet.Payee{{To: a, Amount: 2}, {To: b, Amount: 7}}
		w := funded(t, l, 100)
		l.after = away
		wantErrorIs(t, errorOf(w.PayList(ctx, l, first, wages)), wallet.ErrPending)
		l.after = nil
		var repeat sync.WaitGroup
		defer repeat.Wait()
		repeat.Go(func() {
			time.Sleep(6 * time.Second)
			must(w.PayList(ctx, l, first, wages))
		})
		if _, err := w.PayList(ctx, l, second, wallet.WithKey("second")); err != nil {
			t.Errorf("the second list is refused: %v", err)
		}
	})
}
