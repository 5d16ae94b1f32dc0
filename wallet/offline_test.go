package wallet_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

// refundsInFile lists them whether or not the store has looked, so that only damage gives an error.
func refundsInFile(w wallet.Handle) ([]wallet.Refund, error) {
	refunds, err := w.Refunds()
	if errors.Is(err, wallet.ErrUnchecked) {
		err = nil
	}
	return refunds, err
}

// Bug 1000. These reads have no cluster to ask.

func TestAnOldCopyListsNoPaidRefundAsOwed(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	coin := w.oweRefund(t, l)
	old := w.snapshot(t)
	must(w.PayRefund(t.Context(), l, coin, stranger))
	copied := old()
	refunds, err := copied.Refunds()
	if wantErrorIs(t, err, wallet.ErrUnchecked); !refunds[0].Unchecked {
		t.Error("it is listed as owed")
	}
	if check(copied.store.LookForLaterCopy(t.Context(), l)); !must(copied.Refunds())[0].Doubtful {
		t.Error("after a look, it is listed as owed")
	}
}

func TestTheLatestCopyListsARefundAsOwedOnceItHasLooked(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.oweRefund(t, l)
	w = w.snapshot(t)()
	wantErrorIs(t, errorOf(w.Refunds()), wallet.ErrUnchecked)
	check(w.store.LookForLaterCopy(t.Context(), l))
	if r := must(w.Refunds())[0]; r.Payment != nil || r.Doubtful || r.Unchecked {
		t.Errorf("the refund is %+v", r)
	}
}

func TestARequestIsNotShownAsPaidBeforeItsMarkHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
		l.before = away
		if wantUnmarked(t, errorOf(w.Receive(t.Context(), l, sale))); must(w.Request("tea")).Paid() {
			t.Error("it is shown as paid")
		}
		second := must(w.Take(t.Context(), l, l.give(sale.Coin.Owner, 1, 7)[0]))
		for _, r := range []wallet.Request{must(w.Requests())[0], must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))), second.Request} {
			if r.Paid() || !r.Pending {
				t.Errorf("it is shown as %+v", r)
			}
		}
	})
}

// A post leaves no repeat, so its sale is left as a crash leaves one.
func TestASaleThatWasLeftOpenIsPaidInOneCopyAndDoubtfulInTheOther(t *testing.T) {
	for name, finish := range map[string]func(context.Context, testWallet, *ledger, wallet.Receipt) error{
		"resume": func(ctx context.Context, w testWallet, l *ledger, _ wallet.Receipt) error { return w.Resume(ctx, l) },
		"check":  func(ctx context.Context, w testWallet, l *ledger, _ wallet.Receipt) error { return w.Check(ctx, l) },
		"show again": func(ctx context.Context, w testWallet, l *ledger, r wallet.Receipt) error {
			return errorOf(w.Receive(ctx, l, r))
		},
		"maintain": func(ctx context.Context, w testWallet, l *ledger, _ wallet.Receipt) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			w.store.Maintain(ctx, l, func(error) {})
			return nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.keepBusy(t, l)
			sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
			l.before = away
			wantUnmarked(t, w.TakePosted(ctx, l, sale, "bank"))
			l.before = nil
			for i, open := range []func() testWallet{w.snapshot(t), w.snapshot(t)} {
				copied := open()
				if err := finish(ctx, copied, l, sale); err != nil && !errors.Is(err, wallet.ErrReceived) && !errors.Is(err, wallet.ErrStale) {
					t.Errorf("%s: %v", name, err)
				}
				if r := must(copied.Request("tea")); !r.Paid() || r.Pending || r.Doubtful != (i == 1) {
					t.Errorf("%s: copy %d has %+v", name, i, r)
				}
			}
		})
	}
}

// The second coin waits for the same turn as the sale, which then proves doubtful.
func TestASecondCoinDoesNotShowADoubtfulSaleAsPaid(t *testing.T) {
	for range 20 { // since either call may go on first
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.keepBusy(t, l)
			coins := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 2, 7)
			l.before = away
			wantUnmarked(t, w.TakePosted(ctx, l, coins[0], "bank"))
			l.before = nil
			old := w.snapshot(t)()
			check(old.store.LookForLaterCopy(ctx, l))
			check(w.Resume(ctx, l))

			l.before = func() error { time.Sleep(time.Millisecond); return nil }
			var resuming sync.WaitGroup
			resuming.Go(func() { old.Resume(ctx, l) })
			defer resuming.Wait()
			if r := must(old.Take(ctx, l, coins[1])).Request; r.Paid() && !r.Doubtful {
				t.Errorf("the old copy shows %+v", r)
			}
		})
	}
}
