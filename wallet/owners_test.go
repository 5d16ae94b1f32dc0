package wallet_test

import (
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The whole file is an old copy. The shop only receives, so none of its own coins can show that.
func TestNoOwnerSellsTwiceOnceTheStoreIsKnownToBeAnOldCopy(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	shop := must(w.store.AddWallet("shop"))
	receipt := l.give(must(shop.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 50)[0]
	old := w.image(t)
	must(shop.Receive(ctx, l, receipt))
	must(w.Pay(ctx, l, stranger, 500))

	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
	shop = must(old.store.Wallet("shop"))
	shop.Check(ctx, l) // "when one is stale, check them all"
	check(shop.Accept())
	if request, err := shop.Receive(ctx, l, receipt); err == nil && request.Paid() {
		t.Error("it says to hand over the goods a second time")
	}
}

// Either the payment settled and another copy has spent its change, or another copy has spent its input.
func TestOldCopyWhosePendingPaymentLeftNoChangeKnowsThatItIsStale(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	l.before = func() error { return errLost }
	w.Pay(ctx, l, w.Address(), 300)
	old := w.image(t)
	l.before = nil
	check(w.Resume(ctx, l))
	must(w.Pay(ctx, l, stranger, 1000))

	l.elapsed, l.pruned = time.Hour, true
	old.Resume(ctx, l)
	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
}

// Every record of the first payment is lost, and the owner has accepted that. See journal/bugs/47-stale-wallet-sells-twice.md.
func TestRequestWhosePaymentIsWhollyLostIsNotPaidAgainAfterAccept(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	bill := must(create(t).NewRequest("bill-1", 30, time.Now().Add(time.Hour)))
	must(w.PayRequest(ctx, l, bill))

	path := filepath.Join(t.TempDir(), "new")
	w = adopt(t, path, must(wallet.RestoreKeys(path, phrase, network, issuer, wallet.Options{})))
	w.Receive(ctx, l, l.give(w.Address(), 1, 1000)[0])
	w.Check(ctx, l)
	check(w.Accept())
	if w.PayRequest(ctx, l, bill); heldBy(l, bill.To) != 30 {
		t.Errorf("a request for 30 was paid %d", heldBy(l, bill.To))
	}
}

// Another program made the requests. One has no date, and the other is dated a day ahead.
func TestRequestWithNoTrueDateIsNotPaidAgainAfterAccept(t *testing.T) {
	for _, made := range []int64{0, time.Now().Add(24 * time.Hour).Unix()} {
		l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
		w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
		bill := must(create(t).NewRequest("bill-1", 30, time.Now().Add(48*time.Hour)))
		bill.Made = made
		if _, err := w.PayRequest(ctx, l, bill); (err == nil) != (made == 0) {
			t.Errorf("the first payment of a request made at %d gave %v", made, err)
		}
		paid := heldBy(l, bill.To)

		path := filepath.Join(t.TempDir(), "new")
		w = adopt(t, path, must(wallet.RestoreKeys(path, phrase, network, issuer, wallet.Options{})))
		w.Receive(ctx, l, l.give(w.Address(), 1, 1000)[0])
		w.Check(ctx, l)
		check(w.Accept())
		if w.PayRequest(ctx, l, bill); heldBy(l, bill.To) != paid {
			t.Errorf("a request for 30, made at %d, was paid %d", made, heldBy(l, bill.To))
		}
	}
}
