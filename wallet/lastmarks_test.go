package wallet_test

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// released returns a store that has a mirror and has had no turn, which is just as 1952eb96 makes it.
func released(t *testing.T) testWallet {
	return createWith(t, phrase, wallet.Options{Mirror: filepath.Join(t.TempDir(), "mirror")})
}

// A copy that an earlier release has left must find a later release's marks.
func TestMarksKeepTheirBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), createWith(t, knownPhrase, wallet.Options{Mirror: filepath.Join(t.TempDir(), "mirror")})
		sent := func() (ids []string) {
			l.mu.Lock()
			defer l.mu.Unlock()
			for ref := range l.outcomes {
				ids = append(ids, ref.ID(network).String())
			}
			return slices.Sorted(slices.Values(ids))
		}
		first := []string{"5dd99cc0b93ed32c0d4d44f109fe429c51d58a860f5d26473e6f3489ec520452", "776e5512fa6d4a5e409fd8b3195e107235ffe6322e9a6709490186b3f3ea83e7"}
		second := []string{"28ea653ed72cbdadc5c6e26c32e4bc2220d208eb09939ea9aeb0ff42f59d9faf", "6bd03ce7423dadcae3f2bdd2a7e01d24c472525ccfe6c926e2b59ccc31aee6e0"}
		receipt := l.give(w.Address(), 1, 7)[0]
		var sale sync.WaitGroup
		sale.Go(func() { must(w.Receive(t.Context(), ledgerAfar{l}, receipt)) })
		time.Sleep(300 * time.Millisecond) // between the two
		if ids := sent(); !slices.Equal(ids, first) {
			t.Errorf("the first mark is %s", ids)
		}
		if sale.Wait(); !slices.Equal(sent(), slices.Sorted(slices.Values(slices.Concat(first, second)))) {
			t.Errorf("the first two marks are %s", sent())
		}
	})
}

// wantOutrun has a later copy of a store leave marks, as that release did after a sale. The older one must doubt that sale, however long it has lain.
func wantOutrun(t *testing.T, l *ledger, w testWallet, lies time.Duration) {
	t.Helper()
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	check(w.store.LeaveMarks(t.Context(), l))
	l.elapsed = lies
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	if l.taken.Load() > 0 {
		t.Error("the old copy has taken a turn")
	}
}

func TestAReleasedStoreThatIsAlreadyOldIsNotConverted(t *testing.T) {
	wantOutrun(t, newLedger(), released(t), 9*time.Hour)
}

func TestACopyFromBeforeTheUpgradeLooksBackToItsLastLine(t *testing.T) {
	l, w := newLedger(), released(t)
	w.store.SendNoMarks()
	w.receiveAll(t, l, l.give(w.Address(), 1, 7))
	check(w.store.ForgetMarks())
	wantOutrun(t, l, w.snapshot(t)(), 30*time.Hour)
}

// The copy that 1952eb96 runs looks without one of two coordinators.
func TestAConversionMakesEveryOtherCopyStaleUnderEitherRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), released(t)
		copies, sale := []testWallet{w.snapshot(t)(), w.snapshot(t)(), w.snapshot(t)()}, l.give(w.Address(), 1, 7)[0]
		must(w.Receive(ctx, l, sale))
		for i, away := range [][]int{{0, 1, 2}, {2, 3, 4}} {
			check(copies[i].store.LookAsOf1952eb96(ctx, ledgerInPart{l, away}))
			wantErrorIs(t, must(copies[i].Balance()).Err(), wallet.ErrStale)
		}
		l.loseMarks()
		wantErrorIs(t, errorOf(copies[2].Receive(ctx, l, sale)), wallet.ErrDoubtful)
		sent := len(l.outcomes)
		if w.keepBusy(t, l); len(l.outcomes) > sent {
			t.Error("the converted store still sends marks")
		}
	})
}

func TestAStoreIsNotConvertedWhileItsClockIsFarOff(t *testing.T) {
	for _, behind := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), released(t)
			time.Sleep(3 * time.Hour)
			sale := l.give(w.Address(), 1, 7)[0]
			wantUnmarked(t, errorOf(w.Receive(ctx, steppedClock{l, behind}, sale)))
			wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), nil)
		})
	}
}

