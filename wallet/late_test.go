package wallet_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A slowLink gives up on each payment, and holds its bytes. They reach the ledger just after the next question about outcomes.
type slowLink struct {
	*ledger
	held *[]byte
}

func (s slowLink) Submit(_ context.Context, raw []byte) (client.Result, error) {
	*s.held = raw
	return client.Result{}, errLost
}

func (s slowLink) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	results, err := s.ledger.Outcomes(ctx, refs...)
	if *s.held != nil {
		must(s.ledger.Submit(ctx, *s.held))
		*s.held = nil
	}
	return results, err
}

// The order is older than the retention of outcomes, so its first copies are too old to say.
func TestRedeemThatSettlesLateKeepsItsChangeWhenOutcomesArePruned(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1_000_000)
	order := signed(must(w.PrepareRedeem(ctx, l, 100, 24*time.Hour)))
	l.elapsed, l.pruned = 3*time.Hour, true
	link := slowLink{l, new([]byte)}
	wantErrorIs(t, errorOf(w.Submit(ctx, link, order)), wallet.ErrPending)
	w.Resume(ctx, link)

	check(w.Resume(ctx, l)) // and then all else that its owner can try
	p, err := w.Submit(ctx, l, order)
	w.Check(ctx, l)
	if b, held := must(w.Balance()), heldBy(l, w.Address()); b.Spendable != held {
		t.Errorf("the cluster holds %d for the wallet, which has %+v; submitting the order again gives %q, %v", held, b, p.Result, err)
	}
}

// steppedClock is the cluster as a program sees it whose host's clock was set back after Dial.
type steppedClock struct {
	*ledger
	back time.Duration
}

func (s steppedClock) Info() client.Info {
	info := s.ledger.Info()
	info.ClockOffset -= s.back
	return info
}

func TestSettledRedeemIsNotReportedRejectedAfterTheClockIsSetBack(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1_000_000)
	order := signed(must(w.PrepareRedeem(ctx, l, 100, 24*time.Hour)))
	l.elapsed, l.after = 3*time.Hour, func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.after = nil
	w.Resume(ctx, steppedClock{l, 10 * time.Minute})
	if p := must(w.Payments())[1]; p.Result.Answer() == api.Answer_ANSWER_REJECTED {
		t.Errorf("the supply is down to %d, and the redeem is recorded as %q", l.supply(), p.Result)
	}

	check(errors.Join(w.Accept(), w.Resume(ctx, l))) // with the right time again
	p, err := w.Submit(ctx, l, order)
	if b, held := must(w.Balance()), heldBy(l, w.Address()); b.Spendable != held {
		t.Errorf("the cluster holds %d for the wallet, which has %+v; submitting the order again gives %q, %v", held, b, p.Result, err)
	}
}

// docs/wallet.md says of ErrDamaged and of ErrStale that the payment "was not made".
func TestPaymentThatSettledIsNotReportedAsNotMade(t *testing.T) {
	t.Run("damaged", func(t *testing.T) {
		l := newLedger()
		w := funded(t, l, 100)
		l.after = func() error {
			balance := rowsOf(t, must(os.ReadFile(w.path)))[string(keyOf('b'))]
			overwrite(w.path, balance, make([]byte, len(balance)))
			return nil
		}
		if _, err := w.Pay(t.Context(), l, stranger, 30); errors.Is(err, wallet.ErrDamaged) {
			t.Errorf("the payee has %d, and the error is ErrDamaged: %v", heldBy(l, stranger), err)
		}
	})
	t.Run("stale", func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), create(t)
		coins := l.give(w.Address(), 2, 100)
		must(w.Receive(ctx, l, coins[0]))
		must(w.Receive(ctx, l, coins[1]))
		request := must(create(t).NewRequest("order-1", 30, time.Now().Add(time.Hour)))
		l.before = func() error { return errLost }
		w.PayRequest(ctx, l, request)
		l.before = nil
		delete(l.unspent, coins[1].Coin) // another copy has spent it
		w.Check(ctx, l)
		_, err := w.PayRequest(ctx, l, request)
		check(errors.Join(w.Accept(), w.Resume(ctx, l)))
		if paid := heldBy(l, request.To); paid > 0 && errors.Is(err, wallet.ErrStale) {
			t.Errorf("the payee has %d, and the error was ErrStale: %v", paid, err)
		}
	})
}

// inOrder lets only one payment through. Resume finishes its payments in any order, and this chooses one.
type inOrder struct {
	*ledger
	first money.Ref
}

func (o inOrder) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	if must(new(money.Payment).Decode(raw)) != o.first {
		return client.Result{}, errLost
	}
	return o.ledger.Submit(ctx, raw)
}

