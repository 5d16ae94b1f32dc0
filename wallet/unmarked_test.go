package wallet_test

import (
	"cmp"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

// A till makes one sale of some kind, on any copy of a wallet.
type till func(testWallet, ...wallet.PayOption) error

func forEachTill(t *testing.T, name string, test func(*testing.T, *upgraded, testWallet, till)) {
	for _, kind := range []string{"receipt", "token"} {
		t.Run(name+"/"+kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
				sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
				token, _ := must(funded(t, l.ledger, 9).Reserve(ctx, l, w.Address(), 9, time.Now().Add(9*time.Hour))).Token()
				test(t, l, w, func(w testWallet, options ...wallet.PayOption) error {
					if kind == "token" {
						return errorOf(w.TakeToken(ctx, l, token, time.Time{}, append(options, wallet.Lasting(time.Hour))...))
					}
					taken, err := w.Take(ctx, l, sale, options...)
					return cmp.Or(err, taken.Err())
				})
			})
		})
	}
}

// interrupt returns a store that has saved a sale, and whose mark has not arrived. It has died waiting, or has said to try again.
func interrupt(t *testing.T, l *upgraded, w testWallet, dies bool, sell func() error) func() testWallet {
	l.before = away
	defer func() { l.before = nil }()
	var call sync.WaitGroup
	defer call.Wait()
	call.Go(func() { wantUnmarked(t, sell()) })
	if synctest.Wait(); !dies {
		call.Wait()
	}
	return w.snapshot(t)
}

func TestAnOldCopyWhoseClockHasSteppedDoubtsItsSale(t *testing.T) {
	for _, behind := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 1, 7))
			old := w.snapshot(t)
			time.Sleep(3 * time.Hour)
			sale := l.give(w.Address(), 1, 7)[0]
			must(w.Receive(ctx, l, sale))
			wantErrorIs(t, errorOf(old().Receive(ctx, steppedClock{l, behind}, sale)), wallet.ErrDoubtful)
		})
	}
}

// The older copy's mark has the number that the store had saved for its own, and so the same bytes.
func TestAMarkThatWasNeverSentHidesNoOtherCopys(t *testing.T) {
	forEachTill(t, "dies", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		old := w.snapshot(t)
		returning := interrupt(t, l, w, true, func() error { return sell(w, wages) })
		check(sell(old(), wallet.WithKey("another till")))
		wantErrorIs(t, sell(returning(), wages), wallet.ErrDoubtful)
	})
}

func TestAMarkThatIsHeldUpHidesNoOtherCopys(t *testing.T) {
	for _, earlier := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), earlier, 1))
			old, sale := w.snapshot(t)(), l.give(w.Address(), 1, 7)[0]
			var call sync.WaitGroup
			defer call.Wait()
			call.Go(func() {
				wantErrorIs(t, errorOf(w.Receive(ctx, ledgerReturning{l, time.Now().Add(4 * time.Second)}, sale)), wallet.ErrDoubtful)
			})
			time.Sleep(2 * time.Second)
			must(old.Receive(ctx, l, sale))
		})
	}
}
