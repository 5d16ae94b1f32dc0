//go:build findings

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The key first comes again long after the wallet was accepted, so the call is the same as one with a new key.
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

// A sale does not wait for a shard that its coin does not need.
func TestAStoreThatIsLostWhileItsMarksFailDoesNotSellTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	l.before = away
	must(w.Receive(t.Context(), l, sale))
	l.before = nil
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}

// The copy has never heard the cluster's time, and looks for marks only from when it thinks that it was made.
func TestACopyOfAStoreThatWasMadeUnderAFastClockDoesNotSellTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	l.elapsed = -2 * time.Hour
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	l.elapsed = time.Hour
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}