func TestCancelledRefundIsStillOwedOnceItsOutcomeIsPruned(t *testing.T) {
	l, ctx, w, customer := newLedger(), t.Context(), create(t), money.GenerateKey().Owner()
	receipt := l.give(must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))).To, 1, 5000)[0]
	wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrMismatch)
	l.before = func() error { return errLost }
	refund, _ := w.PayRefund(ctx, l, receipt.Coin, customer)
	l.before, l.after = nil, l.before
	wantErrorIs(t, errorOf(w.Cancel(ctx, l, refund.ID())), wallet.ErrPending)
	l.after, l.elapsed, l.pruned = nil, 48*time.Hour, true
	w.Resume(ctx, inOrder{l, refund.Ref()})
	check(w.Resume(ctx, l))

	if listed := must(w.Refunds())[0].Payment; listed != nil {
		t.Errorf("the refund is listed as paid, by a payment that the wallet has cancelled (%s)", listed.Result)
	}
	if p, err := w.PayRefund(ctx, l, receipt.Coin, customer); heldBy(l, customer) != 5000 {
		t.Errorf("the customer has %d of 5000, and paying again gives %q, %v", heldBy(l, customer), p.Result, err)
	}
}

// The transfer expires and gives its coin back. The next payment takes that coin, and loses it to the cancellation.
func TestOwnCancellationDoesNotMakeTheWalletStale(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
	l.before = func() error { return errLost }
	p, _ := w.Pay(ctx, l, stranger, 30)
	l.elapsed = 2 * time.Minute
	link := slowLink{l, new([]byte)}
	wantErrorIs(t, errorOf(w.Cancel(ctx, link, p.ID())), wallet.ErrPending)
	l.before, l.elapsed = nil, 3*time.Minute
	w.Resume(ctx, inOrder{l, p.Ref()})
	cancellation := must(new(money.Payment).Decode(*link.held))
	w.Pay(ctx, inOrder{l, cancellation}, stranger, 30) // which is left pending
	w.Resume(ctx, inOrder{l, cancellation})
	w.Resume(ctx, l)
	if err := w.Check(ctx, l); err != nil {
		t.Error("there is no other copy, and yet: ", err)
	}
}

// The host's clock is set back while a copy of the order is still on its way.
func TestRedeemThatIsStillOnItsWayIsNotRejectedAfterTheClockIsSetBack(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1_000_000)
	order := signed(must(w.PrepareRedeem(ctx, l, 100, 24*time.Hour)))
	l.elapsed = 3 * time.Hour
	link := slowLink{l, new([]byte)}
	wantErrorIs(t, errorOf(w.Submit(ctx, link, order)), wallet.ErrPending)
	w.Resume(ctx, steppedClock{l, 10 * time.Minute})
	must(l.Submit(ctx, *link.held))
	if p := must(w.Payments())[1]; p.Result.Answer() == api.Answer_ANSWER_REJECTED {
		t.Errorf("the supply is down to %d, and the redeem is recorded as %q", l.supply(), p.Result)
	}

	check(w.Resume(ctx, l)) // with the right time again
	w.Check(ctx, l)
	p, err := w.Submit(ctx, l, order)
	if b, held := must(w.Balance()), heldBy(l, w.Address()); b.Spendable != held {
		t.Errorf("the cluster holds %d for the wallet, which has %+v; submitting the order again gives %q, %v", held, b, p.Result, err)
	}
}

// A full shard refuses every mint, and still answers questions.
func TestSettledOrderIsFoundWhileNewPaymentsAreRefused(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 1000, 24*time.Hour)))
	l.after = func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.after, l.before, l.elapsed = nil, func() error { return errors.New("shard full") }, time.Hour
	if err := w.Resume(ctx, l); err != nil {
		t.Error("the mint settled an hour ago, and yet: ", err)
	}
}

func TestSubmittingARedeemAgainRecoversItsChange(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
		w.receiveAll(t, l, l.give(w.Address(), 1, 1000))
		order := signed(must(w.PrepareRedeem(ctx, l, 100, time.Hour)))
		l.elapsed = 20 * time.Minute
		must(w.Submit(ctx, l, order))
		l.elapsed, l.pruned = 48*time.Hour, pruned

		path := filepath.Join(t.TempDir(), "new")
		w = adopt(t, path, must(wallet.RestoreKeys(path, phrase, network, issuer, wallet.Options{})))
		for range 2 {
			if p, err := w.Submit(ctx, l, order); err != nil || !p.Result.Confirmed() {
				t.Errorf("got %v, %v", p.Result, err)
			}
		}
		check(w.Accept())
		wantBalance(t, l, w, 900)
	}
}

func TestOrderIsFoundAtOnceAfterTheClockIsSetBack(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1000)
	order := signed(must(w.PrepareRedeem(ctx, l, 100, 4*time.Hour)))
	l.elapsed, l.after = 3*time.Hour, func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.after = nil
	if p, err := w.Submit(ctx, steppedClock{l, 2 * time.Hour}, order); err != nil || !p.Result.Confirmed() {
		t.Fatalf("got %v, %v", p.Result, err)
	}
	wantBalance(t, l, w, 900)
}
