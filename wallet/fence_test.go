package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// putBackAfterPaying returns a closed wallet whose files are both from before it paid a stranger 5 under the key "k".
func putBackAfterPaying(t *testing.T, l *ledger) string {
	path, _ := withOwnCache(t, l)
	backup := backUp(t, path)
	w := open(t, path)
	w.receiveAll(t, l, l.give(w.Address(), 1, 20)) // which it spends, so that the old copy's coin stays good
	must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
	check(errors.Join(w.Close(), os.Rename(backup, path), os.Rename(wallet.DefaultMirror(backup), wallet.DefaultMirror(path))))
	return path
}

func TestAWalletWhoseWholeMachineIsPutBackPaysNoKeyAgain(t *testing.T) {
	l := newLedger()
	path := putBackAfterPaying(t, l)
	onAnotherMachine()
	if open(t, path).Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")); heldBy(l, stranger) != 5 {
		t.Errorf("the payee of 5 has %d", heldBy(l, stranger))
	}
}

func TestTwoMirrorsOnTwoMachinesDoNotBothSell(t *testing.T) {
	l := newLedger()
	path, _ := withOwnCache(t, l)
	copied := copyOf(t, wallet.DefaultMirror(path))
	w := adopt(t, path, must(wallet.Open(path, wallet.Options{Mirror: path + ".new"})))
	sale := l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	onAnotherMachine()
	check(os.Remove(path))
	removeAll(filepath.Join(filepath.Dir(path), "*.current"))
	if _, err := restore(t, copied).Receive(t.Context(), l, sale); err == nil {
		t.Error("one receipt is taken twice")
	}
}

// snapshot returns a function that opens the wallet as it is now, on a machine that has seen nothing since.
func (w testWallet) snapshot(t *testing.T) func() testWallet {
	mirror := copyOf(t, w.store.Mirror())
	return func() testWallet {
		onAnotherMachine()
		return restore(t, mirror)
	}
}

// keepBusy has a store take many turns.
func (w testWallet) keepBusy(t *testing.T, l *ledger) {
	for _, r := range l.give(w.Address(), 20, 1) {
		must(w.Receive(t.Context(), l, r))
	}
}

func (w testWallet) oweRefund(t *testing.T, l *ledger) money.Coin {
	r := l.give(must(w.NewRequest("tea", 9, time.Now().Add(time.Hour))).To, 1, 5)[0]
	wantErrorIs(t, errorOf(w.Receive(t.Context(), l, r)), wallet.ErrMismatch)
	return r.Coin
}

// A ledgerAway answers nothing.
type ledgerAway struct{ *ledger }

func (ledgerAway) Submit(context.Context, []byte) (client.Result, error) {
	return client.Result{}, errLost
}

func (ledgerAway) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	return client.TurnAnswer{}, errLost
}

func (ledgerAway) Outcomes(context.Context, ...money.Ref) ([]client.Result, error) {
	return nil, errLost
}

func TestWhatAnOldCopySavesInAnOutageIsNeverSent(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	path := putBackAfterPaying(t, l)
	onAnotherMachine()
	w := open(t, path)
	wantError(t, errorOf(w.Receive(ctx, ledgerAway{l}, l.give(w.Address(), 1, 7)[0])), "whether this wallet is an old copy")
	wantErrorIs(t, errorOf(w.Pay(ctx, ledgerAway{l}, stranger, 5, wallet.WithKey("k"))), wallet.ErrPending)
	check(w.Close())
	w = open(t, path)
	w.Resume(ctx, l)
	wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
	check(w.Accept())
	wantErrorIs(t, w.Resume(ctx, l), wallet.ErrPending)
	l.elapsed = time.Hour
	check(w.Resume(ctx, l))
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 5, wallet.WithKey("k"))), wallet.ErrMaybePaid)
	wantSpendable(t, w, 100)
}

func TestAnAcceptedCopyTakesOverFromTheLaterOne(t *testing.T) {
	for _, checks := range []bool{true, false} {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		w.keepBusy(t, l)
		path := filepath.Join(t.TempDir(), "new")
		heir := adopt(t, path, must(wallet.RestoreKeys(path, phrase, network, issuer, wallet.Options{})))
		if check(w.Close()); checks {
			wantErrorIs(t, heir.Check(ctx, l), wallet.ErrStale)
		}
		check(heir.Accept())
		wantErrorIs(t, errorOf(heir.Receive(ctx, l, l.give(heir.Address(), 1, 7)[0])), wallet.ErrDoubtful)
		check(heir.Check(ctx, l))
		onAnotherMachine()
		wantErrorIs(t, open(t, w.path).Check(ctx, l), wallet.ErrStale)
	}
}

func TestAMarkThatWasLostHidesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		old, sales := w.snapshot(t), l.give(w.Address(), 2, 7)
		l.before = away
		wantUnmarked(t, errorOf(w.Receive(t.Context(), l, sales[0])))
		l.before = nil
		must(w.Receive(t.Context(), l, sales[1]))
		wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sales[0])), wallet.ErrDoubtful)
	})
}

func TestABusyStoreThatIsCopiedAndLostBetweenTwoMarksDoesNotSellTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLedger()
		w := mirrored(t)
		w.keepBusy(t, l)
		old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
		must(w.Receive(t.Context(), l, sale))
		wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	})
}

// A ledgerAfar takes a while over each payment.
type ledgerAfar struct{ *ledger }

func (l ledgerAfar) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	time.Sleep(200 * time.Millisecond)
	return l.ledger.Submit(ctx, raw)
}

func (l ledgerAfar) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if !l.turns.IsLook(raw) {
		time.Sleep(100 * time.Millisecond) // one round of one shard
	}
	return l.ledger.Advance(ctx, raw)
}

func TestCallsThatWaitTogetherShareAMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		sales, sent, began := l.give(w.Address(), 100, 1), l.taken.Load(), time.Now()
		var calls sync.WaitGroup
		for _, sale := range sales {
			calls.Go(func() { must(w.Receive(t.Context(), ledgerAfar{l}, sale)) })
		}
		if calls.Wait(); l.taken.Load()-sent > 2 || time.Since(began) > 200*time.Millisecond {
			t.Errorf("they took %d turns, and %v", l.taken.Load()-sent, time.Since(began))
		}
	})
}

// The first calls of a busy store used to queue for a mark each, and then to send their payments.
func TestMarksDoNotHoldUpABusyStoresPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 60, 1))
		w = w.snapshot(t)()
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range 60 {
			time.Sleep(30 * time.Millisecond)
			calls.Go(func() {
				began := time.Now()
				if must(w.Pay(t.Context(), ledgerAfar{l}, stranger, 1, wallet.WithKey(fmt.Sprint(i)))); time.Since(began) > 400*time.Millisecond {
					t.Errorf("payment %d took %v", i, time.Since(began))
				}
			})
		}
	})
}

// keepBusyUnmarked leaves a turn owing.
func (w testWallet) keepBusyUnmarked(t *testing.T, l *ledger) {
	l.before = away
	for _, r := range l.give(w.Address(), 20, 1) {
		wantUnmarked(t, errorOf(w.Receive(t.Context(), l, r)))
	}
	l.before = nil
}

func (w testWallet) maintainFor(t *testing.T, c wallet.Cluster, length time.Duration) {
	ctx, stop := context.WithTimeout(t.Context(), length)
	defer stop()
	w.store.Maintain(ctx, c, func(err error) { t.Error(err) })
}

func TestAnOldCopysRevocationDoesNotMakeTheLatestStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		must(w.store.Grant(wallet.Caller{Name: "thief", Role: wallet.RolePay, CallsPerSecond: 1}))
		check(w.store.Revoke("thief"))
		old := w.snapshot(t)
		w.maintainFor(t, l, time.Second)
		old().maintainFor(t, l, time.Second)
		wantErrorIs(t, w.Check(t.Context(), l), nil)
	})
}

func TestAMarkThatIsOwedIsSentAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		old := w.snapshot(t)
		w.keepBusyUnmarked(t, l)
		w.snapshot(t)().maintainFor(t, l, time.Second)
		wantErrorIs(t, old().Check(t.Context(), l), wallet.ErrStale)
	})
}

// A ledgerLimited answers only a few questions at a time, as under a low rate limit.
type ledgerLimited struct{ *ledger }

func (l ledgerLimited) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if len(refs) > 40 {
		return nil, errLost
	}
	return l.ledger.Outcomes(ctx, refs...)
}

func TestAnIdleServiceStillSendsMarksUnderALowLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.maintainFor(t, ledgerLimited{l}, 2*time.Hour)
		old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
		must(w.Receive(t.Context(), ledgerLimited{l}, sale))
		wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	})
}

