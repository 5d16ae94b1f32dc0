package wallet_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Two lists go to the same two payees, and have one line in common.
func TestAProgramsSecondListToTheSamePayeesIsPaidOnlyIfItSeesTheFirstThrough(t *testing.T) {
	a, b := money.GenerateKey().Owner(), money.GenerateKey().Owner()
	first, second := []wallet.Payee{{To: a, Amount: 1}, {To: b, Amount: 7}}, []wallet.Payee{{To: a, Amount: 2}, {To: b, Amount: 7}}
	type scene struct {
		*ledger
		pay       func(wallet.Cluster, ...wallet.PayOption) error // the first list
		other     func()                                          // a payment that holds the only coin
		resume    func()
		meanwhile *sync.WaitGroup
	}
	interrupt := func(s scene) {
		s.after = away
		s.pay(s.ledger)
		s.after = nil
	}
	later := func(s scene, steps ...func()) {
		s.meanwhile.Go(func() {
			for _, step := range steps {
				time.Sleep(time.Second)
				step()
			}
		})
	}
	repeat := func(s scene) func() { return func() { check(s.pay(s.ledger)) } }
	for name, c := range map[string]struct {
		begin func(scene)
		want  error
		left  uint64
	}{
		"it is running": {func(s scene) {
			s.meanwhile.Go(func() { check(s.pay(ledgerAfar{s.ledger})) })
		}, nil, 83},
		"it is repeated": {func(s scene) { interrupt(s); later(s, repeat(s)) }, nil, 83},
		"it is repeated once the wallet has paid it": {func(s scene) { interrupt(s); later(s, s.resume, repeat(s)) }, nil, 83},
		"it is repeated, and had made no payment": {func(s scene) {
			s.before = away
			s.other()
			s.pay(s.ledger)
			s.before = nil
			s.resume()
			later(s, repeat(s))
		}, nil, 82},
		"it is abandoned":                         {func(s scene) { interrupt(s) }, wallet.ErrConflict, 92},
		"it is abandoned, and the wallet pays it": {func(s scene) { interrupt(s); later(s, s.resume) }, wallet.ErrConflict, 92},
		"it is given up": {func(s scene) {
			interrupt(s)
			later(s, func() { s.pay(s.ledger, wallet.GiveUp()) })
		}, wallet.ErrConflict, 92},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, ctx := newLedger(), t.Context()
				w := funded(t, l, 100)
				s := scene{
					ledger: l,
					pay: func(c wallet.Cluster, more ...wallet.PayOption) error {
						return errorOf(w.PayList(ctx, c, first, append(more, wages)...))
					},
					other:     func() { w.Pay(ctx, l, stranger, 1) },
					resume:    func() { check(w.Resume(ctx, l)) },
					meanwhile: new(sync.WaitGroup),
				}
				c.begin(s)
				synctest.Wait()
				wantErrorIs(t, errorOf(w.PayList(ctx, l, second, wallet.WithKey("second"))), c.want)
				s.meanwhile.Wait()
				s.resume()
				wantSpendable(t, w, c.left)
			})
		})
	}
}

func TestTwoTriesAtAListThatWaitForARepeatPayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.after = away
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 3), wages)), wallet.ErrPending)
		l.after = nil
		var tries sync.WaitGroup
		for _, key := range []string{"one", "two"} {
			tries.Go(func() { w.PayList(ctx, l, linesOf(1, 2, 4), wallet.WithKey(key)) })
			synctest.Wait()
		}
		must(w.PayList(ctx, l, linesOf(1, 2, 3), wages))
		tries.Wait()
		wantSpendable(t, w, 87)
	})
}

