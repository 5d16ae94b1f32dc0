package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A ledgerStalled answers nothing until some time, and then takes longer over questions than over payments.
type ledgerStalled struct {
	*ledger
	until time.Time
}

func stalled(l *ledger, length time.Duration) ledgerStalled {
	return ledgerStalled{l, time.Now().Add(length)}
}

func (l ledgerStalled) wait(ctx context.Context, more time.Duration) error {
	select {
	case <-time.After(max(0, time.Until(l.until)) + more):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l ledgerStalled) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if err := l.wait(ctx, 50*time.Millisecond); err != nil {
		return client.TurnAnswer{}, err
	}
	return l.ledger.Advance(ctx, raw)
}

func (l ledgerStalled) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	if err := l.wait(ctx, 0); err != nil {
		return client.Result{}, err
	}
	return l.ledger.Submit(ctx, raw)
}

func (l ledgerStalled) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if err := l.wait(ctx, 50*time.Millisecond); err != nil {
		return nil, err
	}
	return l.ledger.Outcomes(ctx, refs...)
}

// idleOldCopy returns a store that is open and has looked. A later copy has since paid a stranger 1 under each of the keys "0" to "5".
func idleOldCopy(t *testing.T, l *ledger) testWallet {
	old := mirrored(t)
	old.receiveAll(t, l, l.give(old.Address(), 6, 100))
	later, coins := old.snapshot(t)(), maps.Clone(l.unspent)
	for i, r := range l.give(old.Address(), 6, 1) {
		must(later.Receive(t.Context(), l, r))
		must(later.Pay(t.Context(), l, stranger, 1, wallet.WithKey(fmt.Sprint(i))))
	}
	maps.Copy(l.unspent, coins) // so that no coin gives the old copy away
	time.Sleep(time.Minute)
	return old
}

func TestAFailedLookExcusesNoLaterCallFromLooking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLedger()
		old := idleOldCopy(t, l)
		old.PayList(t.Context(), ledgerAway{l}, linesOf(2, 3), wages, wallet.DryRun())
		time.Sleep(8 * time.Second)
		var calls sync.WaitGroup
		for i := range 6 {
			calls.Go(func() { old.Pay(t.Context(), stalled(l, 0), stranger, 1, wallet.WithKey(fmt.Sprint(i))) })
			time.Sleep(time.Millisecond)
		}
		if calls.Wait(); heldBy(l, stranger) != 6 {
			t.Errorf("the payee of 6 has %d", heldBy(l, stranger))
		}
	})
}

func TestARunningOldCopyCallsNothingUnpaidInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		old, away := idleOldCopy(t, l), ledgerAway{l}
		for range 20 { // more than a store looks at will
			wantErrorIs(t, errorOf(old.PayList(ctx, away, linesOf(2, 3), wages, wallet.DryRun())), wallet.ErrMaybePaid)
			wantErrorIs(t, errorOf(old.PayList(ctx, away, linesOf(2, 3), wages, wallet.GiveUp())), wallet.ErrMaybePaid)
			wantErrorIs(t, errorOf(old.PrepareRedeem(ctx, away, 5, time.Hour, wages)), wallet.ErrMaybePaid)
			wantErrorIs(t, errorOf(old.Pay(ctx, away, stranger, 1000, wallet.WithKey("0"))), wallet.ErrMaybePaid)
		}
	})
}

func TestARunningStoreSendsAfterAnOutageWhatItSavedInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 3, 100))
		time.Sleep(time.Minute)
		wantErrorIs(t, errorOf(w.Pay(ctx, ledgerAway{l}, stranger, 1, wallet.WithKey("saved"))), wallet.ErrPending)
		must(w.Pay(ctx, stalled(l, 13*time.Second), stranger, 1, wallet.WithKey("waits")))
		check(w.Resume(ctx, l))
		began := time.Now()
		if must(w.Pay(ctx, stalled(l, 0), stranger, 1, wallet.WithKey("after"))); heldBy(l, stranger) != 3 || time.Since(began) > time.Second {
			t.Errorf("the payee of 3 has %d, and the last payment took %v", heldBy(l, stranger), time.Since(began))
		}
	})
}

