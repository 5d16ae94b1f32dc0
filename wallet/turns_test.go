package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A ledgerWithoutTurns lacks the shard that has the store's turn.
type ledgerWithoutTurns struct{ *ledger }

func (l ledgerWithoutTurns) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if !l.turns.IsLook(raw) {
		return client.TurnAnswer{}, errLost
	}
	return l.ledger.Advance(ctx, raw)
}

// wantPaidOnce has a wallet pay a key, and then its copy, which no spent coin gives away.
func wantPaidOnce(t *testing.T, l *ledger, first wallet.Cluster, w testWallet, copied func() testWallet) {
	coins := maps.Clone(l.unspent)
	w.Pay(t.Context(), first, stranger, 1, wages)
	maps.Copy(l.unspent, coins)
	if copied().Pay(t.Context(), l, stranger, 1, wages); heldBy(l, stranger) != 1 {
		t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
	}
}

// Bug 1000.
func TestAStoreThatIsLostWhileItsMarksFailDoesNotPayTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 9))
	wantPaidOnce(t, l, ledgerWithoutTurns{l}, w, w.snapshot(t))
}

// Bug 1764.
func TestTwoBusyCopiesDoNotBothPayAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.keepBusy(t, l)
		wantPaidOnce(t, l, l, w.snapshot(t)(), func() testWallet { return w })
	})
}

// Bug 2000.
func TestAStoreThatIsLostBeforeItsSecondMarkIsNotHidden(t *testing.T) {
	forEachTill(t, "dies", func(t *testing.T, l *upgraded, w testWallet, sell till) {
		w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 9))
		old := w.snapshot(t)()
		returning := interrupt(t, l, w, true, func() error { return sell(w, wallet.WithKey("till")) })
		wantPaidOnce(t, l.ledger, l, old, returning)
	})
}

// Bug 1764.
func TestACallWhoseOwnLookIsSlowPaysNoKeyThatIsPaidMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, old := newLedger(), mirrored(t)
		old.receiveAll(t, l, l.give(old.Address(), 6, 100))
		later := old.snapshot(t)()
		time.Sleep(time.Minute)
		var call sync.WaitGroup
		call.Go(func() { old.Pay(t.Context(), ledgerSlow{l}, stranger, 1, wages) })
		time.Sleep(21 * time.Second)
		coins := maps.Clone(l.unspent)
		later.Pay(t.Context(), l, stranger, 1, wages)
		maps.Copy(l.unspent, coins)
		if call.Wait(); heldBy(l, stranger) != 1 {
			t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
		}
	})
}

// Bug 2463. Each run of `kestrel wallet receive` opens the store afresh, and has 45 s by default.
func TestACommandSellsOverRoundTripsOfFourSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 1))
		time.Sleep(time.Minute)
		opened := w.snapshot(t)()
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		far := ledgerAllFar{ledgerFar{l, 4300 * time.Millisecond}}
		time.Sleep(5 * far.delay) // to connect and to look the coin up, which this ledger does at once
		wantErrorIs(t, errorOf(opened.Receive(ctx, far, l.give(w.Address(), 1, 7)[0])), nil)
	})
}

// A ledgerUnheard loses its answers about turns.
type ledgerUnheard struct{ *ledger }

func (l ledgerUnheard) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	l.ledger.Advance(ctx, raw)
	return client.TurnAnswer{}, errLost
}

func TestATurnWhoseAnswerIsLostMakesNobodyStale(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.keepBusy(t, l)
	for range 3 {
		wantErrorIs(t, errorOf(w.Pay(ctx, ledgerUnheard{l}, stranger, 1)), wallet.ErrPending)
	}
	if check(w.Resume(ctx, l)); heldBy(l, stranger) != 3 {
		t.Errorf("the payee of 3 has %d", heldBy(l, stranger))
	}
}

// A ledgerOfSpares gives back what each payment spends, so that no coin gives a twin away.
type ledgerOfSpares struct{ ledgerAfar }

func (l ledgerOfSpares) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	result, err := l.ledgerAfar.Submit(ctx, raw)
	var p money.Payment
	must(p.Decode(raw))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, coin := range p.Inputs {
		l.unspent[coin] = true
	}
	return result, err
}

