package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

// A thief is a stolen validator, which drops every payment and says what it likes.
type thief struct {
	*ledger
	says api.Reason
}

func (t thief) Submit(context.Context, []byte) (client.Result, error) {
	return client.Result{Reason: t.says}, nil
}

func TestOneLyingValidatorChangesNothingInTheWallet(t *testing.T) {
	for _, lie := range []api.Reason{api.Reason_REASON_SETTLED, api.Reason_REASON_INPUT_ABSENT, api.Reason_REASON_EXPIRED, api.Reason_REASON_TOO_OLD_TO_SAY} {
		l := newLedger()
		w := funded(t, l, 100)
		wantErrorIs(t, errorOf(w.Pay(t.Context(), thief{l, lie}, stranger, 30)), wallet.ErrPending)
		check(w.Resume(t.Context(), l))
		wantBalance(t, l, w, 70)
	}
}

func TestAForgottenKeyIsNotPaidAgainAfterAccept(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 3, 100))
	old, made, list := w.image(t), wallet.KeyMadeAt(time.Now()), []wallet.Payee{{To: stranger, Amount: 5}}
	must(w.Pay(ctx, l, stranger, 30, wages, made))
	must(w.PayList(ctx, l, list, wallet.WithKey("list"), made))
	wantErrorIs(t, old.store.CheckAll(ctx, l), wallet.ErrStale)
	check(old.store.AcceptAll())
	l.elapsed = time.Hour
	for _, err := range []error{errorOf(old.Pay(ctx, l, stranger, 30, wages)), errorOf(old.Pay(ctx, l, stranger, 30, wages, made)), errorOf(old.PayList(ctx, l, list, wallet.WithKey("list"), made))} {
		wantErrorIs(t, err, wallet.ErrMaybePaid)
	}
	wantError(t, errorOf(old.Pay(ctx, l, stranger, 1, wallet.WithKey("new"), wallet.KeyMadeAt(time.Now().Add(2*time.Hour)))), "future")
	must(old.Pay(ctx, l, stranger, 1, wallet.WithKey("new"), wallet.KeyMadeAt(time.Now().Add(time.Hour))))
	if paid := heldBy(l, stranger); paid != 36 {
		t.Errorf("the payee has %d", paid)
	}
}

func TestASaleIsRefundedInPartsUpToItsAmount(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	shop, sale := funded(t, l, 1000), wallet.WithKey("sale")
	receipt := l.give(must(shop.NewRequest("order", 100, time.Now().Add(time.Hour))).To, 1, 100)[0]
	wantError(t, errorOf(shop.RefundSale(ctx, l, "order", 1, stranger)), "has not been paid")
	if first, again := must(shop.Take(ctx, l, receipt, sale)), must(shop.Take(ctx, l, receipt, sale)); first.Repeated || !again.Repeated || !again.Request.Paid() {
		t.Errorf("taking the receipt gave %+v, and then %+v", first, again)
	}
	wantErrorIs(t, errorOf(shop.Take(ctx, l, receipt, wages)), wallet.ErrReceived)
	inParallel(20, func(i int) { shop.RefundSale(ctx, l, "order", 30, stranger, wallet.WithKey(fmt.Sprint(i/2))) })
	wantError(t, errorOf(shop.RefundSale(ctx, l, "order", 0, stranger)), "only 10")
	wantBalance(t, l, shop, 1010)
}

func TestStatementsAndTheFeedFollowTheBalance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, began := newLedger(), t.Context(), time.Now()
		w := createWith(t, knownPhrase, wallet.Options{})
		for day := range 4 {
			must(w.Take(ctx, l, l.give(w.Address(), 1, 100)[0], wallet.FromPayer("employer")))
			time.Sleep(time.Hour)
			must(w.Pay(ctx, l, stranger, 30, wallet.WithReference(fmt.Sprint("day ", day))))
			time.Sleep(23 * time.Hour)
		}
		feed := must(w.store.Feed("", 3))
		feed = append(feed, must(w.store.Feed(feed[2].Cursor, 0))...)
		for _, w := range []testWallet{w, salvageOf(t, rowsOf(t, must(os.ReadFile(w.path))))} {
			day := must(w.Statement(wallet.Period{From: began.AddDate(0, 0, 1), Until: began.AddDate(0, 0, 2)}))
			if len(feed) != 8 || !slices.Equal(day, []wallet.Line{feed[3], feed[2]}) || day[0].Reference != "day 1" || day[0].Balance != 140 || day[0].Counterparty != stranger.String() || day[1].Counterparty != "employer" {
				t.Errorf("the second day is %+v, of %d lines", day, len(feed))
			}
		}
		if _, err := funded(t, newLedger(), 1).store.Feed(feed[0].Cursor, 0); !errors.Is(err, wallet.ErrCursor) {
			t.Errorf("another history's cursor gives %v", err)
		}
		for _, slip := range []string{"0", "null", feed[0].Cursor + "\n"} {
			if _, err := funded(t, newLedger(), 1).store.Feed(slip, 0); err == nil || errors.Is(err, wallet.ErrCursor) {
				t.Errorf("%q, which is no store's cursor, gives %v", slip, err)
			}
		}
	})
}

func TestAnOlderStoreGetsItsStatement(t *testing.T) {
	_, w, _ := versionFour(t)
	lines, b := must(w.Statement(wallet.Period{})), must(w.Balance())
	if lines[0].Balance != b.Spendable+b.Reserved || slices.ContainsFunc(lines, func(l wallet.Line) bool { return l.Kind == wallet.LineAdjusted }) {
		t.Errorf("the balance is %+v, and the lines are %+v", b, lines)
	}
}

func TestAListIsNotPaidAgainUnderItsAlias(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), []wallet.Payee{{To: stranger, Amount: 5}}
	w := funded(t, l, 100)
	must(w.PayList(ctx, l, list, wages, wallet.WithAlias("contents")))
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("contents"))), wallet.ErrConflict)
	wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("contents"))), "has been begun under the key")
	wantError(t, errorOf(w.PayList(ctx, l, []wallet.Payee{{To: stranger, Amount: 6}}, wages)), "would pay all its lines again")
	must(w.PayList(ctx, l, list, wallet.WithKey("next month"), afterWages, wallet.WithAlias("contents")))
	wantBalance(t, l, w, 90)
}
