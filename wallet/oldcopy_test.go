package wallet_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/wallet"
)

func TestAnOldCopyThatLacksASaleDoesNotCallItsRefundUnpaid(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	snapshot := w.snapshot(t)
	must(w.Receive(ctx, l, l.give(must(w.NewRequest("tea", 9, time.Now().Add(time.Hour))).To, 1, 9)[0]))
	must(w.RefundSale(ctx, l, "tea", 5, stranger, wages))
	old := snapshot()
	for _, c := range []wallet.Cluster{ledgerAway{l}, l} {
		wantErrorIs(t, errorOf(old.RefundSale(ctx, c, "tea", 5, stranger, wages)), wallet.ErrMaybePaid)
	}
}

func TestCancellingAnOldCopysSecondTryDoesNotCallItsKeyUnpaid(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	path := putBackAfterPaying(t, l)
	onAnotherMachine()
	w := open(t, path)
	second, _ := w.Pay(ctx, ledgerAway{l}, stranger, 5, wallet.WithKey("k"))
	wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
	check(w.Accept())
	wantErrorIs(t, errorOf(w.Cancel(ctx, l, second.SavedAs)), wallet.ErrMaybePaid)
}

func TestAnOldCopysServiceCallsNoLostOwnersKeyOrHalfKnownListUnpaid(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(5), wallet.WithKey("list"))), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour
	snapshot := w.snapshot(t)
	check(w.Resume(ctx, l))
	must(w.PayList(ctx, l, linesOf(5), wallet.WithKey("list")))
	old := snapshot()
	want := func(code, name, body string) {
		call, answer := httptest.NewRequest("POST", "/"+walletapiconnect.WalletServiceName+"/"+name, strings.NewReader(body)), httptest.NewRecorder()
		call.Header.Set("Content-Type", "application/json")
		if old.store.Handler(l, wallet.ServiceOptions{}).ServeHTTP(answer, call); !strings.Contains(answer.Body.String(), code) {
			t.Errorf("%s %s gives %s", name, body, answer.Body)
		}
	}
	pay := func(made time.Duration) string {
		return fmt.Sprintf(`{"owner": "carl", "key": "k", "keyMade": %q, "to": %q, "amount": 1}`, time.Now().Add(made).Format(time.RFC3339), stranger)
	}
	for range 2 {
		want("data_loss", "GetListProgress", `{"owner": "default", "key": "list"}`)
		want("data_loss", "GetPayment", `{"owner": "carl", "key": "k"}`)
		want("data_loss", "Cancel", `{"owner": "carl", "key": "k"}`)
		want("data_loss", "Pay", pay(0))
		want("not_found", "GetOwner", `{"owner": "carl"}`)
		old.Check(ctx, l)
		check(old.Accept())
	}
	want("not_found", "Pay", pay(2*time.Hour))
}

// withUnfinishedList returns a wallet whose list "wages" has one line, of which the payment has expired.
func withUnfinishedList(t *testing.T) (*ledger, testWallet) {
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages"))), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour
	check(w.Resume(t.Context(), l))
	return l, w
}

func TestAnOldCopyCallsNoLineOfABegunListUnpaid(t *testing.T) {
	for _, option := range []wallet.PayOption{wallet.DryRun(), wallet.GiveUp()} {
		l, w := withUnfinishedList(t)
		old := w.snapshot(t)
		must(w.PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages")))
		wantErrorIs(t, errorOf(old().PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages"), option)), wallet.ErrMaybePaid)
	}
}

func TestACopyFromBeforeAListWasGivenUpPaysNoMoreOfIt(t *testing.T) {
	l, w := withUnfinishedList(t)
	old := w.snapshot(t)
	wantError(t, errorOf(w.PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages"), wallet.GiveUp())), "given up")
	wantErrorIs(t, errorOf(old().PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages"))), wallet.ErrMaybePaid)
}

func TestAnOldCopyDoesNotCallACaptureUnpaidAfterItsDeadline(t *testing.T) {
	l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
	token, _ := must(funded(t, l.ledger, 9).Reserve(ctx, l, w.Address(), 9, time.Now().Add(time.Hour))).Token()
	must(w.TakeToken(ctx, l, token, time.Time{}, wallet.Lasting(time.Minute)))
	old := w.snapshot(t)
	must(w.Capture(ctx, l, token, 5))
	l.elapsed = 2 * time.Hour
	wantErrorIs(t, errorOf(old().Capture(ctx, l, token, 5)), wallet.ErrMaybePaid)
}

func TestAnOldCopyPreparesNoSecondOrderUnderAKey(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	old := w.snapshot(t)
	must(w.PrepareRedeem(t.Context(), l, 5, time.Hour, wages))
	wantErrorIs(t, errorOf(old().PrepareRedeem(t.Context(), l, 5, time.Hour, wages)), wallet.ErrMaybePaid)
}

func TestTheServiceShowsNoRequestAsPaidBeforeItsMarkHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
		l.before = away
		w.Receive(t.Context(), l, sale)
		for _, want := range []string{"unavailable", sale.Coin.Payment.String()} {
			body := strings.NewReader(`{"owner": "default", "reference": "tea"}`)
			call, answer := httptest.NewRequest("POST", "/"+walletapiconnect.WalletServiceName+"/GetRequest", body), httptest.NewRecorder()
			call.Header.Set("Content-Type", "application/json")
			if w.store.Handler(l, wallet.ServiceOptions{}).ServeHTTP(answer, call); !strings.Contains(answer.Body.String(), want) {
				t.Errorf("it gives %s, and not %s", answer.Body, want)
			}
			l.before = nil
		}
	})
}
