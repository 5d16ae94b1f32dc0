package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// Capture takes an amount of the money that is reserved for this wallet, and gives the payer the rest. An amount of 0 releases all of it.
// Hand the payer the [Payment.Receipt], if there is one, or tell it the amount.
// A repeat returns the first payment, and one with another amount gives [ErrConflict].
// A wallet that has forgotten the first finds it while its coin is unspent, and otherwise gives [ErrMaybePaid].
func (w *Wallet) Capture(ctx context.Context, c Cluster, t Token, amount uint64) (Payment, error) {
	if err := w.checkToken(c, t, t.merchant); err != nil {
		return Payment{}, err
	}
	if amount > t.Amount() {
		return Payment{}, invalid(fmt.Errorf("only %d is reserved", t.Amount()))
	}
	p, err := w.spendReserved(ctx, c, t, func(info client.Info, gone bool) (money.Payment, error) {
		latest := info.Expiry()
		if w.hasDevice() { // which is promised that long to sign
			latest += captureStep(info) - 1
		}
		p := t.capture(info.Network, amount, t.captureExpiry(info, latest))
		if clusterTime(info).Unix() > p.Expiry {
			return p, fmt.Errorf("the reservation ended at %s, so only its payer can take the money", t.Until().Format(time.RFC3339))
		} else if gone { // it may be yet to come, and the cluster would reject this very capture for good
			return p, errNotReserved
		}
		return p, nil
	})
	if errors.Is(err, errSpentInLostHistory) {
		return w.findCapture(ctx, c, t, amount)
	}
	return p, err
}

var errSpentInLostHistory = mark(fmt.Errorf("the reserved money is gone, and %w, in history that the wallet has lost: look in your own records, or ask the other party", ErrMaybePaid), errLostHistory)

// A spendDraft returns a new payment of a reservation, and any reason not to send it. gone says that the reserved coin does not exist.
type spendDraft func(_ client.Info, gone bool) (money.Payment, error)

// spendReserved sends a payment that spends a reservation, unless an earlier one by the same clause may have settled, or there is a reason not to.
func (w *Wallet) spendReserved(ctx context.Context, c Cluster, t Token, draft spendDraft) (Payment, error) {
	p, _ := draft(c.Info(), false)
	if err := w.lookBeforePaying(ctx, c, func(a account) bool { first, _, _ := a.earlierSpend(p); return !first.confirmed() }); err != nil {
		return Payment{}, maybePaid(err)
	}
	var first saved
	var repeated, doubted bool
	var taken takenToken
	err := w.view(func(a account) (err error) {
		first, repeated, err = a.earlierSpend(p)
		doubted = a.mayLackAnything()
		load(a.tx, a.key(tokenTable, coinName(t.receipt.Coin)), &taken)
		return err
	})
	if err != nil {
		return Payment{}, maybePaid(err)
	} else if repeated {
		sent, err := w.resume(ctx, c, first.Ref)
		// An old copy may hold a try that failed, and lack the next.
		if sent.Repeated = sent.Inputs != nil; !doubted || sent.Result.Answer() != api.Answer_ANSWER_REJECTED {
			return sent, maybePaid(onlyPending(err))
		}
	}
	var absent []money.Coin
	var unclear error
	// A merchant that has taken the token has seen its coin, and so can save a capture even in an outage. But a refusal says that none was made.
	p, refusal := draft(c.Info(), false)
	if reclaims := p.Consents[0].Clause != 0; reclaims || doubted || refusal != nil || taken.Token != t.String() {
		if _, absent, unclear = lookUp(ctx, c, t.receipt.Coin); len(absent) > 0 { // a later copy of this wallet may have spent it
			unclear = w.store.look(ctx, c)
		}
		p, refusal = draft(c.Info(), len(absent) > 0)
	}
	sent, err := w.send(ctx, c, func(a account) (_ saved, err error) {
		if first, repeated, err = a.earlierSpend(p); err != nil || repeated {
			return first, err
		}
		if err := cmp.Or(a.mayPay(), unclear); err != nil {
			return saved{}, maybePaid(err)
		}
		if len(absent) > 0 && a.history(c.Info()).mayLackDated(t.receipt.Ref.Expiry) {
			return saved{}, errSpentInLostHistory
		}
		if err := cmp.Or(refusal, a.checkRoom(valueOf(outputsTo(p, w.Address())))); err != nil {
			return saved{}, err
		}
		return a.noteSpend(p, first), nil
	})
	sent.Repeated = repeated && sent.Inputs != nil
	return sent, w.dateIfDoubted(c, onlyPending(err))
}

