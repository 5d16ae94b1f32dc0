//go:build long || tooling

package wallet_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestAKeyedRepeatDoubtsAnUnreportedSaleThatAnotherCopyMayHaveMade(t *testing.T) {
	for _, dies := range []bool{false, true} {
		for _, then := range []string{"repeats", "checks", "is accepted"} {
			forEachTill(t, fmt.Sprint("dies=", dies, "/", then), func(t *testing.T, l *upgraded, w testWallet, sell till) {
				old := w.snapshot(t)
				returning := interrupt(t, l, w, dies, func() error { return sell(w, wages) })
				time.Sleep(window)
				check(sell(old(), wallet.WithKey("another till")))
				if w = returning(); then != "repeats" {
					wantErrorIs(t, w.Check(t.Context(), l), wallet.ErrStale)
				}
				if then == "is accepted" {
					check(w.Accept())
					time.Sleep(time.Hour)
				}
				var repeats sync.WaitGroup
				for range 3 {
					repeats.Go(func() { wantErrorIs(t, sell(w, wages), wallet.ErrDoubtful) })
				}
				repeats.Wait()
				wantErrorIs(t, sell(w, wages), wallet.ErrDoubtful)
			})
		}
	}
}

func TestAKeyedSaleThatWasReportedKeepsItsResult(t *testing.T) {
	for _, dies := range []bool{false, true} {
		forEachTill(t, fmt.Sprint("dies=", dies), func(t *testing.T, l *upgraded, w testWallet, sell till) {
			w = interrupt(t, l, w, dies, func() error { return sell(w, wages) })()
			wantErrorIs(t, sell(w), wallet.ErrReceived)
			wantErrorIs(t, sell(w, wages), nil)
			returning := w.snapshot(t)
			w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 1))
			w = returning()
			wantErrorIs(t, w.Check(t.Context(), l), wallet.ErrStale)
			wantErrorIs(t, sell(w, wages), nil)
		})
	}
}

func TestTheServiceDoubtsAnUnreportedRequestThatAnotherCopyMayHaveSold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
		sale := l.give(must(w.NewRequest("tea", 7, time.Now().Add(time.Hour))).To, 1, 7)[0]
		old := w.snapshot(t)
		returning := interrupt(t, l, w, true, func() error { return errorOf(w.Receive(ctx, l, sale)) })
		time.Sleep(window)
		must(old().Receive(ctx, l, sale))
		w = returning()
		for i := range 2 {
			if !must(w.ShowRequest(ctx, l, "tea")) {
				t.Errorf("answer %d has no doubt", i)
			}
		}
	})
}

func TestAStoreThatHasTriedManyTimesToSendAMarkHidesNoOtherCopys(t *testing.T) {
	forEachTill(t, "gives up", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		old := w.snapshot(t)
		returning := interrupt(t, l, w, false, func() error { return sell(w, wages) })
		check(sell(old(), wallet.WithKey("another till")))
		wantErrorIs(t, sell(returning(), wages), wallet.ErrDoubtful)
	})
}

func TestAStandbysUnsentMarkHidesNoneOfAStoreThatKeptRunning(t *testing.T) {
	forEachTill(t, "dies", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 1))
		standby := w.snapshot(t)()
		returning := interrupt(t, l, standby, true, func() error { return sell(standby, wages) })
		check(sell(w, wallet.WithKey("another till")))
		wantErrorIs(t, sell(returning(), wages), wallet.ErrDoubtful)
	})
}

func TestAMarkThatWasNeverSentHidesNoOtherCopysPayment(t *testing.T) {
	forEachTill(t, "dies", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 1))
		old := w.snapshot(t)()
		returning := interrupt(t, l, w, true, func() error { return sell(w, wages) })
		must(old.Pay(t.Context(), l, stranger, 1, wallet.WithKey("k")))
		check(old.Close())
		w = returning()
		check(w.store.LookForLaterCopy(t.Context(), l))
		wantErrorIs(t, must(w.Balance()).Err(), wallet.ErrStale)
	})
}