func TestAListWhoseRepeatsArePutOffIsNotTakenForAbandoned(t *testing.T) {
	for _, seenThrough := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, ctx := newLedger(), t.Context()
			w := funded(t, l, 100)
			l.after = away
			wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 3), wages)), wallet.ErrPending)
			l.after = nil
			second := func() error {
				return errorOf(w.PayList(ctx, l, linesOf(1, 2, 4), wallet.WithKey("second"), afterWages))
			}
			time.AfterFunc(3*time.Second, w.store.NoteListPutOff)
			wantErrorIs(t, second(), wallet.ErrMaybePaid)
			if seenThrough {
				must(w.PayList(ctx, l, linesOf(1, 2, 3), wages))
				wantErrorIs(t, second(), nil)
				wantSpendable(t, w, 87)
				return
			}
			check(w.Resume(ctx, l))
			time.Sleep(5 * time.Second)
			wantErrorIs(t, second(), wallet.ErrConflict)
			wantSpendable(t, w, 94)
		})
	}
}

func TestAListThatIsCutShortAsItWaitsStillWaitsWhenItIsRepeated(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, seenThrough := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				l, ctx := newLedger(), t.Context()
				w, second := funded(t, l, 100), wallet.WithKey("second")
				l.after = away
				wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 3), wages)), wallet.ErrPending)
				l.after = nil
				brief, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				wantErrorIs(t, errorOf(w.PayList(brief, l, linesOf(1, 2, 4), second)), wallet.ErrMaybePaid)
				if check(w.Resume(ctx, l)); seenThrough {
					must(w.PayList(ctx, l, linesOf(1, 2, 3), wages))
				}
				if restarts {
					check(w.store.Close())
					w = open(t, w.path)
				}
				if !seenThrough {
					for range 2 {
						wantError(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 4), second)), "unfinished list")
					}
					wantSpendable(t, w, 94)
					must(w.PayList(ctx, l, linesOf(1, 2, 3), wages))
				}
				must(w.PayList(ctx, l, linesOf(1, 2, 4), second, afterWages))
				wantSpendable(t, w, 87)
			})
		}
	}
}

func TestAListThatIsRepeatedWithoutTheMoneyHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.before = away
		w.Pay(ctx, l, stranger, 1) // which holds the only coin
		w.PayList(ctx, l, linesOf(39, 41), wages)
		l.before = nil
		check(w.Resume(ctx, l))
		must(w.Pay(ctx, l, stranger, 50))
		var repeats sync.WaitGroup
		defer repeats.Wait()
		repeats.Go(func() {
			for range 60 {
				wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(39, 41), wages)), wallet.ErrPending)
				time.Sleep(time.Second)
			}
		})
		brief, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		wantErrorIs(t, errorOf(w.PayList(brief, l, linesOf(5), wallet.WithKey("another"))), nil)
	})
}

func TestAListWithoutTheMoneyHoldsUpNoneWhoseCallsAreBrief(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.before = away
		w.Pay(ctx, l, stranger, 1) // which holds the only coin
		w.PayList(ctx, l, linesOf(39, 41), wages)
		l.before = nil
		check(w.Resume(ctx, l))
		must(w.Pay(ctx, l, stranger, 50))
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(39, 41), wages)), wallet.ErrPending)
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		wantErrorIs(t, errorOf(w.PayList(brief, l, linesOf(5), wallet.WithKey("another"))), nil)
	})
}

func TestAListThatIsRepeatedThroughALongOutageIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.before = away
		w.Pay(ctx, l, stranger, 1) // which holds the only coin
		first := func() error { return errorOf(w.PayList(ctx, l, linesOf(1, 2, 3), wages)) }
		wantErrorIs(t, first(), wallet.ErrPending)
		var second sync.WaitGroup
		second.Go(func() {
			for range 60 {
				if errorOf(w.PayList(ctx, l, linesOf(1, 2, 4), wallet.WithKey("second"))) == nil {
					return
				}
				time.Sleep(time.Second)
			}
		})
		for range 10 {
			time.Sleep(time.Second)
			wantErrorIs(t, first(), wallet.ErrPending)
		}
		synctest.Wait()
		l.before = nil
		check(w.Resume(ctx, l))
		time.Sleep(2 * time.Second)
		wantErrorIs(t, first(), nil)
		second.Wait()
		wantSpendable(t, w, 86)
	})
}