func (a account) spendKey(p money.Payment) []byte {
	return a.key(spentTokenTable, coinName(p.Inputs[0]), []byte{p.Consents[0].Clause})
}

// earlierSpend is [account.paidFor] for a payment that spends a reservation.
func (a account) earlierSpend(p money.Payment) (_ saved, repeated bool, _ error) {
	var ref money.Ref
	load(a.tx, a.spendKey(p), &ref)
	earlier, found := a.payment(ref)
	if !found || !earlier.mayHavePaid() {
		return earlier, false, nil
	}
	first := earlier.decode()
	if first.Inputs[0] != p.Inputs[0] {
		return saved{}, false, fmt.Errorf("%w: the reservation has been spent already, with a token that says otherwise", ErrConflict)
	}
	if !slices.EqualFunc(first.Outputs, p.Outputs, func(a, b money.Output) bool { return a.Owner == b.Owner && a.Value == b.Value }) {
		_, taken, _ := first.SpendsReservation()
		return saved{}, false, fmt.Errorf("%w: the reservation has a capture of %d already", ErrConflict, min(taken, first.Outputs[len(first.Outputs)-1].Value))
	}
	return earlier, true, nil
}

// isCapturing reports whether the account has a capture or a release of a reservation that is confirmed, or may yet be.
func (a account) isCapturing(t Token) bool {
	_, releasing, capturing := a.earlierSpend(t.capture(a.network, 0, t.merchant.MaxExpiry))
	return releasing || capturing != nil
}

// noteSpend returns the record of a payment that spends a reservation, for the caller to save, and writes the row that names it.
func (a account) noteSpend(p money.Payment, rejected saved) saved {
	s := newSaved(p)
	s.For, s.Try = a.spendKey(p), rejected.Try+1
	save(a.tx, s.For, s.Ref)
	return s
}

// captures returns every payment by which the merchant can have taken an amount so far, the latest first.
func (t Token) captures(info client.Info, amount uint64) (all []money.Payment) {
	first, last := t.receipt.Ref.Expiry-windowSeconds(info), t.captureExpiry(info, clusterTime(info).Unix()+windowSeconds(info))
	for expiry := last; expiry >= first && len(all) < 2*maxCaptureSteps; expiry -= captureStep(info) {
		all = append(all, t.capture(info.Network, amount, expiry))
	}
	return all
}

// restOf returns what a capture gives back to the payer, and takingsOf what it gives the merchant. If it has one output, both return that.
func restOf(capture money.Payment) money.Coin { return capture.Coin(capture.ID(), 0) }
func takingsOf(capture money.Payment) money.Coin {
	return capture.Coin(capture.ID(), len(capture.Outputs)-1)
}

// findCapture records a capture that the wallet has forgotten, which brings its coin back.
func (w *Wallet) findCapture(ctx context.Context, c Cluster, t Token, amount uint64) (Payment, error) {
	p, found, err := w.searchCaptures(c, t, amount, hasUnspent(ctx, c, takingsOf))
	if !found {
		return Payment{}, cmp.Or(maybePaid(err), errSpentInLostHistory)
	}
	sent, err := w.send(ctx, c, func(a account) (saved, error) {
		earlier, repeated, err := a.earlierSpend(p)
		if err := cmp.Or(err, a.checkRoom(amount)); err != nil || repeated {
			return earlier, err
		}
		s, settled := a.noteSpend(p, earlier), Payment{Payment: p, Result: client.Result{Reason: api.Reason_REASON_SETTLED}}
		s.Time = settledAt(p, s.Time, c.Info())
		a.setPayment(s)
		s.Reason = a.conclude(s, settled, effect{gained: slices.DeleteFunc(outputsTo(p, w.Address()), func(c money.Coin) bool { return c != takingsOf(p) })}, w.Address())
		return s, nil
	})
	sent.Repeated = sent.Inputs != nil
	return sent, maybePaid(onlyPending(err))
}

