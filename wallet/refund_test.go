package wallet_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// sell has a request of 300 paid, and then 20 more sent to its address. It returns the coin that is owed back.
func sell(t *testing.T, l *ledger, payer, shop testWallet, reference string) money.Coin {
	sale := must(shop.NewRequest(reference, 300, time.Now().Add(time.Hour)))
	must(shop.Take(t.Context(), l, receiptOf(must(payer.PayRequest(t.Context(), l, sale)))))
	extra := receiptOf(must(payer.Pay(t.Context(), l, sale.To, 20)))
	must(shop.Take(t.Context(), l, extra))
	return extra.Coin
}

func TestNothingIsRefundedOfAPaymentThatARestoreHasLost(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	must(shop.Take(ctx, l, receiptOf(must(payer.Pay(ctx, l, shop.Address(), 40))))) // of the size that the refunds will choose
	kept := sell(t, l, payer, shop, "kept")
	restored := backupOf(l)
	lost := sell(t, l, payer, shop, "lost")

	if p, err := shop.RefundSale(ctx, restored, "lost", 15, stranger, wallet.WithKey("k")); err == nil {
		t.Fatalf("the refund of a lost sale is %s", p.Result)
	} else {
		wantError(t, err, "lost in a restore")
	}
	wantError(t, errorOf(shop.PayRefund(ctx, restored, lost, stranger)), "lost in a restore")

	if _, _, err := shop.Store().Recheck(ctx, restored, time.Now().Add(-time.Hour), ""); err != nil {
		t.Fatal(err)
	}
	wantSpendable(t, shop, 360)
	must(shop.RefundSale(ctx, restored, "kept", 15, stranger, wallet.WithKey("k")))
	must(shop.PayRefund(ctx, restored, kept, stranger))
	wantSpendable(t, shop, 325)
}

// A sayingLedger gives one answer about every payment, or none if that is 0.
type sayingLedger struct {
	*ledger
	reason api.Reason
}

func (l sayingLedger) Outcomes(_ context.Context, refs ...money.Ref) (results []client.Result, _ error) {
	if l.reason == 0 {
		return nil, errors.New("no answer")
	}
	for range refs {
		results = append(results, client.Result{Reason: l.reason})
	}
	return results, nil
}

func TestARefundNeedsAnAnswerAboutItsSaleButARepeatDoesNot(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	extra := sell(t, l, payer, shop, "sale")
	refund := func(reason api.Reason) (_, _ wallet.Payment, _, _ error) {
		part, partErr := shop.RefundSale(ctx, sayingLedger{l, reason}, "sale", 100, stranger, wallet.WithKey("k"))
		owed, owedErr := shop.PayRefund(ctx, sayingLedger{l, reason}, extra, stranger)
		return part, owed, partErr, owedErr
	}
	if _, _, partErr, owedErr := refund(0); partErr == nil || owedErr == nil {
		t.Fatalf("with no answer about the sale, the refunds give %v and %v", partErr, owedErr)
	}
	wantSpendable(t, shop, 320)
	for i, reason := range []api.Reason{api.Reason_REASON_TOO_OLD_TO_SAY, 0, api.Reason_REASON_LOST_IN_RESTORE} {
		part, owed, partErr, owedErr := refund(reason)
		if err := errors.Join(partErr, owedErr); err != nil || part.Repeated != (i > 0) || owed.Repeated != (i > 0) {
			t.Fatalf("with the answer %v, the refunds are repeats: %t and %t (%v)", reason, part.Repeated, owed.Repeated, err)
		}
		wantSpendable(t, shop, 200)
	}
}

func TestASaleOfAnEarlierReleaseIsRefundedAfterARestoreOnlyIfItStands(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	sellEarlier := func(reference string, amount uint64) {
		sale := receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest(reference, amount, time.Now().Add(time.Hour))))))
		must(shop.Take(ctx, l, sale))
		check(shop.ForgetDigest(sale))
	}
	sellEarlier("kept", 100)
	must(shop.Pay(ctx, l, stranger, 60)) // so its coin is absent too
	restored := backupOf(l)
	sellEarlier("lost", 300)
	wantError(t, errorOf(shop.RefundSale(ctx, restored, "lost", 15, stranger)), "nothing to refund")
	must(shop.RefundSale(ctx, restored, "kept", 15, stranger))
	wantSpendable(t, shop, 25)
}

// An askedLedger says when it is asked about an outcome.
type askedLedger struct {
	*ledger
	asked func()
}

func (l askedLedger) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	l.asked()
	return l.ledger.Outcomes(ctx, refs...)
}

// The search may pass over every coin that came while the request was open.
func TestARefundLooksForItsSaleWithoutTheOwnersLock(t *testing.T) {
	l := newLedger()
	payer, shop := funded(t, l, 1000), create(t)
	extra := sell(t, l, payer, shop, "sale")
	waiting, asked := context.WithTimeout(t.Context(), 20*time.Second)
	defer asked()
	refunded := make(chan error)
	check(shop.HoldUp(func() {
		go func() { refunded <- errorOf(shop.PayRefund(t.Context(), askedLedger{l, asked}, extra, stranger)) }()
		<-waiting.Done()
	}))
	check(<-refunded)
	if errors.Is(waiting.Err(), context.DeadlineExceeded) {
		t.Fatal("the search needs the lock for which the owner's payments wait")
	}
}