func TestTwinsThatRacePayEachKeyAndMakeEachSaleOnce(t *testing.T) {
	for _, lag := range []time.Duration{0, 50 * time.Millisecond, 150 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const each = 8
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), each, 1))
			twins, sales := []testWallet{w, w.snapshot(t)()}, l.give(w.Address(), each, 7)
			var sold [each]atomic.Int32
			var calls sync.WaitGroup
			for i := range each {
				for n, twin := range twins {
					after := time.Duration(i)*20*time.Millisecond + time.Duration(n)*lag
					calls.Go(func() {
						time.Sleep(after)
						twin.Pay(ctx, ledgerOfSpares{ledgerAfar{l}}, stranger, 1, wallet.WithKey(fmt.Sprint(i)))
					})
					calls.Go(func() {
						if time.Sleep(after); errorOf(twin.Receive(ctx, ledgerAfar{l}, sales[i])) == nil {
							sold[i].Add(1)
						}
					})
				}
			}
			calls.Wait()
			for i := range sold {
				if sold[i].Load() != 1 {
					t.Errorf("with a lag of %v, sale %d is reported %d times", lag, i, sold[i].Load())
				}
			}
			if first, second := must(twins[0].Balance()).Err(), must(twins[1].Balance()).Err(); heldBy(l, stranger) != each || (first == nil) == (second == nil) {
				t.Errorf("with a lag of %v the payee of %d has %d, and the twins say %v and %v", lag, each, heldBy(l, stranger), first, second)
			}
		})
	}
}

// takeOver has a copy that has lost be accepted, and tell the cluster.
func (w testWallet) takeOver(t *testing.T, c wallet.Cluster) {
	t.Helper()
	wantErrorIs(t, w.Check(t.Context(), c), wallet.ErrStale)
	check(errors.Join(w.Accept(), w.store.SendOwedMarks(t.Context(), c)))
}

// The first copy has won its turn, and is paused before it hears so. It acts after the other has taken over.
func TestACopyThatIsPausedBetweenWinningAndActingRepeatsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 9))
		heir, made, sale := w.snapshot(t)(), wallet.KeyMadeAt(time.Now()), l.give(w.Address(), 1, 7)[0]
		var calls sync.WaitGroup
		calls.Go(func() { must(w.Pay(ctx, ledgerPausing{l, time.Now(), time.Minute}, stranger, 1, wages, made)) })
		time.Sleep(time.Second)
		heir.takeOver(t, l)
		wantErrorIs(t, errorOf(heir.Pay(ctx, l, stranger, 1, wages, made)), wallet.ErrMaybePaid)
		wantErrorIs(t, errorOf(heir.Receive(ctx, l, sale)), wallet.ErrDoubtful)
		if calls.Wait(); heldBy(l, stranger) != 1 {
			t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
		}
		wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey("next"))), wallet.ErrPending)
		wantErrorIs(t, must(w.Balance()).Err(), wallet.ErrStale)
	})
}

// The twin goes on paying for an hour between the acceptance and the turn that deposes it.
func TestAnAcceptedCopyDeposesABusyTwinAndDoubtsAllUntilThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, twin := newLedger(), t.Context(), mirrored(t)
		twin.receiveAll(t, l, l.give(twin.Address(), 1, 100))
		heir, spares := twin.snapshot(t)(), ledgerOfSpares{ledgerAfar{l}}
		must(twin.Pay(ctx, spares, stranger, 1))
		wantErrorIs(t, heir.Check(ctx, l), wallet.ErrStale)
		check(heir.Accept())
		time.Sleep(time.Hour)
		made := wallet.KeyMadeAt(time.Now())
		must(twin.Pay(ctx, spares, stranger, 1, wages, made))
		var busy sync.WaitGroup
		busy.Go(func() {
			for errorOf(twin.Receive(ctx, ledgerAfar{l}, l.give(twin.Address(), 1, 1)[0])) == nil {
			}
		})
		time.Sleep(time.Second + time.Millisecond)
		wantErrorIs(t, errorOf(heir.Pay(ctx, spares, stranger, 1, wages, made)), wallet.ErrMaybePaid)
		busy.Wait()
		wantErrorIs(t, must(twin.Balance()).Err(), wallet.ErrStale)
		time.Sleep(time.Minute)
		if must(heir.Pay(ctx, l, stranger, 1, wallet.WithKey("new"), wallet.KeyMadeAt(time.Now()))); heldBy(l, stranger) != 3 {
			t.Errorf("the payee of 3 has %d", heldBy(l, stranger))
		}
	})
}

