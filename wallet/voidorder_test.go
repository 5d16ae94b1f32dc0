package wallet_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// withoutShards is a cluster that knows outcomes, but cannot look coins up.
type withoutShards struct{ *ledger }

func (withoutShards) Coins(context.Context, ...money.Coin) ([]api.CoinState, error) {
	return nil, errLost
}

func TestASettledOrderIsNotRefusedInAnOutage(t *testing.T) {
	l, ctx, first, second := newLedger(), t.Context(), create(t), create(t)
	unsigned := must(first.PrepareMint(ctx, l, first.Address(), 500, time.Hour))
	order := carry(t, carry(t, unsigned, holders[0]), holders[1])
	settled := must(first.Submit(ctx, l, order, wallet.WithKey("mint")))
	if p, err := first.Submit(ctx, withoutShards{l}, order, wallet.WithKey("mint")); err != nil || !p.Repeated || p.ID() != settled.ID() {
		t.Errorf("its repeat is %s: %v", p.Result, err)
	}
	wantErrorIs(t, errorOf(second.Submit(ctx, withoutShards{l}, unsigned)), wallet.ErrMaybePaid)
}

func tooEarly() error { return errors.New("too early") }

func TestAMintThatIsPendingWhenTheIssuerChangesIsRejected(t *testing.T) {
	l, ctx, w, heir := newUpgraded(), t.Context(), create(t), money.GenerateKey()
	mint := signed(must(w.PrepareMint(ctx, l, w.Address(), 7, time.Hour)))
	l.before = tooEarly
	wantErrorIs(t, errorOf(w.Submit(ctx, l, mint)), wallet.ErrPending)
	l.successor = heir.Owner()
	wantErrorIs(t, errorOf(w.Submit(ctx, l, mint)), wallet.ErrPending) // since the change may be called off

	change := signed(must(w.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(change.Sign(heir))
	l.before = nil
	must(w.Submit(ctx, l, change))
	l.before = tooEarly
	check(w.Resume(ctx, l))
	if p, _ := w.Submit(ctx, l, mint); p.Result.Confirmed() {
		t.Error("the void mint is confirmed")
	}
	next := must(w.PrepareMint(ctx, l, w.Address(), 5, 0))
	check(next.Sign(heir))
	l.before = nil
	must(w.Submit(ctx, l, next))
	wantBooks(t, w, 5, "minted")
}

func TestAPendingOrderEndsAsItDidThoughASuccessorIsExpected(t *testing.T) {
	for _, settles := range []bool{false, true} {
		l, ctx := newUpgraded(), t.Context()
		w := funded(t, l.ledger, 100)
		redeem := signed(must(w.PrepareRedeem(ctx, l, 40, time.Hour)))
		if l.after = away; !settles {
			l.before = away
		}
		wantErrorIs(t, errorOf(w.Submit(ctx, l, redeem)), wallet.ErrPending)
		l.successor, l.before, l.elapsed = stranger, tooEarly, 2*time.Hour
		check(w.Resume(ctx, l))
		if settles {
			wantBooks(t, w, 60, "minted redeemed")
		} else {
			wantBooks(t, w, 100, "minted")
		}
	}
}

func TestAVoidOrderThatARestoreOpensAgainIsListedSoAndStaysRejectedUnderItsKey(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	restored := backupOf(l)
	first, second := signed(must(w.PrepareMint(ctx, l, stranger, 1, time.Hour))), signed(must(w.PrepareMint(ctx, l, stranger, 2, time.Hour)))
	must(w.Submit(ctx, l, first))
	must(w.Submit(ctx, l, second, wages))
	must(w.Orders(ctx, l))
	recheck(t, w, restored)
	if book := must(w.Orders(ctx, restored)); len(book) != 1 || book[0].State != wallet.OrderOpen {
		t.Errorf("the book has %+v", book)
	}
	if p := must(w.Submit(ctx, restored, second, wages)); p.Result.Confirmed() {
		t.Error("a key that was rejected has minted")
	}
}
