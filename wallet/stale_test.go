package wallet_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// docs/wallet.md: "a paid request" from Receive means "Hand over the goods".
func TestWalletThatKnowsItIsStaleDoesNotSellTwiceForOneReceipt(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 50)[0]
	old := w.image(t)
	must(w.Receive(ctx, l, receipt))
	must(w.Pay(ctx, l, stranger, 500))

	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
	if request, err := old.Receive(ctx, l, receipt); err == nil && request.Paid() {
		t.Error("it says to hand over the goods a second time")
	}
	if b := must(old.Balance()); b.Spendable != 50 {
		t.Errorf("it must keep the coin all the same, and has %+v", b)
	}
}

// Receive "succeeds at most once for each coin". This coin was sent to the wallet's own address.
func TestStaleWalletDoesNotTakeAReceiptForItsAddressAsNew(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	receipt := l.give(w.Address(), 1, 50)[0]
	old := w.image(t)
	must(w.Receive(ctx, l, receipt))
	must(w.Pay(ctx, l, stranger, 500))

	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
	if _, err := old.Receive(ctx, l, receipt); err == nil {
		t.Error("it takes the receipt a second time, with no warning")
	}
}

// Each way of losing history is followed by Accept, and only then is the old receipt shown.
func TestOldReceiptThatIsFirstShownAfterAcceptDoesNotSellTwice(t *testing.T) {
	for _, loss := range []string{"an old copy", "a salvage", "the phrase alone"} {
		t.Run(loss, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), createWith(t, knownPhrase, wallet.Options{})
			l.elapsed = 3 * time.Hour // the host's clock is slow
			request := func(reference string) money.Owner {
				return must(w.NewRequest(reference, 50, time.Now().Add(24*time.Hour))).To
			}
			w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
			old, sale, tip := w.image(t), l.give(request("order-1"), 1, 50)[0], l.give(w.Address(), 1, 5)[0]
			excess, alices := l.give(request("order-2"), 1, 60)[0], l.give(must(w.store.AddWallet("alice")).Address(), 1, 9)[0]
			w.receiveAll(t, l, []wallet.Receipt{sale, tip})
			must(must(w.store.Wallet("alice")).Receive(ctx, l, alices))
			w.Receive(ctx, l, excess)
			must(w.PayRefund(ctx, l, excess.Coin, stranger))

			switch w = old; loss {
			case "a salvage":
				w = salvageOf(t, rowsOf(t, must(os.ReadFile(old.path))))
			case "the phrase alone":
				path := filepath.Join(t.TempDir(), "new")
				w = adopt(t, path, must(wallet.RestoreKeys(path, knownPhrase, network, issuer, wallet.Options{})))
			}
			wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
			check(w.Accept())
			l.elapsed += time.Hour
			request("order-1")
			request("order-2")
			for _, r := range []wallet.Receipt{sale, tip, excess} {
				wantErrorIs(t, errorOf(w.Receive(ctx, l, r)), wallet.ErrDoubtful)
			}
			wantErrorIs(t, errorOf(must(w.store.AddWallet("alice")).Receive(ctx, l, alices)), wallet.ErrDoubtful)
			wantError(t, errorOf(w.PayRefund(ctx, l, excess.Coin, stranger)), "may have been paid")
			if !must(w.Receive(ctx, l, l.give(request("order-3"), 1, 50)[0])).Paid() {
				t.Error("a new payment does not pay its request")
			}
			wantBalance(t, l, w, 50+5+60+50)
		})
	}
}

func TestOldCopyDoesNotPayARefundAgainAfterAccept(t *testing.T) {
	l, ctx, w, customer := newLedger(), t.Context(), create(t), money.GenerateKey().Owner()
	w.receiveAll(t, l, l.give(w.Address(), 2, 1000))
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 60)[0]
	w.Receive(ctx, l, receipt)
	old := w.image(t)
	must(w.PayRefund(ctx, l, receipt.Coin, customer))
	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
	check(old.Accept())
	if old.PayRefund(ctx, l, receipt.Coin, customer); heldBy(l, customer) != 60 || !must(old.Refunds())[0].Doubtful {
		t.Errorf("the customer has %d of 60, and the refunds are %+v", heldBy(l, customer), must(old.Refunds()))
	}
}

// The owner accepts without a check, on a host whose clock is three hours slow.
func TestAWalletThatIsAcceptedWithoutACheckSellsAndPaysNothingTwice(t *testing.T) {
	for _, first := range []string{"a receipt", "a request"} {
		l, ctx, w, shop := newLedger(), t.Context(), createWith(t, knownPhrase, wallet.Options{}), create(t)
		l.elapsed = 3 * time.Hour
		w.receiveAll(t, l, l.give(w.Address(), 3, 1000))
		rows, sale := rowsOf(t, must(os.ReadFile(w.image(t).path))), l.give(w.Address(), 1, 50)[0]
		bill := func(reference string) wallet.Request {
			r := must(shop.NewRequest(reference, 10, time.Now().Add(24*time.Hour)))
			r.Made = time.Now().Add(l.elapsed).Unix()
			return r
		}
		old := bill("order-1")
		must(w.PayRequest(ctx, l, old))
		must(w.Receive(ctx, l, sale))

		w = salvageOf(t, rows)
		check(w.Accept())
		if first == "a receipt" {
			wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), wallet.ErrDoubtful)
		} else {
			wantError(t, errorOf(w.PayRequest(ctx, l, old)), "may have been paid")
		}
		l.elapsed += time.Hour
		if _, err := w.Receive(ctx, l, l.give(w.Address(), 1, 7)[0]); err != nil {
			t.Errorf("an hour after %s, a new payment gives %v", first, err)
		}
	}
}

// An owner that is added takes its doubts from the default one, which a provider may never use.
func TestOnlyTheFirstNewOwnerIsDoubtedAfterAnAcceptWithoutACheck(t *testing.T) {
	l, w := newLedger(), createWith(t, knownPhrase, wallet.Options{})
	w = salvageOf(t, rowsOf(t, must(os.ReadFile(w.image(t).path))))
	check(w.Accept())
	for i, name := range []string{"alice", "bob"} {
		l.elapsed += time.Hour
		owner := must(w.store.AddWallet(name))
		if _, err := owner.Receive(t.Context(), l, l.give(owner.Address(), 1, 7)[0]); (err == nil) != (i > 0) {
			t.Errorf("the first receipt of %s gives %v", name, err)
		}
	}
}

func TestStaleWalletDoubtsItsRefundsBeforeAccept(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 60)[0]
	wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrMismatch)
	old := w.image(t)
	must(w.PayRefund(ctx, l, receipt.Coin, stranger))
	wantErrorIs(t, old.Check(ctx, l), wallet.ErrStale)
	if r := must(old.Refunds())[0]; !r.Doubtful {
		t.Errorf("a refund that has been paid is listed as owed: %+v", r)
	}
}
