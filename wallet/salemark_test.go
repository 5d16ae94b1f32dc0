package wallet_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func wantUnmarked(t *testing.T, err error) {
	t.Helper()
	wantError(t, err, "hand nothing over yet")
}

func TestAStoreThatIsLostWhileItsMarksFailDoesNotSellTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
		l.before = away
		_, first := w.Receive(t.Context(), l, sale)
		l.before = nil
		if _, second := old().Receive(t.Context(), l, sale); (first == nil) == (second == nil) {
			t.Errorf("the store says %v, and its old copy %v", first, second)
		}
	})
}

func TestASaleWhoseMarkFailedIsReportedByOneRepeat(t *testing.T) {
	for _, isToken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
			sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Second))).To, 1, 7)[0]
			token, _ := must(funded(t, l.ledger, 9).Reserve(ctx, l, w.Address(), 9, time.Now().Add(9*time.Hour))).Token()
			sell := func(w testWallet) error {
				if isToken {
					return errorOf(w.TakeToken(ctx, l, token, time.Time{}, wallet.Lasting(time.Hour)))
				}
				return errorOf(w.Receive(ctx, l, sale))
			}
			l.before = away
			wantUnmarked(t, sell(w))
			wantUnmarked(t, sell(w))
			old := w.snapshot(t)
			l.before, w = nil, w.snapshot(t)()
			var reports atomic.Int32
			var repeats sync.WaitGroup
			for range 4 {
				repeats.Go(func() {
					if sell(w) == nil {
						reports.Add(1)
					}
				})
			}
			if repeats.Wait(); reports.Load() != 1 {
				t.Errorf("it is reported %d times", reports.Load())
			}
			wantErrorIs(t, sell(w), wallet.ErrReceived)
			wantErrorIs(t, sell(old()), wallet.ErrDoubtful)
		})
	}
}

func TestASaleWhoseMarkFailedIsReportedThoughItsCoinIsSpentMeanwhile(t *testing.T) {
	for _, options := range [][]wallet.PayOption{nil, {wages}} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			sale := l.give(w.Address(), 1, 7)[0]
			l.before = away
			wantUnmarked(t, errorOf(w.Take(ctx, l, sale, options...)))
			wantUnmarked(t, errorOf(w.Take(ctx, l, sale, options...)))
			l.before = nil
			must(w.Pay(ctx, l, stranger, 7))
			wantErrorIs(t, must(w.Take(ctx, l, sale, options...)).Err(), nil)
			wantSpendable(t, w, 0)
		})
	}
}

func TestAPostWhoseMarkFailedLeavesNoSaleForATillToReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		old, sale := w.snapshot(t), l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
		l.before = away
		wantUnmarked(t, w.TakePosted(ctx, l, sale, "bank"))
		wantUnmarked(t, w.TakePosted(ctx, l, sale, "bank"))
		l.before = nil
		wantErrorIs(t, errorOf(w.Take(ctx, l, sale, wages)), wallet.ErrReceived)
		check(w.TakePosted(ctx, l, sale, "bank"))
		wantErrorIs(t, old().Check(ctx, l), wallet.ErrStale)
	})
}

func TestAPostLeavesATillItsRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		sale := l.give(w.Address(), 1, 7)[0]
		l.before = away
		wantUnmarked(t, errorOf(w.Receive(ctx, l, sale)))
		l.before = nil
		check(w.TakePosted(ctx, l, sale, "bank"))
		wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), nil)
		wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), wallet.ErrReceived)
	})
}

func TestASaleWhoseMarkFindsALaterCopyIsDoubtful(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		w.keepBusy(t, l)
		sale := l.give(w.Address(), 1, 7)[0]
		must(w.snapshot(t)().Receive(ctx, l, sale))
		time.Sleep(2 * time.Second)
		for range 2 {
			wantErrorIs(t, must(w.Take(ctx, l, sale, wages)).Err(), wallet.ErrDoubtful)
		}
	})
}

// A ledgerReturning keeps every payment waiting until some time.
type ledgerReturning struct {
	*ledger
	at time.Time
}

func (l ledgerReturning) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	select {
	case <-time.After(time.Until(l.at)):
		return l.ledger.Submit(ctx, raw)
	case <-ctx.Done():
		return client.Result{}, ctx.Err()
	}
}

func (l ledgerReturning) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if !l.turns.IsLook(raw) && !sleep.For(ctx, time.Until(l.at)) {
		return client.TurnAnswer{}, ctx.Err()
	}
	return l.ledger.Advance(ctx, raw)
}

func TestWhatWaitsOutAnOutageHasItsMark(t *testing.T) {
	for _, sells := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 1, 7))
			old, c := w.snapshot(t), ledgerReturning{l, time.Now().Add(14 * time.Second)}
			if sells {
				must(w.Receive(ctx, c, l.give(w.Address(), 1, 7)[0]))
			} else {
				must(w.Pay(ctx, c, stranger, 5, wages))
			}
			copied := old()
			check(copied.store.LookForLaterCopy(ctx, l))
			wantErrorIs(t, must(copied.Balance()).Err(), wallet.ErrStale)
		})
	}
}

func TestAMarkStaysOwedThoughSendingItFailsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		old := w.snapshot(t)
		l.before = away
		w.Receive(ctx, l, l.give(w.Address(), 1, 7)[0])
		wantErrorIs(t, w.store.SendOwedMarks(ctx, l), errLost)
		l.before = nil
		check(w.store.SendOwedMarks(ctx, l))
		wantErrorIs(t, old().Check(ctx, l), wallet.ErrStale)
	})
}

// A ledgerSlowToTell takes a while over each question about outcomes.
type ledgerSlowToTell struct{ *ledger }

func (l ledgerSlowToTell) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	time.Sleep(100 * time.Millisecond)
	return l.ledger.Outcomes(ctx, refs...)
}

func (l ledgerSlowToTell) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	time.Sleep(100 * time.Millisecond)
	return l.ledger.Advance(ctx, raw)
}

func TestARunningOldCopyRepeatsNoneOfManyCallsThatComeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, old := newLedger(), t.Context(), mirrored(t)
		old.receiveAll(t, l, l.give(old.Address(), 30, 1))
		later, sales := old.snapshot(t)(), l.give(old.Address(), 30, 2)
		for i, sale := range sales {
			must(later.Receive(ctx, l, sale))
			must(later.Pay(ctx, l, stranger, 1, wallet.WithKey(fmt.Sprint(i))))
		}
		time.Sleep(time.Minute)
		var calls sync.WaitGroup
		for i := range sales {
			calls.Go(func() { old.Pay(ctx, ledgerSlowToTell{l}, stranger, 1, wallet.WithKey(fmt.Sprint(i))) })
		}
		if calls.Wait(); heldBy(l, stranger) != 30 {
			t.Errorf("the payee of 30 has %d", heldBy(l, stranger))
		}
	})
}
