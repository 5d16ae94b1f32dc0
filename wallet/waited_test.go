package wallet_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestLastMonthsListDoesNotEndOneThatAnEarlierReleaseBegan(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	pay := func(key string) error {
		return errorOf(w.PayList(ctx, l, linesOf(5, 6), wallet.WithKey(key), wallet.After("jan")))
	}
	check(pay("jan"))
	l.before, l.elapsed = away, 3*time.Second
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1)), wallet.ErrPending) // which holds the only coin
	check(w.AsEarlierRelease("feb", func() { pay("feb") }))
	l.before = nil
	check(w.Resume(ctx, l))
	wantErrorIs(t, pay("feb"), nil)
	wantSpendable(t, w, 77)
}

func TestASaleWithNoReplyMayHaveBeenTaken(t *testing.T) {
	l := newLedger()
	own, _ := served(t, l, "")
	w := must(must(wallet.Connect(own.path, "")).Wallet(wallet.DefaultOwner))
	ended, end := context.WithCancel(t.Context())
	end()
	wantErrorIs(t, errorOf(w.Take(ended, l, newLedger().give(w.Address(), 1, 7)[0])), wallet.ErrPending)
}

func TestATokenWithNoReplyMayHaveBeenTaken(t *testing.T) {
	l, _, _, token := reserved(t)
	own, _ := served(t, l.ledger, "")
	w := must(must(wallet.Connect(own.path, "")).Wallet(wallet.DefaultOwner))
	ended, end := context.WithCancel(t.Context())
	end()
	wantErrorIs(t, errorOf(w.TakeToken(ended, l, token, time.Now().Add(time.Minute))), wallet.ErrPending)
}

// A ledgerOnBudget tells only so many outcomes, as one call can learn under a rate limit.
type ledgerOnBudget struct {
	*ledger
	left int
}

func (l *ledgerOnBudget) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if l.left -= len(refs); l.left < 0 {
		return nil, context.DeadlineExceeded
	}
	return l.ledger.Outcomes(ctx, refs...)
}

func TestAnOrderThatHasWaitedSettlesUnderARateLimit(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.store.SendNoMarks()
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 7, 100*window)))
	l.elapsed = 50 * window
	if p, err := w.Submit(ctx, &ledgerOnBudget{l, 40}, order); !p.Result.Confirmed() {
		t.Errorf("the order is %s: %v", p.Result, err)
	}
}

func TestASuccessionMakesAnEarlierRedeemVoid(t *testing.T) {
	l, ctx, heir, treasury := newUpgraded(), t.Context(), money.GenerateKey(), create(t)
	bank := create(t)
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 100))
	redeem := must(bank.PrepareRedeem(ctx, l, 50, 20*window))
	l.successor = heir.Owner()
	succession := signed(must(treasury.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	p := must(treasury.Submit(ctx, l, succession))
	left, _ := p.Leaves(p.ID())
	want := func(lineage *money.Lineage, state wallet.OrderState) {
		t.Helper()
		if got := must(bank.Orders(ctx, ledgerWithLineage{l, lineage}, redeem))[0].State; got != state {
			t.Errorf("%s after %d successions the redeem is %s", l.elapsed, lineage.Len(), got)
		}
	}
	want(left.Lineage, wallet.OrderOpen) // a copy may have been admitted just before
	l.elapsed = 2 * window
	want(left.Lineage, wallet.OrderVoid)
	want(nil, wallet.OrderOpen) // as after a restore that has lost the succession
}

// Only the outcome of every copy shows that none of them spent the coins.
func TestAnOldOrderIsFoundVoidUnderARateLimit(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.store.SendNoMarks()
	must(w.PrepareMint(ctx, l, w.Address(), 7, 100*window))
	must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), 8, 0)))))
	l.elapsed = 50 * window
	for range 20 {
		if book, err := w.Orders(ctx, &ledgerOnBudget{l, 40}); err == nil {
			if !slices.ContainsFunc(book, func(o wallet.OrderRecord) bool { return o.Amount == 7 && o.State == wallet.OrderVoid }) {
				t.Errorf("the book is %+v", book)
			}
			return
		}
	}
	t.Error("no repeat lists the orders")
}

func TestAnOrderThatSettledLongAgoIsFoundUnderARateLimit(t *testing.T) {
	l, ctx, w, other := newLedger(), t.Context(), create(t), create(t)
	w.store.SendNoMarks()
	other.store.SendNoMarks()
	order := signed(must(w.PrepareMint(ctx, l, stranger, 7, 100*window)))
	l.elapsed = 25 * window
	settled := must(w.Submit(ctx, l, order))
	l.elapsed = 50 * window
	for range 20 {
		if p, err := other.Submit(ctx, &ledgerOnBudget{l, 40}, order); err == nil {
			if !p.Result.Confirmed() || p.ID() != settled.ID() {
				t.Errorf("the order is %s, as another copy", p.Result)
			}
			return
		}
	}
	t.Error("no repeat finds the copy")
}
