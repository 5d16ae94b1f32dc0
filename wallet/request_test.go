package wallet_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestEachRequestIsMatchedOnce(t *testing.T) {
	l, ctx, shop := newLedger(), t.Context(), create(t)
	request := must(shop.NewRequest("order 1/a&b", 30, time.Now().Add(time.Hour)))
	twin := must(shop.NewRequest("order 2", 30, time.Now().Add(time.Hour)))
	if parsed := must(wallet.ParseRequest(request.URI())); parsed != request {
		t.Fatalf("got %+v, want %+v", parsed, request)
	}
	wantError(t, errorOf(shop.NewRequest(request.Reference, 31, time.Now())), "already")
	wantErrorIs(t, errorOf(shop.Receive(ctx, l, l.give(request.To, 1, 29)[0])), wallet.ErrMismatch)

	receipts := l.give(request.To, 3, 30) // three people pay it, and each shows the receipt many times
	var matched atomic.Int32
	inParallel(60, func(i int) {
		if got, err := shop.Receive(ctx, l, receipts[i%3]); err == nil {
			if matched.Add(1); got.Reference != request.Reference || got.PaidBy != receipts[i%3].Coin.Payment {
				t.Errorf("matched %+v", got)
			}
		}
	})
	if matched.Load() != 1 || must(shop.Request(twin.Reference)).Paid() {
		t.Errorf("%d receipts were matched, or the wrong request was", matched.Load())
	}
	if !must(shop.NewRequest(request.Reference, 30, time.Now())).Paid() {
		t.Error("asking again made the request unpaid")
	}
	wantBalance(t, l, shop, 29+3*30)
}

// An interrupted ledger runs something in the middle of a look-up.
type interrupted struct {
	*ledger
	meanwhile func()
}

func (l interrupted) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	l.meanwhile()
	return l.ledger.Coins(ctx, coins...)
}

// On a busy machine, calls that are started together may never overlap. These two always do.
func TestAReceiptThatIsShownAgainDuringItsLookUpCountsOnce(t *testing.T) {
	l, ctx, shop := newLedger(), t.Context(), create(t)
	receipt := l.give(shop.Address(), 1, 30)[0]
	if _, err := shop.Receive(ctx, interrupted{l, func() { must(shop.Receive(ctx, l, receipt)) }}, receipt); err == nil {
		t.Error("both calls took the coin")
	}
	wantBalance(t, l, shop, 30)
}

func TestRequestIsPaidOnceHoweverOftenThePayerTries(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, request := funded(t, l, 100), must(create(t).NewRequest("order-1", 30, time.Now().Add(time.Hour)))
	l.after = func() error { return errLost }
	wantErrorIs(t, errorOf(payer.PayRequest(ctx, l, request)), wallet.ErrPending)
	l.after = nil
	inParallel(10, func(int) {
		if p := must(payer.PayRequest(ctx, l, request)); !p.Result.Confirmed() {
			t.Errorf("got %v", p.Result)
		}
	})
	wantBalance(t, l, payer, 70)
}

func TestRequestCountsOnlyIfItWasPaidInTime(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop, expires := funded(t, l, 100), create(t), time.Now().Add(time.Minute)
	prompt, tardy := must(shop.NewRequest("prompt", 30, expires)), must(shop.NewRequest("tardy", 20, expires))
	receipt := receiptOf(must(payer.PayRequest(ctx, l, prompt)))
	l.elapsed = time.Hour
	must(shop.Receive(ctx, l, receipt))
	wantError(t, errorOf(payer.PayRequest(ctx, l, tardy)), "expired")
	wantErrorIs(t, errorOf(shop.Receive(ctx, l, receiptOf(must(payer.Pay(ctx, l, tardy.To, 20))))), wallet.ErrMismatch)
	wantBalance(t, l, shop, 50)
}

func FuzzParseRequest(f *testing.F) {
	f.Add(wallet.Request{Network: network, To: issuer, Amount: 5, Reference: "a b", Expiry: 9}.URI())
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := wallet.ParseRequest(text); err == nil && (must(wallet.ParseRequest(r.URI())) != r || r.Paid()) {
			t.Fatalf("accepted %+v", r)
		}
	})
}
