//go:build findings

package wallet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestAForgottenKeyThatIsDatedAfreshPaysNoMore(t *testing.T) {
	l := newLedger()
	w := open(t, putBackAfterPaying(t, l))
	w.Check(t.Context(), l)
	check(w.Accept())
	l.elapsed = time.Minute
	if w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"), wallet.KeyMadeAt(time.Now().Add(l.elapsed))); heldBy(l, stranger) != 5 {
		t.Errorf("the payee of 5 has %d", heldBy(l, stranger))
	}
}

// A busy store sends a mark only twice a minute.
func TestABusyStoreThatIsCopiedAndLostBetweenTwoMarksDoesNotSellTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLedger()
		w := mirrored(t)
		w.keepBusy(t, l)
		old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
		must(w.Receive(t.Context(), l, sale))
		wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	})
}

// Listing refunds asks the cluster nothing.
func TestAnOldCopyListsNoPaidRefundAsOwed(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	coin := w.oweRefund(t, l)
	old := w.snapshot(t)
	must(w.PayRefund(t.Context(), l, coin, stranger))
	if r := must(old().Refunds())[0]; r.Payment == nil && !r.Doubtful {
		t.Error("it is listed as owed")
	}
}
