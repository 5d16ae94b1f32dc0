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

// A reserved coin is in neither wallet's balance. It leaves the payer's as any payment
// does, and what a capture, a release or a reclaim gives to either comes in as new money.

// maxCaptureSteps bounds a payer's search for its change. With the default admission window it allows for 43 days.
const maxCaptureSteps = 50_000

// Reserve sets an amount aside for a merchant, who may capture any part of it up to a deadline. It is [Wallet.Pay] in all else, but hand the
// merchant the [Payment.Token]. A repeat under the same key gets the first reservation, with the first deadline.
func (w *Wallet) Reserve(ctx context.Context, c Cluster, merchant money.Owner, amount uint64, until time.Time, options ...PayOption) (Payment, error) {
	t := terms{Kind: money.Transfer, To: merchant, Amount: amount, Reference: gatherOptions(options).reference, Reserves: true}
	if err := checkOptional("a reference", t.Reference); err != nil {
		return Payment{}, err
	}
	return w.payOnce(ctx, c, t, until.Add(c.Info().ClockLead).Unix(), nil, options)
}

// planReservation is [Wallet.planTransfer] for a reservation, whose condition is saved with it.
func (w *Wallet) planReservation(a account, info client.Info, payees []Payee, amount uint64, deadline int64) (saved, error) {
	if info.Format == money.Format1 {
		return saved{}, errOldFormat
	}
	if left, longest := deadline-clusterTime(info).Unix(), maxCaptureSteps*captureStep(info); left <= 0 || left > longest {
		return saved{}, invalid(fmt.Errorf("the deadline must be in the future, by at most %d hours", longest/3600))
	}
	condition, err := money.ClausesCondition(money.NewSecret(),
		money.Clause{Owner: payees[0].To, MaxExpiry: deadline}, money.Clause{Owner: w.Address(), MinExpiry: deadline + windowSeconds(info)})
	if err := cmp.Or(err, checkNotSuccessor(payees, info)); err != nil {
		return saved{}, err
	}
	s, err := w.planTransfer(a, info, []Payee{{condition.Owner(), amount, payees[0].Reference}}, amount, deadline)
	s.Reserves = condition
	return s, err
}

// takenToken is the row of a reservation that the account has taken as its merchant.
type takenToken struct {
	Token    string `json:"token"`
	Key      string `json:"key,omitempty"`
	Doubtful bool   `json:"doubtful,omitempty"`
}

// TakeToken is what a merchant calls before it hands anything over. It checks that the money is reserved for this wallet, at least up to
// some time. It succeeds at most once for each reservation, and then gives [ErrReceived], unless [WithKey] shows the call to be a repeat.
// A wallet that may have taken the token in history that it has lost gives [ErrDoubtful].
func (w *Wallet) TakeToken(ctx context.Context, c Cluster, t Token, neededUntil time.Time, options ...PayOption) (repeated bool, _ error) {
	if neededUntil.IsZero() {
		return false, invalid(errors.New("say by when you will have captured, or the payer could choose a deadline that passes while you serve it"))
	}
	coin, info := t.receipt.Coin, c.Info()
	key, err := keyFor(terms{Amount: coin.Value, Taken: fmt.Sprintf("%s:%d", coin.Payment, coin.Index), Reserves: true}, options)
	if err := cmp.Or(err, w.checkToken(c, t, t.merchant)); err != nil {
		return false, err
	}
	unspent, _, err := lookUp(ctx, c, coin)
	if err != nil {
		return false, err
	}
	var row takenToken
	err = w.update(func(a account) error {
		_, _, err := a.keyUse(key)
		switch repeated = load(a.tx, a.key(tokenTable, coinName(coin)), &row); {
		case err != nil, repeated && key.Name != "" && row.Key == key.Name:
			return err
		case repeated:
			return mark(errors.New("this token has been taken already"), ErrReceived)
		case !clusterTime(info).Before(t.Until()) || t.Until().Before(neededUntil.Add(info.ClockLead).Truncate(time.Second)):
			return fmt.Errorf("the reservation ends too soon, at %s", t.Until().Format(time.RFC3339))
		case len(unspent) == 0:
			return errors.New("no such money is reserved: it has been captured or released, or its payment is not confirmed")
		}
		row = takenToken{t.String(), key.Name, a.history(info).mayLackDated(t.receipt.Ref.Expiry)}
		save(a.tx, a.key(tokenTable, coinName(coin)), row)
		a.useKey(key, money.Ref{}, nil)
		return nil
	})
	if err == nil && row.Doubtful {
		err = mark(errors.New("the money is reserved, but the wallet has lost some of its history, and may have taken this token before: look in your own records"), ErrDoubtful)
	}
	return repeated && err == nil, err
}

// checkToken requires one of a token's clauses to be this wallet's.
func (w *Wallet) checkToken(c Cluster, t Token, own money.Clause) error {
	if err := cmp.Or(w.checkNetwork(c), t.check(c.Info())); err != nil {
		return err
	}
	if own.Owner != w.Address() {
		return fmt.Errorf("the reservation is of %s for the merchant %s, and this wallet is %s", t.payer.Owner, t.merchant.Owner, w.Address())
	}
	return nil
}