func TestAnOldCopyThatHasNotLookedCallsNoKeyUnpaid(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	snapshot := w.snapshot(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	must(w.Pay(ctx, l, stranger, 50, wallet.WithKey("k")))
	must(w.PayList(ctx, l, linesOf(5), wages))
	old := snapshot()
	wantErrorIs(t, errorOf(old.Pay(ctx, ledgerAway{l}, stranger, 50, wallet.WithKey("k"))), wallet.ErrMaybePaid)
	wantErrorIs(t, errorOf(old.PayList(ctx, ledgerAway{l}, linesOf(5), wages, wallet.GiveUp())), wallet.ErrMaybePaid)
	wantErrorIs(t, errorOf(old.PayList(ctx, l, linesOf(5), wages, wallet.DryRun())), wallet.ErrStale)
}

// Each sale is made by a store that has just been opened, and shown again to a copy from just before it.
func TestAStoreSellsOnceWhileEitherOfTwoCoordinatorsIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		first, second := ledgerInPart{l, []int{0, 1, 2}}, ledgerInPart{l, []int{2, 3, 4}}
		for _, at := range [][2]wallet.Cluster{{l, first}, {l, second}, {first, first}, {first, first}, {first, first}, {l, second}, {second, second}, {second, l}, {first, l}} {
			old, sale, began := w.snapshot(t), l.give(w.Address(), 1, 7)[0], time.Now()
			w = w.snapshot(t)()
			if _, err := w.Receive(ctx, at[0], sale); err != nil || time.Since(began) > 2*time.Second {
				t.Fatalf("a sale took %v: %v", time.Since(began), err)
			}
			wantErrorIs(t, errorOf(old().Receive(ctx, at[1], sale)), wallet.ErrDoubtful)
		}
	})
}

// A ledgerInPart lacks a majority in the coordinators of some sites.
type ledgerInPart struct {
	*ledger
	away []int
}

func (l ledgerInPart) lacks(ref money.Ref) bool {
	return slices.Contains(l.away, ref.ID(network).Site())
}

func (l ledgerInPart) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	if l.lacks(must(new(money.Payment).Decode(raw))) {
		<-ctx.Done()
		return client.Result{}, ctx.Err()
	}
	return l.ledger.Submit(ctx, raw)
}

func (l ledgerInPart) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := l.ledger.Outcomes(ctx, refs...)
	for i, ref := range refs {
		if l.lacks(ref) {
			results[i].Reason = api.Reason_REASON_UNAVAILABLE
		}
	}
	return results, err
}

func TestAMirrorThatReturnsAfterAStoreWithNoneHasStoodInIsStale(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := createWith(t, knownPhrase, wallet.Options{Mirror: filepath.Join(t.TempDir(), "mirror")})
	check(w.Close())
	heir := fromPhrase(t, l)
	l.elapsed = time.Hour
	sale := l.give(heir.Address(), 1, 7)[0]
	must(heir.Receive(ctx, l, sale))
	wantErrorIs(t, errorOf(open(t, w.path).Receive(ctx, l, sale)), wallet.ErrDoubtful)
}

func TestAKeyThatIsRepeatedWhileTheWalletIsStaleIsNeverTakenForNew(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := open(t, putBackAfterPaying(t, l))
	repeat := func() {
		now := wallet.KeyMadeAt(time.Now().Add(l.elapsed))
		wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 5, wallet.WithKey("k"), now)), wallet.ErrMaybePaid)
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(5), wages, now)), wallet.ErrMaybePaid)
		wantErrorIs(t, errorOf(w.PrepareRedeem(ctx, l, 5, time.Hour, wallet.WithKey("r"), now)), wallet.ErrMaybePaid)
	}
	repeat()
	w.Check(ctx, l)
	check(errors.Join(w.Accept(), w.Check(ctx, l)))
	l.elapsed = time.Hour
	repeat()
	must(w.Pay(ctx, l, stranger, 5, wallet.WithKey("new"), wallet.KeyMadeAt(time.Now().Add(l.elapsed))))
}

// The client takes a few seconds to follow a step of its host's clock.
func TestAClockThatStepsNeitherEndsTheMarksNorMakesTheStoreStale(t *testing.T) {
	for _, behind := range []time.Duration{-2 * time.Hour, -20 * time.Hour, 2 * time.Hour} {
		for _, sells := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l, ctx, w := newLedger(), t.Context(), mirrored(t)
				sales := l.give(w.Address(), 3, 7)
				must(w.Receive(ctx, l, sales[0]))
				time.Sleep(max(behind, 0))
				check(w.Check(ctx, l))
				if check(w.Check(ctx, steppedClock{l, behind})); sells {
					wantErrorIs(t, errorOf(w.Receive(ctx, steppedClock{l, behind}, sales[1])), nil)
				}
				old := w.snapshot(t)
				wantErrorIs(t, errorOf(w.Receive(ctx, l, sales[2])), nil)
				wantErrorIs(t, errorOf(old().Receive(ctx, l, sales[2])), wallet.ErrDoubtful)
			})
		}
	}
}

func TestOneImpatientCallerDoesNotStopTheMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		w.Pay(ctx, ledgerInPart{l, []int{0, 1, 2, 3, 4}}, stranger, 1, wages)
		old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
		must(w.Receive(t.Context(), l, sale))
		wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	})
}
