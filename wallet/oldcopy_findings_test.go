//go:build findings

package wallet_test

import (
	"errors"
	"testing"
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