// Capture takes an amount of the money that is reserved for this wallet, and gives the payer the rest. An amount of 0 releases all of it.
// Hand the payer the [Payment.Receipt], if there is one, or tell it the amount.
// A repeat returns the first payment, and one with another amount gives [ErrConflict].
func (w *Wallet) Capture(ctx context.Context, c Cluster, t Token, amount uint64) (Payment, error) {
	if err := w.checkToken(c, t, t.merchant); err != nil {
		return Payment{}, err
	}
	if amount > t.Amount() {
		return Payment{}, invalid(fmt.Errorf("only %d is reserved", t.Amount()))
	}
	info := c.Info()
	p := t.capture(info.Network, amount, t.captureExpiry(info, info.Expiry()))
	var late error
	if clusterTime(info).Unix() > p.Expiry {
		late = fmt.Errorf("the reservation ended at %s, so only its payer can take the money", t.Until().Format(time.RFC3339))
	}
	return w.spendReserved(ctx, c, p, late)
}

// spendReserved sends a payment that spends a reservation, unless an earlier one by the same clause may have settled, or there is a reason not to.
func (w *Wallet) spendReserved(ctx context.Context, c Cluster, p money.Payment, refusal error) (Payment, error) {
	var repeated bool
	sent, err := w.send(ctx, c, func(a account) (saved, error) {
		var ref money.Ref
		row, gain := a.key(spentTokenTable, coinName(p.Inputs[0]), []byte{p.Consents[0].Clause}), valueOf(outputsTo(p, w.Address()))
		load(a.tx, row, &ref)
		earlier, found := a.payment(ref)
		if repeated = found && earlier.mayHavePaid(); repeated {
			if first := valueOf(outputsTo(earlier.decode().Payment, w.Address())); first != gain {
				return saved{}, fmt.Errorf("%w: the reservation has a capture of %d already", ErrConflict, first)
			}
			return earlier, nil
		}
		if err := cmp.Or(maybePaid(a.mayPay()), refusal, a.checkRoom(gain)); err != nil {
			return saved{}, err
		}
		s := newSaved(p)
		s.For, s.Try = row, earlier.Try+1
		save(a.tx, row, s.Ref)
		return s, nil
	})
	sent.Repeated = repeated && sent.Inputs != nil
	return sent, onlyPending(err)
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
	unspent, _, refusal := lookUp(ctx, c, t.receipt.Coin)
	info := c.Info()
	if refusal == nil && len(unspent) == 0 {
		refusal = ErrCaptured
	} else if refusal == nil && clusterTime(info).Before(t.Until()) {
		refusal = fmt.Errorf("the money is still reserved, until %s", t.Until().Format(time.RFC3339))
	}
	back := t.spending(1, w.draft(info))
	back.Expiry, back.Outputs = max(back.Expiry, t.payer.MinExpiry), []money.Output{{KeyVersion: info.KeyVersion, Owner: w.Address(), Value: t.Amount()}}
	info.Steer(&back)
	switch p, err := w.spendReserved(ctx, c, back, refusal); {
	case p.Result.Confirmed():
		return Reclaimed{t.Amount(), p.Repeated, p}, err
	case errors.Is(err, ErrCaptured), p.Result.Reason == api.Reason_REASON_INPUT_ABSENT:
		return w.findRest(ctx, c, t, captured)
	case err == nil:
		return Reclaimed{Payment: p}, passing(fmt.Errorf("taking the money back was %s: try again", p.Result))
	default:
		return Reclaimed{Payment: p}, err
	}
}

// findRest looks for what a capture has given back, at every expiry that it can have had.
func (w *Wallet) findRest(ctx context.Context, c Cluster, t Token, captured uint64) (Reclaimed, error) {
	info, found := c.Info(), Reclaimed{Amount: t.Amount() - captured}
	if found.Amount == 0 {
		return found, nil
	}
	var coins []money.Coin
	refs := make(map[money.Coin]money.Ref)
	first, last := t.receipt.Ref.Expiry-windowSeconds(info), t.captureExpiry(info, clusterTime(info).Unix()+windowSeconds(info))
	for expiry := last; expiry >= first && len(coins) < 2*maxCaptureSteps; expiry -= captureStep(info) {
		r, _ := Payment{Payment: t.capture(info.Network, captured, expiry)}.Receipt()
		coins, refs[r.Coin] = append(coins, r.Coin), r.Ref
	}
	known, err := read(w, func(a account) bool {
		return slices.ContainsFunc(coins, func(coin money.Coin) bool {
			seen := a.checkUnseen(Receipt{refs[coin], coin}, w.Address())
			return seen != nil && !errors.Is(seen, ErrMismatch) // which marks the rest of a capture that a restore has lost
		})
	})
	if found.Repeated = known; known || err != nil {
		return found, err
	}
	for some := range slices.Chunk(coins, api.MaxRequestItems) {
		unspent, _, err := lookUp(ctx, c, some...)
		if err == nil && len(unspent) == 0 {
			continue
		} else if err == nil {
			_, err = w.Take(ctx, c, Receipt{refs[unspent[0]], unspent[0]})
		}
		if found.Repeated = errors.Is(err, ErrReceived); err != nil && !found.Repeated {
			return Reclaimed{}, err
		}
		return found, nil
	}
	if captured == 0 {
		return Reclaimed{}, ErrCaptured
	}
	return Reclaimed{}, fmt.Errorf("nothing is left from a capture of %d: %w", captured, ErrCaptured)
}
