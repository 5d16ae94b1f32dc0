package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestAPayeeThatHasHeardOfALeadCallsNoPromptPaymentLate(t *testing.T) {
	l, ctx := ledgerAhead{newLedger(), window}, t.Context()
	payer, shop := funded(t, l.ledger, 100), create(t)
	l.elapsed = l.lead
	prompt, tardy := must(shop.NewRequest("prompt", 30, time.Now().Add(30*time.Second))), must(shop.NewRequest("tardy", 30, time.Now().Add(30*time.Second)))
	receipt := receiptOf(must(payer.PayRequest(ctx, l, prompt)))
	l.elapsed, l.lead = 9*window+window/10, window/10
	recheck(t, shop, l)
	l.elapsed, l.lead, shop = 20*window, 0, shop.image(t)
	must(shop.Receive(ctx, l, receipt))
	wantErrorIs(t, errorOf(shop.Receive(ctx, l, receiptOf(must(payer.Pay(ctx, l, tardy.To, 30))))), wallet.ErrMismatch)
}

// A ledgerWithLineage can tell who the issuers have been.
type ledgerWithLineage struct {
	*upgraded
	lineage *money.Lineage
}

func (l ledgerWithLineage) Info() client.Info {
	info := l.upgraded.Info()
	info.Lineage = l.lineage
	return info
}

func TestAFormerIssuerIsNotPaidWhileTheClusterCannotTellTheLineage(t *testing.T) {
	l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
	treasury, bank := create(t), create(t)
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 100))
	l.successor = heir.Owner()
	succession := signed(must(treasury.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	p := must(treasury.Submit(ctx, l, succession))
	left, _ := p.Leaves(p.ID())
	must(bank.Pay(ctx, ledgerWithLineage{l, left.Lineage}, stranger, 1))
	l.successor = money.GenerateKey().Owner()
	wantError(t, errorOf(bank.image(t).Pay(ctx, l, heir.Owner(), 1)), "issuer's signing keys")
}

func TestAFastClockLeavesNoTraceInTheBooksOrTheDoubts(t *testing.T) {
	const fast = 40 * 24 * time.Hour
	l, ctx := newLedger(), t.Context()
	l.elapsed = -fast
	w := fromPhrase(t, l)
	l.elapsed += time.Hour // the time of the check may be all that it knows
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey("early"), wallet.KeyMadeAt(time.Now().Add(l.elapsed)))), wallet.ErrMaybePaid)
	l.elapsed += time.Hour
	now := time.Now().Add(l.elapsed)
	wantErrorIs(t, errorOf(w.Receive(ctx, l, l.give(w.Address(), 1, 7)[0])), nil)
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1, wages, wallet.KeyMadeAt(now))), nil)
	if lines := must(w.Statement(wallet.Period{From: now.Add(-time.Hour), Until: now.Add(time.Hour)})); len(lines) != 2 {
		t.Errorf("the hour has %d lines", len(lines))
	}
}
