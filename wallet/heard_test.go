package wallet_test

import (
	"context"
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

// A ledgerWithNoLineage names only the first issuer and the expected one, as validators of 1bac1a95 do.
type ledgerWithNoLineage struct{ *upgraded }

func (l ledgerWithNoLineage) Info() client.Info {
	info := l.upgraded.Info()
	info.LineageUnknown = true
	return info
}

func TestAFormerIssuerIsNotPaidByAWalletThatWasNeverToldTheLineage(t *testing.T) {
	l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
	treasury, bank, untold := create(t), create(t), ledgerWithNoLineage{l}
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 100))
	l.successor = heir.Owner()
	succession := signed(must(treasury.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	p := must(treasury.Submit(ctx, l, succession))
	l.successor = money.GenerateKey().Owner()
	wantError(t, errorOf(bank.Pay(ctx, untold, heir.Owner(), 1)), "former issuers")
	wantError(t, errorOf(bank.Reserve(ctx, untold, heir.Owner(), 1, time.Now().Add(time.Hour))), "former issuers")
	wantError(t, errorOf(bank.PayList(ctx, untold, []wallet.Payee{{To: heir.Owner(), Amount: 1}}, wages)), "former issuers")
	wantSpendable(t, bank, 100)

	left, _ := p.Leaves(p.ID())
	must(bank.Pay(ctx, ledgerWithLineage{l, left.Lineage}, stranger, 1))
	wantError(t, errorOf(bank.Pay(ctx, untold, stranger, 1)), "former issuers")
	l.successor = heir.Owner() // to whom the saved lineage leads
	must(bank.Pay(ctx, untold, stranger, 1))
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

func TestAnAcceptUnderAFastClockRefusesNoLaterKey(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	l.elapsed = -40 * 24 * time.Hour
	pay := func(w testWallet, key string, age time.Duration) error {
		return errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey(key), wallet.KeyMadeAt(time.Now().Add(l.elapsed-age))))
	}
	must(w.Receive(ctx, l, l.give(must(w.NewRequest("tea", 7, time.Now())).To, 1, 7)[0]))
	check(w.MakeStaleUnheard())
	check(w.Accept())
	wantErrorIs(t, pay(w, "first", 0), wallet.ErrMaybePaid)
	l.elapsed += time.Hour
	wantErrorIs(t, pay(w, "earlier", 2*time.Hour), wallet.ErrMaybePaid)
	wantErrorIs(t, pay(w, "later", 0), nil)
	wantErrorIs(t, errorOf(w.RefundSale(ctx, l, "tea", 1, stranger)), wallet.ErrMaybePaid)
}

// A ledgerOnceRestored may have lost payments that expire in the window before some time.
type ledgerOnceRestored struct {
	*ledger
	until time.Time
}

func (l ledgerOnceRestored) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := l.ledger.Outcomes(ctx, refs...)
	for i, ref := range refs {
		if before := l.until.Sub(time.Unix(ref.Expiry, 0)); before >= 0 && before < window {
			results[i] = asLost(results[i])
		}
	}
	return results, err
}

func TestAPayeeThatNeverHeardOfARestoresLeadCallsNoPromptPaymentLate(t *testing.T) {
	for _, lead := range []time.Duration{window, window / 2, 10 * time.Second} {
		l, ctx := ledgerAhead{newLedger(), lead}, t.Context()
		payer, shop, restored := funded(t, l.ledger, 100), create(t), ledgerOnceRestored{l.ledger, time.Now().Add(window)}
		l.elapsed = 10*(window-lead) + lead
		prompt := receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest("prompt", 30, time.Now().Add(l.elapsed-lead+time.Minute))))))
		l.elapsed, l.lead = 20*window, 0
		wantErrorIs(t, errorOf(shop.Receive(ctx, restored, prompt)), nil)
		tardy := must(shop.NewRequest("tardy", 30, time.Now().Add(l.elapsed-time.Minute)))
		wantErrorIs(t, errorOf(shop.Receive(ctx, restored, receiptOf(must(payer.Pay(ctx, l, tardy.To, 30))))), wallet.ErrMismatch)
	}
}
