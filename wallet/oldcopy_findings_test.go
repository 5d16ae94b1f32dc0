//go:build findings

package wallet_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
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

// Bug 1000. The sale must be saved before its mark is sent, and [wallet.Wallet.Request] has no cluster to ask.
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

// A ledgerWithoutMarks lacks the shards that marks need.
type ledgerWithoutMarks struct{ *ledger }

func (l ledgerWithoutMarks) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	var p money.Payment
	if must(p.Decode(raw)); p.Outputs[0].Owner != stranger {
		return client.Result{}, errLost
	}
	return l.ledger.Submit(ctx, raw)
}

// wantPaidOnce has a wallet pay a key, and then its copy, which no spent coin gives away.
func wantPaidOnce(t *testing.T, l *ledger, first wallet.Cluster, w testWallet, copied func() testWallet) {
	coins := maps.Clone(l.unspent)
	w.Pay(t.Context(), first, stranger, 1, wages)
	maps.Copy(l.unspent, coins)
	if copied().Pay(t.Context(), l, stranger, 1, wages); heldBy(l, stranger) != 1 {
		t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
	}
}

// Bug 1000. A payment is promised to wait only for the shards that it touches.
func TestAStoreThatIsLostWhileItsMarksFailDoesNotPayTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 9))
	wantPaidOnce(t, l, ledgerWithoutMarks{l}, w, w.snapshot(t))
}

// Bug 1764. A busy store looks for marks about once a second.
func TestTwoBusyCopiesDoNotBothPayAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		wantPaidOnce(t, l, l, w.snapshot(t)(), func() testWallet { return w })
	})
}

// Bug 2000. A payment waits for only the first of two marks, whose number the other copy has saved for its own.
func TestAStoreThatIsLostBeforeItsSecondMarkIsNotHidden(t *testing.T) {
	forEachTill(t, "dies", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 9))
		old := w.snapshot(t)()
		returning := interrupt(t, l, w, true, func() error { return sell(w, wallet.WithKey("till")) })
		wantPaidOnce(t, l.ledger, l, old, returning)
	})
}

// Bug 1764. To the call, these answers are the same as those of slow links, over which it must pay.
func TestACallWhoseOwnLookIsSlowPaysNoKeyThatIsPaidMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, old := newLedger(), mirrored(t)
		old.receiveAll(t, l, l.give(old.Address(), 6, 100))
		later := old.snapshot(t)()
		time.Sleep(time.Minute)
		var call sync.WaitGroup
		call.Go(func() { old.Pay(t.Context(), ledgerSlow{l}, stranger, 1, wages) })
		time.Sleep(21 * time.Second)
		payUnseen(t, l, later)
		if call.Wait(); heldBy(l, stranger) != 1 {
			t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
		}
	})
}
