package wallet_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A restoredLedger has lost whatever came after its backup.
type restoredLedger struct{ *ledger }

func backupOf(l *ledger) restoredLedger {
	return restoredLedger{&ledger{turns: l.turns, unspent: maps.Clone(l.unspent), outcomes: maps.Clone(l.outcomes), elapsed: l.elapsed + window + time.Minute}}
}

func asLost(r client.Result) client.Result {
	if r.Reason == api.Reason_REASON_EXPIRED {
		r.Reason = api.Reason_REASON_LOST_IN_RESTORE
	}
	return r
}

func (l restoredLedger) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	result, err := l.ledger.Submit(ctx, raw)
	return asLost(result), err
}

func (l restoredLedger) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := l.ledger.Outcomes(ctx, refs...)
	for i := range results {
		results[i] = asLost(results[i])
	}
	return results, err
}

func wantSpendable(t *testing.T, w interface {
	Balance() (wallet.Balance, error)
}, want uint64) {
	t.Helper()
	if b := must(w.Balance()); b != (wallet.Balance{Spendable: want, Coins: b.Coins}) {
		t.Fatalf("the balance is %+v, want %d and nothing else", b, want)
	}
}

func TestTrapB5RecheckUndoesWhatARestoreHasLost(t *testing.T) {
	l, ctx, since := newLedger(), t.Context(), time.Now().Add(-time.Hour)
	payer, shop := funded(t, l, 1000), create(t)
	must(shop.Take(ctx, l, receiptOf(must(payer.Pay(ctx, l, shop.Address(), 100)))))
	restored := backupOf(l)

	sale := must(shop.NewRequest("sale", 300, time.Now().Add(time.Hour)))
	receipt := receiptOf(must(payer.PayRequest(ctx, l, sale)))
	must(shop.Take(ctx, l, receipt))
	must(payer.Pay(ctx, l, stranger, 50))
	must(shop.Pay(ctx, l, stranger, 350))

	for range 2 {
		paid, _, payerErr := payer.Store().Recheck(ctx, restored, since, "")
		sold, _, shopErr := shop.Store().Recheck(ctx, restored, since, "")
		lostSale := wallet.Loss{Owner: wallet.DefaultOwner, Payment: receipt.Coin.Payment, Received: true, Amount: 300, Reference: "sale"}
		if payerErr != nil || shopErr != nil || len(paid) != 2 || paid[0].Amount+paid[1].Amount != 350 || len(sold) != 2 || !slices.Contains(sold, lostSale) {
			t.Fatalf("the payer has lost %+v (%v), and the shop %+v (%v)", paid, payerErr, sold, shopErr)
		}
		check(payer.Check(ctx, restored))
		check(shop.Check(ctx, restored))
		wantSpendable(t, payer, 900)
		wantSpendable(t, shop, 100)
	}
	if line := must(payer.Statement(wallet.Period{}))[0]; line.Kind != wallet.LineAdjusted || line.In != 350 || must(shop.Request("sale")).Paid() {
		t.Errorf("the payer's last line is %+v, or the request is still paid", line)
	}
	wantError(t, errorOf(shop.Take(ctx, restored, receipt)), "lost in a restore")
	if taken := must(shop.Take(ctx, restored, receiptOf(must(payer.PayRequest(ctx, restored, sale))))); taken.Err() != nil {
		t.Errorf("the request cannot be paid again: %v", taken.Err())
	}
}

func TestACoinThatARestoreHasLostMakesNoWalletStale(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	other, restored := must(shop.Store().AddWallet("other")), backupOf(l)
	must(shop.Take(ctx, l, receiptOf(must(payer.Pay(ctx, l, shop.Address(), 100)))))
	for _, w := range []testWallet{payer, shop} {
		if p, err := w.Pay(ctx, restored, stranger, 10); err != nil || p.Result.Reason != api.Reason_REASON_INPUT_ABSENT {
			t.Fatalf("a payment of a lost coin is %s: %v", p.Result, err)
		}
	}
	wantSpendable(t, payer, 1000)
	wantSpendable(t, shop, 0)
	wantSpendable(t, other, 0)
}

func TestALostMintGivesTheAuthorityCoinBack(t *testing.T) {
	l := newLedger()
	restored := backupOf(l)
	w := funded(t, l, 1000)
	if losses, _, err := w.Store().Recheck(t.Context(), restored, time.Now().Add(-time.Hour), ""); err != nil || len(losses) != 1 || must(w.Authority()) != money.GenesisAuthority(network, issuer) {
		t.Fatalf("the losses are %+v (%v), and the authority coin is %+v", losses, err, must(w.Authority()))
	}
	wantSpendable(t, w, 0)
}