func TestAPaymentThatWaitsForItsDeviceLeavesNoMoreMarks(t *testing.T) {
	l, bank := newUpgraded(), mirrored(t)
	_, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	testWallet{Wallet: ann}.receiveAll(t, l.ledger, l.give(ann.Address(), 1, 100))
	old := bank.snapshot(t)
	wantErrorIs(t, errorOf(ann.Pay(t.Context(), l, stranger, 1, wallet.WithKey("tea"))), wallet.ErrUnsigned)
	sent := l.taken.Load()
	for range 5 {
		check(ann.Resume(t.Context(), l))
	}
	if l.taken.Load() > sent {
		t.Errorf("they took %d turns", l.taken.Load()-sent)
	}
	wantErrorIs(t, old().Check(t.Context(), l), wallet.ErrStale)
}

func TestAnOrderThatWaitsForAnotherIssuerLeavesNoMoreMarks(t *testing.T) {
	l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
	w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 100))
	redeem := signed(must(w.PrepareRedeem(ctx, l, 40, time.Hour)))
	l.before = away
	wantErrorIs(t, errorOf(w.Submit(ctx, l, redeem)), wallet.ErrPending)
	l.successor, l.before = stranger, nil
	sent := l.taken.Load()
	for range 5 {
		wantErrorIs(t, w.Resume(ctx, l), wallet.ErrPending)
	}
	if l.taken.Load() > sent {
		t.Errorf("they took %d turns", l.taken.Load()-sent)
	}
}

func TestAServedStoreSaysThatTheClusterHasNotBeenToldOfARevocation(t *testing.T) {
	l := newLedger()
	path := filepath.Join(must(os.MkdirTemp("", "w")), "w") // short enough for a socket
	t.Cleanup(func() { os.RemoveAll(filepath.Dir(path)) })
	w := adopt(t, path, must(wallet.Create(path, wallet.NewPhrase(), network, issuer, wallet.Options{Mirror: path + ".mirror"})))
	must(w.store.Grant(wallet.Caller{Name: "till", Role: "pay", CallsPerSecond: 1}))
	var serving sync.WaitGroup
	serving.Go(func() { check(w.store.Serve(t.Context(), ledgerAway{l})) })
	t.Cleanup(serving.Wait)
	for errors.Is(errorOf(wallet.Connect(path, "")), wallet.ErrNotServed) {
		time.Sleep(time.Millisecond)
	}
	remote := must(wallet.Connect(path, ""))
	check(remote.Revoke("till"))
	wantError(t, remote.SendOwedMarks(t.Context()), "try again")
	check(w.store.SendOwedMarks(t.Context(), l))
	check(remote.SendOwedMarks(t.Context()))
}

// A ledgerPausing holds up the answers to the questions that come at one instant, as if the asker had been paused.
type ledgerPausing struct {
	*ledger
	at     time.Time
	length time.Duration
}

func (l ledgerPausing) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if time.Now().Equal(l.at) {
		defer time.Sleep(l.length)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return l.ledger.Outcomes(ctx, refs...)
}

func (l ledgerPausing) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if time.Now().Equal(l.at) {
		defer time.Sleep(l.length)
	}
	if err := ctx.Err(); err != nil {
		return client.TurnAnswer{}, err
	}
	return l.ledger.Advance(ctx, raw)
}

func TestACopyThatIsPausedInALookPaysNoKeyAgain(t *testing.T) {
	for _, pause := range []time.Duration{6 * time.Second, time.Minute} {
		for _, pausesPayment := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l, ctx, old := newLedger(), t.Context(), mirrored(t)
				old.receiveAll(t, l, l.give(old.Address(), 6, 100))
				later := old.snapshot(t)()
				time.Sleep(time.Minute)
				paused := ledgerPausing{l, time.Now(), pause}
				var call sync.WaitGroup
				call.Go(func() {
					if pausesPayment {
						old.Pay(ctx, paused, stranger, 1, wages)
					} else {
						old.PayList(ctx, paused, linesOf(2, 3), wallet.WithKey("other"), wallet.DryRun())
					}
				})
				time.Sleep(time.Second)
				coins := maps.Clone(l.unspent)
				later.Receive(ctx, l, l.give(old.Address(), 1, 1)[0])
				_, laterErr := later.Pay(ctx, l, stranger, 1, wages)
				maps.Copy(l.unspent, coins) // so that no coin gives the old copy away
				time.Sleep(time.Second)
				old.Pay(ctx, l, stranger, 1, wages)
				if call.Wait(); (errorOf(old.Pay(ctx, l, stranger, 1, wages)) == nil) == (laterErr == nil) || heldBy(l, stranger) != 1 {
					t.Errorf("after a pause of %v the payee of 1 has %d", pause, heldBy(l, stranger))
				}
			})
		}
	}
}
