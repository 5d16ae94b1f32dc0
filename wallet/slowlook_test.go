package wallet_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// The second round of answers is older than the later copy's marks.
func TestACopyThatIsPausedAsASlowLookAsksAgainPaysNoKeyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, old := newLedger(), t.Context(), mirrored(t)
		old.receiveAll(t, l, l.give(old.Address(), 6, 100))
		later := old.snapshot(t)()
		time.Sleep(time.Minute)
		var call sync.WaitGroup
		call.Go(func() {
			old.PayList(ctx, ledgerSlow{l}, linesOf(2, 3), wallet.WithKey("other"), wallet.DryRun())
		})
		time.Sleep(7 * time.Second)
		coins := maps.Clone(l.unspent)
		must(later.Receive(ctx, l, l.give(old.Address(), 1, 1)[0]))
		must(later.Pay(ctx, l, stranger, 1, wages))
		maps.Copy(l.unspent, coins) // so that no coin gives the old copy away
		time.Sleep(time.Second)
		old.Pay(ctx, l, stranger, 1, wages)
		call.Wait()
		if old.Pay(ctx, l, stranger, 1, wages); heldBy(l, stranger) != 1 {
			t.Errorf("the payee of 1 has %d", heldBy(l, stranger))
		}
	})
}

// A ledgerSlow's answers all lie for six seconds before they are read.
type ledgerSlow struct{ *ledger }

func (l ledgerSlow) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer time.Sleep(6 * time.Second)
	return l.ledger.Outcomes(ctx, refs...)
}

func (l ledgerSlow) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if err := ctx.Err(); err != nil {
		return client.TurnAnswer{}, err
	}
	defer time.Sleep(6 * time.Second)
	return l.ledger.Advance(ctx, raw)
}

// payUnseen pays the wages from a later copy, in such a way that only its marks give an older one away.
func payUnseen(t *testing.T, l *ledger, later testWallet) {
	coins := maps.Clone(l.unspent)
	must(later.Receive(t.Context(), l, l.give(later.Address(), 1, 1)[0]))
	must(later.Pay(t.Context(), l, stranger, 1, wages))
	maps.Copy(l.unspent, coins)
}

// A ledgerLate reads its answers after each of some delays in turn, and from then on at once.
type ledgerLate struct {
	*ledger
	readAt []time.Time
}

func late(l *ledger, delays ...time.Duration) ledgerLate {
	c, at := ledgerLate{ledger: l}, time.Now()
	for _, delay := range delays {
		at = at.Add(delay)
		c.readAt = append(c.readAt, at)
	}
	return c
}

func (l ledgerLate) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for _, at := range l.readAt {
		if wait := time.Until(at); wait > 0 {
			defer time.Sleep(wait)
			break
		}
	}
	return l.ledger.Outcomes(ctx, refs...)
}

func (l ledgerLate) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if err := ctx.Err(); err != nil {
		return client.TurnAnswer{}, err
	}
	for _, at := range l.readAt {
		if wait := time.Until(at); wait > 0 {
			defer time.Sleep(wait)
			break
		}
	}
	return l.ledger.Advance(ctx, raw)
}

// A look asks again after 6 s, and ends after 19 s. A later copy pays after 7 s.
// The repeat at the old copy gives up its wait for that look, or sees it end, or comes after it.
func TestNoCallGoesByOldAnswersToQuestionsFromBeforeItCame(t *testing.T) {
	for _, isFirstLook := range []bool{false, true} {
		for _, comes := range []time.Duration{8 * time.Second, 12 * time.Second, 16 * time.Second, 19500 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				l, ctx, old := newLedger(), t.Context(), mirrored(t)
				old.receiveAll(t, l, l.give(old.Address(), 6, 100))
				later := old.snapshot(t)()
				if isFirstLook {
					old = old.snapshot(t)()
				}
				time.Sleep(time.Minute)
				var call sync.WaitGroup
				call.Go(func() {
					old.PayList(ctx, late(l, 6*time.Second, 13*time.Second), linesOf(2, 3), wallet.WithKey("other"), wallet.DryRun())
				})
				time.Sleep(7 * time.Second)
				payUnseen(t, l, later)
				time.Sleep(comes - 7*time.Second)
				_, err := old.Pay(ctx, l, stranger, 1, wages)
				call.Wait()
				if old.Resume(ctx, l); err == nil || heldBy(l, stranger) != 1 {
					t.Errorf("first look %v, after %v: the call gave %v, and the payee of 1 has %d", isFirstLook, comes, err, heldBy(l, stranger))
				}
			})
		}
	}
}

