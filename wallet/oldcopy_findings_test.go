//go:build findings

package wallet_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The key first comes again long after the wallet was accepted, so the call is the same as one with a new key.
func TestAForgottenKeyThatIsDatedAfreshPaysNoMore(t *testing.T) {
	l := newLedger()
	w := open(t, putBackAfterPaying(t, l))
	w.Check(t.Context(), l)
	check(errors.Join(w.Accept(), w.Check(t.Context(), l)))
	l.elapsed = time.Minute
	if w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"), wallet.KeyMadeAt(time.Now().Add(l.elapsed))); heldBy(l, stranger) != 5 {
		t.Errorf("the payee of 5 has %d", heldBy(l, stranger))
	}
}

// [wallet.Wallet.Refunds] has no cluster to ask, and the copy is the same as a store that has only been closed.
func TestAnOldCopyListsNoPaidRefundAsOwed(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	coin := w.oweRefund(t, l)
	old := w.snapshot(t)
	must(w.PayRefund(t.Context(), l, coin, stranger))
	if r := must(old().Refunds())[0]; r.Payment == nil && !r.Doubtful {
		t.Error("it is listed as owed")
	}
}

// Bug 846. That release's sale changes nothing at the cluster, or on the returning store's machine.
func TestAMirrorThatReturnsAfterAnEarlierReleaseHasStoodInDoesNotSellTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	returning, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	w.store.SendNoMarks()
	must(w.Receive(t.Context(), l, sale))
	wantErrorIs(t, errorOf(returning().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}

// Bug 811. Until the receipt is shown again, the store and the cluster's answers are the same as for a sale that is lost.
func TestRecheckLeavesAGoodSaleOfAnEarlierReleasePaid(t *testing.T) {
	shop, restored, _ := soldByAnEarlierReleaseAndSpent(t)
	if recheck(t, shop, restored); !must(shop.Request("tea")).Paid() {
		t.Error("the request is unpaid")
	}
}

// Bug 1000. The sale must be saved before its turn is taken, and [wallet.Wallet.Request] has no cluster to ask.
func TestARequestIsNotShownAsPaidBeforeItsMarkHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
		l.before = away
		if wantUnmarked(t, errorOf(w.Receive(t.Context(), l, sale))); must(w.Request("tea")).Paid() {
			t.Error("it is shown as paid")
		}
	})
}
