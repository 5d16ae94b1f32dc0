package wallet_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

func recheck(t *testing.T, w testWallet, c wallet.Cluster) []wallet.Loss {
	losses, _, err := w.Store().Recheck(t.Context(), c, time.Now().Add(-time.Hour), "")
	check(err)
	return losses
}

// Bug 571.
func TestALostSaleIsListedThoughAPendingPaymentHoldsItsCoin(t *testing.T) {
	for name, spend := range map[string]func(testWallet, wallet.Cluster) (wallet.Payment, error){
		"a transfer": func(w testWallet, c wallet.Cluster) (wallet.Payment, error) {
			return w.Pay(t.Context(), c, stranger, 10)
		},
		"a redeem": func(w testWallet, c wallet.Cluster) (wallet.Payment, error) {
			return w.Submit(t.Context(), c, signed(must(w.PrepareRedeem(t.Context(), c, 10, time.Hour))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, ctx := newLedger(), t.Context()
			payer, shop := funded(t, l, 1000), create(t)
			other, restored := must(shop.Store().AddWallet("other")), backupOf(l)
			must(shop.Take(ctx, l, receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest("sale", 300, time.Now().Add(time.Hour))))))))
			restored.before = func() error { return errLost }
			wantErrorIs(t, errorOf(spend(shop, restored)), wallet.ErrPending)
			restored.before = nil

			if losses := recheck(t, shop, restored); len(losses) != 1 || must(shop.Request("sale")).Paid() {
				t.Errorf("the losses are %+v, or the sale is still paid", losses)
			}
			check(shop.Resume(ctx, restored))
			wantSpendable(t, shop, 0)
			wantSpendable(t, other, 0)
		})
	}
}

// Bug 572.
func TestALostCoinIsNeitherKeptNorOwedBack(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), createWith(t, knownPhrase, wallet.Options{})
	restored := backupOf(l)
	receipt := receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest("sale", 300, time.Now().Add(time.Hour))))))
	must(shop.Take(ctx, l, receipt, wallet.WithKey("till")))
	recheck(t, shop, restored)
	for _, options := range [][]wallet.PayOption{nil, {wallet.WithKey("till")}} {
		_, err := shop.Take(ctx, restored, receipt, options...)
		if wantError(t, err, "lost in a restore"); errors.Is(err, wallet.ErrMismatch) || errors.Is(err, wallet.ErrReceived) {
			t.Errorf("the receipt gives %v", err)
		}
	}
	if refunds := must(salvageOf(t, rowsOf(t, must(os.ReadFile(shop.path)))).Refunds()); len(refunds) > 0 {
		t.Errorf("after a salvage, the shop owes %+v", refunds)
	}
}

// Bug 573.
func TestAnOldCopyIsFoundStaleByTheInputsOfALostPayment(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, restored := funded(t, l, 1000), backupOf(l)
	must(payer.Pay(ctx, l, stranger, 100))
	old := payer.image(t)
	recheck(t, payer, restored)
	must(payer.Pay(ctx, restored, stranger, 100))

	recheck(t, old, restored)
	if b := must(old.Balance()); b.Missing != 1000 || b.Stale != wallet.CoinsMissing {
		t.Errorf("the old copy, which does not know that it has paid again, has the balance %+v", b)
	}
}

func TestARecheckFromTooLateATimeMakesNoWalletStale(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop, restored := funded(t, l, 1000), create(t), backupOf(l)
	must(shop.Take(ctx, l, receiptOf(must(payer.Pay(ctx, l, shop.Address(), 100)))))
	spent := must(shop.Pay(ctx, l, stranger, 100))
	if losses, _, err := shop.Store().Recheck(ctx, restored, time.Unix(spent.Expiry+1, 0), ""); err != nil || len(losses) != 2 {
		t.Errorf("the losses are %+v: %v", losses, err)
	}
	wantSpendable(t, shop, 0)
}

// Bug 573.
func TestALostRedeemThatAnotherCopySentGivesItsCoinsBack(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	bank, restored := funded(t, l, 1000), backupOf(l)
	order := func() *wallet.Order { return must(bank.PrepareRedeem(ctx, l, 400, time.Hour, wallet.WithKey("today"))) }
	sent := signed(order())
	must(bank.image(t).Submit(ctx, l, sent))
	must(bank.Submit(ctx, l, order())) // without the signatures it sends nothing, and only learns the outcome
	recheck(t, bank, restored)
	wantSpendable(t, bank, 1000)
}

// Bug 574.
func TestTheIssuersBookFollowsARestore(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	bank, treasury, restored := funded(t, l, 1000), create(t), backupOf(l)
	lost, rival := signed(must(bank.PrepareRedeem(ctx, l, 400, time.Hour))), signed(must(bank.PrepareRedeem(ctx, l, 300, time.Hour)))
	wantBook := func(c wallet.Cluster, settled uint64) {
		t.Helper()
		book := must(treasury.Orders(ctx, c, lost, rival))
		if len(book) != 2 || slices.ContainsFunc(book, func(r wallet.OrderRecord) bool { return (r.State == wallet.OrderSettled) != (r.Amount == settled) }) {
			t.Errorf("the book is %+v, and only %d has been redeemed", book, settled)
		}
	}
	must(bank.Submit(ctx, l, lost))
	wantBook(l, 400)

	recheck(t, bank, restored)
	recheck(t, treasury, restored)
	must(bank.Submit(ctx, restored, rival))
	wantBook(restored, 300)
	if recheck(t, treasury, backupOf(restored.ledger)); len(must(treasury.Orders(ctx, restored))) != 2 {
		t.Error("a restore that has lost nothing has changed the book")
	}
}

type restoredUpgraded struct{ restoredLedger }

func (l restoredUpgraded) Info() client.Info { return (&upgraded{ledger: l.ledger}).Info() }

// Bug 576.
func TestALostReservationIsListedForItsMerchant(t *testing.T) {
	l, ctx := newUpgraded(), t.Context()
	payer, shop, restored := funded(t, l.ledger, 1000), create(t), restoredUpgraded{backupOf(l.ledger)}
	token, _ := must(payer.Reserve(ctx, l, shop.Address(), 300, time.Now().Add(time.Hour))).Token()
	must(shop.TakeToken(ctx, l, token, time.Now(), wallet.WithKey("room 7")))
	if losses := recheck(t, shop, restoredUpgraded{backupOf(l.ledger)}); len(losses) > 0 {
		t.Errorf("though the reservation stands, the losses are %+v", losses)
	}
	if losses := recheck(t, shop, restored); len(losses) != 1 || losses[0].Amount != 300 || losses[0].Key != "room 7" {
		t.Errorf("the losses are %+v", losses)
	}
}

// Bug 576.
func TestALostCaptureDoesNotHideTheRestOfTheNext(t *testing.T) {
	l, ctx := newUpgraded(), t.Context()
	payer, shop := funded(t, l.ledger, 1000), create(t)
	token, _ := must(payer.Reserve(ctx, l, shop.Address(), 300, time.Now().Add(time.Hour))).Token()
	for _, c := range []wallet.Cluster{l, restoredUpgraded{backupOf(l.ledger)}} {
		recheck(t, payer, c)
		recheck(t, shop, c)
		must(shop.Capture(ctx, c, token, 100))
		must(payer.Reclaim(ctx, c, token, 100))
		wantSpendable(t, payer, 900)
		wantSpendable(t, shop, 100)
	}
}