func TestWhatAnAcceptedCopySavesBeforeItTakesOverIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, twin := newLedger(), t.Context(), mirrored(t)
		twin.receiveAll(t, l, l.give(twin.Address(), 1, 100))
		heir, spares := twin.snapshot(t)(), ledgerOfSpares{ledgerAfar{l}}
		must(twin.Pay(ctx, spares, stranger, 1))
		wantErrorIs(t, heir.Check(ctx, l), wallet.ErrStale)
		check(heir.Accept())
		time.Sleep(time.Minute)
		made := wallet.KeyMadeAt(time.Now())
		wantErrorIs(t, errorOf(heir.Pay(ctx, ledgerAway{l}, stranger, 1, wages, made)), wallet.ErrPending)
		must(twin.Pay(ctx, spares, stranger, 1, wages, made))
		if wantErrorIs(t, heir.Resume(ctx, l), wallet.ErrPending); heldBy(l, stranger) != 2 {
			t.Errorf("the payee of 2 has %d", heldBy(l, stranger))
		}
	})
}

// The coins come back, as after a restore of the cluster.
func TestACopyThatHasLostStaysStaleThoughItsCoinsAreFound(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 9))
	twin, coins := w.snapshot(t)(), maps.Clone(l.unspent)
	clear(l.unspent)
	wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
	maps.Copy(l.unspent, coins)
	twin.keepBusy(t, l)
	wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
}

func TestAnAcceptanceIsGoodOnce(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	heir := w.snapshot(t)()
	w.receiveAll(t, l, l.give(w.Address(), 1, 1))
	wantErrorIs(t, heir.Check(ctx, l), wallet.ErrStale)
	check(heir.Accept())
	putBack := heir.snapshot(t)
	check(heir.Check(ctx, l))
	wantErrorIs(t, putBack().Check(ctx, l), wallet.ErrStale)
	check(heir.Check(ctx, l))
}

// Whatever commit the first copy dies at, and whichever of it and an older copy then goes first, one of them sells.
func TestAStoreThatDiesAtAnyCommitOfASaleAndItsOldCopySellOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), mirrored(t)
		sale, older := l.give(w.Address(), 1, 7)[0], copyOf(t, w.store.Mirror())
		type crash struct {
			mirror string
			turns  func(uint64)
		}
		var crashes []crash
		var noting sync.Mutex
		kv.Commit = func(tx *bolt.Tx) error {
			noting.Lock()
			defer noting.Unlock()
			err := tx.Commit()
			crashes = append(crashes, crash{copyOf(t, w.store.Mirror()), l.turns.BackUp()})
			return err
		}
		must(w.Take(ctx, l, sale, wages))
		kv.Commit = (*bolt.Tx).Commit
		for i, c := range crashes {
			for _, order := range [][]string{{c.mirror, older}, {older, c.mirror}} {
				c.turns(0)
				sold := 0
				for _, mirror := range order {
					onAnotherMachine()
					if taken, err := restore(t, copyOf(t, mirror)).Take(ctx, l, sale, wages); err == nil && taken.Err() == nil {
						sold++
					}
				}
				if sold != 1 {
					t.Errorf("after commit %d it is sold %d times", i, sold)
				}
			}
		}
	})
}

func TestAnOrderThatLostItsTurnIsNeverHandedOut(t *testing.T) {
	l, ctx, w := newUpgraded(), t.Context(), mirrored(t)
	w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 100))
	twin := w.snapshot(t)()
	wantErrorIs(t, errorOf(w.PrepareRedeem(ctx, ledgerWithoutTurns{l.ledger}, 5, time.Hour, wages)), wallet.ErrMaybePaid)
	must(twin.PrepareRedeem(ctx, l, 5, time.Hour, wages))
	wantErrorIs(t, errorOf(w.PrepareRedeem(ctx, l, 5, time.Hour, wages)), wallet.ErrMaybePaid)
	w.takeOver(t, l)
	wantErrorIs(t, errorOf(w.PrepareRedeem(ctx, l, 5, time.Hour, wages)), wallet.ErrMaybePaid)
}