// ErrCaptured means that the merchant has spent a reservation, and that the wallet needs to be told how.
var ErrCaptured = errors.New("the reserved money is gone, or its payment was never confirmed: if the merchant has captured some, say how much, or receive its receipt for the rest")

// Reclaimed is what has come back from a reservation.
type Reclaimed struct {
	Amount   uint64
	Repeated bool // the wallet had it already
	// Payment is the wallet's own, unless the merchant has given the money back.
	Payment Payment
}

// Reclaim brings back what is left of a reservation that this wallet has made, and is safe to repeat. If the merchant has captured
// an amount, or released it all, Reclaim finds the rest without a receipt. Otherwise it takes all of it, once the deadline has passed.
func (w *Wallet) Reclaim(ctx context.Context, c Cluster, t Token, captured uint64) (Reclaimed, error) {
	if err := w.checkToken(c, t, t.payer); err != nil {
		return Reclaimed{}, err
	}
	if captured > t.Amount() {
		return Reclaimed{}, invalid(fmt.Errorf("only %d was reserved", t.Amount()))
	}
	p, err := w.spendReserved(ctx, c, t, func(info client.Info, gone bool) (money.Payment, error) {
		back := t.spending(1, w.draft(info))
		back.Expiry, back.Outputs = max(back.Expiry, t.payer.MinExpiry), []money.Output{{KeyVersion: info.KeyVersion, Owner: w.Address(), Value: t.Amount()}}
		if info.Steer(&back); gone {
			return back, ErrCaptured
		} else if clusterTime(info).Before(t.Until()) {
			return back, fmt.Errorf("the money is still reserved, until %s", t.Until().Format(time.RFC3339))
		}
		return back, nil
	})
	// One that is too old to say has left no coin, which only this wallet could have spent. So it too has lost a race.
	lostRace := p.Result.Reason == api.Reason_REASON_INPUT_ABSENT || forgotten(p.Result)
	switch doubted := errors.Is(err, errSpentInLostHistory); {
	case p.Result.Confirmed():
		return Reclaimed{t.Amount(), p.Repeated, p}, err
	case errors.Is(err, ErrCaptured), doubted, lostRace:
		rest, err := w.findRest(ctx, c, t, captured)
		if doubted && errors.Is(err, ErrCaptured) {
			err = errors.Join(err, errSpentInLostHistory)
		}
		return rest, err
	case err == nil:
		return Reclaimed{Payment: p}, passing(fmt.Errorf("taking the money back was %s: try again", p.Result))
	default:
		return Reclaimed{Payment: p}, err
	}
}

// findRest looks for what a capture has given back, at every expiry that it can have had.
func (w *Wallet) findRest(ctx context.Context, c Cluster, t Token, captured uint64) (Reclaimed, error) {
	captures, rest := t.captures(c.Info(), captured), Reclaimed{Amount: t.Amount() - captured}
	if rest.Amount == 0 {
		return rest, w.checkAllCaptured(ctx, c, t)
	}
	known, err := read(w, func(a account) bool {
		return slices.ContainsFunc(captures, func(p money.Payment) bool {
			seen := a.checkUnseen(Receipt{p.Ref(), restOf(p)}, w.Address())
			return seen != nil && !errors.Is(seen, ErrMismatch) // which marks the rest of a capture that a restore has lost
		})
	})
	if rest.Repeated = known; known || err != nil {
		return rest, err
	}
	p, found, err := w.searchCaptures(c, t, captured, hasUnspent(ctx, c, restOf))
	if found {
		_, err = w.Take(ctx, c, Receipt{p.Ref(), restOf(p)}, func(o *payOptions) { o.noSale = true })
	}
	switch rest.Repeated = errors.Is(err, ErrReceived); {
	case err != nil && !rest.Repeated:
		return Reclaimed{}, err
	case found:
		return rest, nil
	case captured == 0:
		return Reclaimed{}, ErrCaptured
	}
	return Reclaimed{}, fmt.Errorf("nothing is left from a capture of %d: %w", captured, ErrCaptured)
}