func TestClaimsRedoEveryOwnersPaymentsAlsoThroughTheService(t *testing.T) {
	l, since := newLedger(), time.Now().Add(-time.Hour)
	bank := funded(t, l, 1000)
	before := backupOf(l)
	for i := range 3 {
		customer := must(bank.Store().AddWallet(fmt.Sprint("customer ", i)))
		must(customer.Take(t.Context(), l, receiptOf(must(bank.Pay(t.Context(), l, customer.Address(), 100)))))
		must(customer.Pay(t.Context(), l, stranger, 10))
	}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- bank.Store().Serve(ctx, before) }()
	defer func() { stop(); <-served }()
	remote, err := wallet.Connect(bank.path, "")
	for ; err != nil && ctx.Err() == nil; remote, err = wallet.Connect(bank.path, "") {
		time.Sleep(time.Millisecond)
	}
	claims, next, err := remote.Claims(since, "")
	if err != nil || next != "" || len(claims) != 7 {
		t.Fatalf("there are %d claims, and then %q: %v", len(claims), next, err)
	}
	redone := newLedger()
	for range claims {
		for _, claim := range claims {
			clear(redone.outcomes)
			must(redone.Submit(ctx, claim.Payment))
		}
	}
	if !maps.Equal(redone.unspent, l.unspent) {
		t.Error("the claims do not lead to the same coins")
	}
	if later, _, _ := bank.Store().Claims(time.Now().Add(time.Hour), ""); len(later) > 0 {
		t.Errorf("%d payments are claimed from before the time", len(later))
	}
	if losses, _, err := remote.Recheck(ctx, nil, since, ""); err != nil || len(losses) != 9 {
		t.Errorf("the losses are %+v: %v", losses, err)
	}
	wantSpendable(t, bank, 1000)
}

func TestRecheckOnlyDoubtsASaleOfAnEarlierReleaseThatALaterCopyMayHaveSpent(t *testing.T) {
	l, ctx, shop := newLedger(), t.Context(), mirrored(t)
	sale := receiptOf(must(funded(t, l, 300).Pay(ctx, l, shop.Address(), 300)))
	must(shop.Take(ctx, l, sale))
	check(shop.ForgetDigest(sale))
	old := shop.snapshot(t)
	must(shop.Pay(ctx, l, stranger, 300, wages))
	if losses := recheck(t, old(), backupOf(l)); len(losses) != 1 || !losses[0].Doubtful {
		t.Errorf("the losses are %+v", losses)
	}
}

// soldByAnEarlierReleaseAndSpent returns an old copy of a shop, and a cluster that has been restored with nothing lost.
func soldByAnEarlierReleaseAndSpent(t *testing.T) (testWallet, restoredLedger, wallet.Receipt) {
	l, ctx, shop := newLedger(), t.Context(), mirrored(t)
	sale := receiptOf(must(funded(t, l, 300).PayRequest(ctx, l, must(shop.NewRequest("tea", 300, time.Now().Add(time.Hour))))))
	must(shop.Take(ctx, l, sale))
	check(shop.ForgetDigest(sale))
	old := shop.snapshot(t)
	must(shop.Pay(ctx, l, stranger, 300, wages))
	return old(), backupOf(l), sale
}

func TestItsReceiptEndsTheDoubtOverASaleOfAnEarlierRelease(t *testing.T) {
	for _, doubted := range []bool{true, false} {
		shop, restored, sale := soldByAnEarlierReleaseAndSpent(t)
		if doubted {
			recheck(t, shop, restored)
		}
		wantErrorIs(t, errorOf(shop.Receive(t.Context(), restored, sale)), wallet.ErrReceived)
		if losses := recheck(t, shop, restored); len(losses) > 0 || !must(shop.Request("tea")).Paid() {
			t.Errorf("the losses are %+v, or the request is unpaid", losses)
		}
	}
}

func TestACancelledRedeemStaysVoidThoughARestoreLosesItsCancellation(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	order, restored := signed(must(w.PrepareRedeem(ctx, l, 100, time.Hour))), backupOf(l)
	l.before = away
	pending, _ := w.Submit(ctx, l, order)
	l.before = nil
	must(w.Cancel(ctx, l, pending.SavedAs))
	recheck(t, w, restored)
	if book := must(w.Orders(ctx, restored, order)); slices.ContainsFunc(book, func(r wallet.OrderRecord) bool { return r.State == wallet.OrderOpen }) {
		t.Errorf("the book is %+v", book)
	}
	if p, err := w.Submit(ctx, restored, order); p.Result.Answer() != api.Answer_ANSWER_REJECTED {
		t.Errorf("the order is %s: %v", p.Result, err)
	}
	wantSpendable(t, w, 100)
}
