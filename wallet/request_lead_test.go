package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

// A ledgerAhead has had its time put ahead by wrong clocks, which have since been corrected.
type ledgerAhead struct {
	*ledger
	lead time.Duration
}

func (l ledgerAhead) Info() client.Info {
	info := l.ledger.Info()
	info.ClockLead = l.lead
	return info
}

// Bug 219.
func TestARequestLastsAsLongAsItShouldWhileTheClustersTimeIsAhead(t *testing.T) {
	l, ctx := ledgerAhead{newLedger(), 365 * 24 * time.Hour}, t.Context()
	payer, shop, expires := funded(t, l.ledger, 100), create(t), time.Now().Add(time.Minute)
	l.elapsed = l.lead
	prompt, tardy := must(shop.NewRequest("prompt", 30, expires)), must(shop.NewRequest("tardy", 20, expires))
	receipt := receiptOf(must(payer.PayRequest(ctx, l, prompt)))
	l.elapsed += time.Hour
	must(shop.Receive(ctx, l, receipt))
	wantError(t, errorOf(payer.PayRequest(ctx, l, tardy)), "expired")
	wantErrorIs(t, errorOf(shop.Receive(ctx, l, receiptOf(must(payer.Pay(ctx, l, tardy.To, 20))))), wallet.ErrMismatch)
}

// receiveWhenTheLeadIs pays a request at once, while the cluster's time is a window ahead, and shows the receipt once that lead has shrunk.
func receiveWhenTheLeadIs(t *testing.T, left time.Duration) error {
	l := ledgerAhead{newLedger(), window}
	payer, shop := funded(t, l.ledger, 100), create(t)
	l.elapsed = l.lead
	receipt := receiptOf(must(payer.PayRequest(t.Context(), l, must(shop.NewRequest("tea", 30, time.Now().Add(30*time.Second))))))
	l.elapsed, l.lead = 10*(l.lead-left)+left, left
	return errorOf(shop.Receive(t.Context(), l, receipt))
}

func TestAPaymentOfARequestDoesNotBecomeLateAsTheHostsCatchUp(t *testing.T) {
	for _, left := range []time.Duration{window - 5*time.Second, 2 * time.Second} {
		wantErrorIs(t, receiveWhenTheLeadIs(t, left), nil)
	}
}