func TestATwinsDeviceIsAskedToSignNoSecondPayment(t *testing.T) {
	l, ctx, bank := newUpgraded(), t.Context(), mirrored(t)
	_, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	testWallet{Wallet: ann}.receiveAll(t, l.ledger, l.give(ann.Address(), 1, 100))
	twin := bank.snapshot(t)()
	wantErrorIs(t, errorOf(must(twin.store.Wallet("ann")).Pay(ctx, l, stranger, 1, wages)), wallet.ErrUnsigned)
	if _, err := ann.Pay(ctx, l, stranger, 1, wages); err == nil || errors.Is(err, wallet.ErrUnsigned) {
		t.Errorf("the other copy says %v", err)
	}
}

func TestARunningTwinDoesNotRefuseAPaidKeyAsIfItWereUnpaid(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.keepBusy(t, l)
	twin := w.snapshot(t)()
	twin.receiveAll(t, l, l.give(w.Address(), 1, 100))
	must(twin.Pay(ctx, l, stranger, 100, wages))
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 100, wages)), wallet.ErrMaybePaid)
}

func TestAServiceTakesATurnForARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		old := w.snapshot(t)
		must(w.NewRequest("tea", 7, time.Now().Add(time.Hour)))
		w.maintainFor(t, l, time.Second)
		wantErrorIs(t, old().Check(t.Context(), l), wallet.ErrStale)
	})
}

func TestAfterARestoreOfTheClusterOnlyTheLatestCopyGoesOn(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	sell := func(w testWallet) error { return errorOf(w.Receive(ctx, l, l.give(w.Address(), 1, 1)[0])) }
	beforeBackup := w.snapshot(t)
	check(sell(w))
	restoreCluster, loser := l.turns.BackUp(), w.snapshot(t)()
	check(errors.Join(loser.Check(ctx, l), sell(w)))
	wantErrorIs(t, sell(loser), wallet.ErrDoubtful) // it has saved a turn that follows the backup's
	inTheGap := w.snapshot(t)
	check(errors.Join(sell(w), sell(w)))
	restoreCluster(1)
	wantErrorIs(t, loser.Check(ctx, l), wallet.ErrStale)
	wantErrorIs(t, sell(beforeBackup()), wallet.ErrDoubtful)
	wantErrorIs(t, sell(w), nil)
	wantErrorIs(t, sell(inTheGap()), wallet.ErrDoubtful)
}

func TestOnlyACopyThatHasNotLostClaimsItsTurn(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	w.keepBusy(t, l)
	old := w.snapshot(t)()
	w.keepBusy(t, l)
	if answer := must(l.Advance(t.Context(), must(w.store.ClaimTurn()).Turn)); answer.Verdict != turn.Won {
		t.Errorf("the cluster calls the claimed turn %+v", answer)
	}
	if wantErrorIs(t, old.Check(t.Context(), l), wallet.ErrStale); must(old.store.ClaimTurn()).Turn != nil {
		t.Error("the old copy claims a turn")
	}
}

// A ledgerOfLevel2 has no turns.
type ledgerOfLevel2 struct{ *ledger }

func (ledgerOfLevel2) Advance(context.Context, []byte) (client.TurnAnswer, error) {
	return client.TurnAnswer{Verdict: turn.NotInUse}, nil
}

func TestAConvertedStoreSaysWhatToDoBelowLevel3(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	w.keepBusy(t, l)
	w = w.snapshot(t)()
	wantError(t, errorOf(w.Receive(ctx, ledgerOfLevel2{l}, l.give(w.Address(), 1, 7)[0])), "upgrade finalise")
	wantError(t, errorOf(w.Pay(ctx, ledgerOfLevel2{l}, stranger, 1, wages)), "upgrade finalise")
	wantSpendable(t, w, 20)
}