// The later copy leaves two marks, and so does a store that has idled.
func TestAMarkThatFollowsASlowLookHidesNoOtherCopys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, old := newLedger(), t.Context(), mirrored(t)
		old.receiveAll(t, l, l.give(old.Address(), 6, 100))
		later := old.snapshot(t)()
		must(old.store.Grant(wallet.Caller{Name: "till", Role: "pay", CallsPerSecond: 1}))
		check(old.store.Revoke("till"))
		time.Sleep(time.Minute)
		var call sync.WaitGroup
		call.Go(func() { old.PayList(ctx, ledgerSlow{l}, linesOf(2, 3), wallet.WithKey("other"), wallet.DryRun()) })
		time.Sleep(7 * time.Second)
		sale := l.give(old.Address(), 1, 7)[0]
		must(later.Receive(ctx, l, sale))
		call.Wait()
		check(old.store.SendOwedMarks(ctx, l))
		wantErrorIs(t, errorOf(old.Receive(ctx, l, sale)), wallet.ErrDoubtful)
	})
}

// A ledgerFar takes as long over every question.
type ledgerFar struct {
	*ledger
	delay time.Duration
}

func (l ledgerFar) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	select {
	case <-time.After(l.delay):
		return l.ledger.Outcomes(ctx, refs...)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l ledgerFar) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	if !sleep.For(ctx, l.delay) {
		return client.TurnAnswer{}, ctx.Err()
	}
	return l.ledger.Advance(ctx, raw)
}

// A ledgerAllFar takes as long over every payment too.
type ledgerAllFar struct{ ledgerFar }

func (l ledgerAllFar) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	return ledgerReturning{l.ledger, time.Now().Add(l.delay)}.Submit(ctx, raw)
}

// A call of the service has 30 s.
func TestASaleCrossesASlowLink(t *testing.T) {
	for _, c := range []struct {
		roundTrip, timeout time.Duration
		calls              int
	}{
		{2100 * time.Millisecond, 30 * time.Second, 1},
		{3100 * time.Millisecond, 30 * time.Second, 1},
		{4300 * time.Millisecond, 30 * time.Second, 2},
		{4300 * time.Millisecond, time.Minute, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, w := newLedger(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 1, 1))
			time.Sleep(time.Minute)
			old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
			var err error
			for range c.calls {
				ctx, cancel := context.WithTimeout(t.Context(), c.timeout)
				_, err = w.Take(ctx, ledgerAllFar{ledgerFar{l, c.roundTrip}}, sale, wages)
				if cancel(); err == nil {
					break
				}
			}
			if err != nil {
				t.Errorf("with round trips of %v: %v", c.roundTrip, err)
			}
			wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
		})
	}
}

func TestAnOwedMarkCrossesASlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{2100 * time.Millisecond, 4300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx, w := newLedger(), t.Context(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 1, 9))
			time.Sleep(time.Hour)
			old, far := w.snapshot(t), ledgerAllFar{ledgerFar{l, roundTrip}}
			must(w.Pay(ctx, far, stranger, 1, wages))
			wantErrorIs(t, w.store.SendOwedMarks(ctx, far), nil)
			copied := old()
			check(copied.store.LookForLaterCopy(ctx, l))
			wantErrorIs(t, must(copied.Balance()).Err(), wallet.ErrStale)
		})
	}
}
