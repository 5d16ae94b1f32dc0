package wallet_test

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Each sale's coin has a key of its own, and all of the issuer's keys sign as well.
func TestRedeemOfManySalesLeavesRoomForTheIssuersSignatures(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	const sales, price = money.MaxInputs, 10
	inParallel(sales, func(i int) {
		request := must(w.NewRequest(strconv.Itoa(i), price, time.Now().Add(time.Hour)))
		must(w.Receive(ctx, l, l.give(request.To, 1, price)[0]))
	})
	order := signed(must(w.PrepareRedeem(ctx, l, (sales-2)*price, time.Hour)))
	check(order.Sign(holders[1]))
	if p, err := w.Submit(ctx, l, order); err != nil || !p.Result.Confirmed() {
		t.Fatalf("got %v, %v", p.Result, err)
	}
	wantBalance(t, l, w, 2*price)
}

func TestPendingRedeemIsCancelledUnlessItHasSettled(t *testing.T) {
	for _, settled := range []bool{false, true} {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		order := signed(must(w.PrepareRedeem(ctx, l, 60, time.Hour)))
		l.elapsed = 10 * time.Minute // so the copy that is sent is not the first
		hook, left := &l.before, uint64(100)
		if settled {
			hook, left = &l.after, 40
		}
		*hook = func() error { return errLost }
		pending, err := w.Submit(ctx, l, order)
		wantErrorIs(t, err, wallet.ErrPending)
		*hook = nil

		if p, err := w.Cancel(ctx, l, pending.ID()); err != nil || p.Pending() || p.Result.Confirmed() != settled {
			t.Fatalf("settled is %v, and Cancel gave %v, %v", settled, p.Result, err)
		}
		wantBalance(t, l, w, left)
		l.elapsed += 10 * time.Minute
		if p := must(w.Submit(ctx, l, order)); p.Result.Confirmed() != settled || l.supply() != left {
			t.Errorf("settled is %v, but the order is later %v, and the supply %d", settled, p.Result, l.supply())
		}
		wantBalance(t, l, w, left)
	}
}

func TestAPaymentThatMergesSparesAPreparedOrder(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	const ordered, paid = 100, money.MaxInputs + 1
	w.receiveAll(t, l, l.give(w.Address(), ordered+paid, 1))
	order := signed(must(w.PrepareRedeem(ctx, l, ordered, time.Hour)))
	must(w.Pay(ctx, l, stranger, paid))
	if p, err := w.Submit(ctx, l, order); !p.Result.Confirmed() {
		t.Errorf("got %v, %v", p.Result, err)
	}
}

func TestAPaymentWaitsForChangeRatherThanSpendAPreparedOrdersCoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), create(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
		order := signed(must(w.PrepareRedeem(ctx, l, 1000, time.Hour)))
		w.receiveAll(t, l, l.give(w.Address(), 1, 50_000))
		release := make(chan struct{})
		l.before = func() error { <-release; return nil }
		for range 2 {
			go func() { must(w.Pay(ctx, l, stranger, 100)) }()
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		if p, err := w.Submit(ctx, l, order); !p.Result.Confirmed() {
			t.Fatalf("got %v, %v", p.Result, err)
		}
		wantBalance(t, l, w, 49_800)
	})
}

func TestAPaymentThatNeedsOneOrdersCoinSparesAnothers(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 1000))
	orders := []*wallet.Order{must(w.PrepareRedeem(ctx, l, 1000, time.Hour)), must(w.PrepareRedeem(ctx, l, 1000, time.Hour))}
	w.receiveAll(t, l, l.give(w.Address(), 1, 300))
	must(w.Pay(ctx, l, stranger, 1100))
	for _, order := range orders {
		w.Submit(ctx, l, signed(order)) // one of the two is void
	}
	wantBalance(t, l, w, 200)
}
