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