func TestARevocationOfAReleasedStoreReachesItsOldCopy(t *testing.T) {
	for _, converts := range []bool{false, true} {
		l, ctx, w := newLedger(), t.Context(), released(t)
		token := must(w.store.Grant(wallet.Caller{Name: "thief", Role: wallet.RolePay, CallsPerSecond: 1}))
		old := w.snapshot(t)()
		if check(w.store.Revoke("thief")); converts {
			check(w.store.SendOwedMarks(ctx, l))
			l.loseMarks()
		} else {
			check(w.store.LeaveMarks(ctx, l))
		}
		check(old.store.LookForLaterCopy(ctx, l))
		if _, known := old.store.CallerOf(token); known {
			t.Errorf("converted %v: the token is still good", converts)
		}
	}
}

func TestBelowLevel3MarksStandInForTurns(t *testing.T) {
	l, w := newLedger(), released(t)
	ctx, c := t.Context(), ledgerOfLevel2{l}
	sell := func(w testWallet, c wallet.Cluster) error {
		return errorOf(w.Receive(ctx, c, l.give(w.Address(), 1, 7)[0]))
	}
	check(sell(w, c))
	heir, unconverted := w.snapshot(t)(), w.snapshot(t)()
	check(heir.Check(ctx, c))
	must(w.Pay(ctx, c, stranger, 1, wages))
	wantErrorIs(t, sell(heir, c), wallet.ErrDoubtful)
	wantErrorIs(t, sell(unconverted, l), wallet.ErrDoubtful)
	heir.takeOver(t, c)
	wantErrorIs(t, sell(w, c), wallet.ErrDoubtful)
	l.elapsed = time.Hour
	check(sell(heir, c))
	if check(sell(heir, l)); l.taken.Load() != 1 {
		t.Errorf("%d turns were taken", l.taken.Load())
	}
}

// A heldUp is a cluster of level 2 that keeps every payment waiting until some time.
type heldUp struct{ ledgerReturning }

func (l heldUp) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	return ledgerOfLevel2{l.ledger}.Advance(ctx, raw)
}

func TestBelowLevel3AMarkThatIsHeldUpHidesNoOtherCopys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), released(t)
		twin, sale := w.snapshot(t)(), l.give(w.Address(), 1, 7)[0]
		var call sync.WaitGroup
		defer call.Wait()
		call.Go(func() {
			wantErrorIs(t, errorOf(w.Receive(ctx, heldUp{ledgerReturning{l, time.Now().Add(4 * time.Second)}}, sale)), wallet.ErrDoubtful)
		})
		time.Sleep(2 * time.Second)
		must(twin.Receive(ctx, ledgerOfLevel2{l}, sale))
	})
}

func TestAStoreIsConvertedWhileEitherOfTwoCoordinatorsIsAway(t *testing.T) {
	for _, away := range [][]int{{0, 1, 2}, {2, 3, 4}} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), released(t)
			old := w.snapshot(t)()
			wantErrorIs(t, errorOf(w.Receive(ctx, ledgerInPart{l, away}, l.give(w.Address(), 1, 7)[0])), nil)
			check(old.store.LookAsOf1952eb96(ctx, l))
			wantErrorIs(t, must(old.Balance()).Err(), wallet.ErrStale)
		})
	}
}

// unready is a cluster that can tell no outcome for a while, from the time that it has answered so many questions.
type unready struct {
	*ledger
	answers atomic.Int64
	until   time.Time
}

func (u *unready) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if u.answers.Add(-1) < 0 && time.Now().Before(u.until) {
		return slices.Repeat([]client.Result{{Reason: api.Reason_REASON_UNAVAILABLE}}, len(refs)), nil
	}
	return u.ledger.Outcomes(ctx, refs...)
}

// A payment waits for any later turn for as long as its caller lets it.
func TestAPaymentWaitsOutAnOutageAtAnyStepOfItsFirstTurn(t *testing.T) {
	for answers := range int64(9) { // after which the turn is won
		synctest.Test(t, func(t *testing.T) {
			l, w := newLedger(), released(t)
			order := signed(must(w.PrepareMint(t.Context(), l, w.Address(), 1000, 0)))
			u := &unready{ledger: l, until: time.Now().Add(40 * time.Second)}
			u.answers.Store(1 + answers) // the first is about the order
			if p, err := w.Submit(t.Context(), u, order); err != nil || !p.Result.Confirmed() {
				t.Errorf("after %d answers: %v, %v", answers, p.Result, err)
			}
		})
	}
}
