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

// Lasting gives [Wallet.Reserve] or [Wallet.TakeToken] a length of time, which takes the place of its instant.
// It is counted from now by the cluster's clock, so it is right even if this host's clock is wrong.
func Lasting(length time.Duration) PayOption { return func(o *payOptions) { o.lasting = &length } }

// deadline returns, by the cluster's clock, the time of day or the length of time that a call has given.
func (o payOptions) deadline(timeOfDay time.Time, info client.Info) time.Time {
	if o.lasting != nil {
		return clusterTime(info).Add(*o.lasting)
	}
	return timeOfDay.Add(info.ClockLead)
}

// Reserve sets an amount aside for a merchant, who may capture any part of it up to a deadline. It is [Wallet.Pay] in all else, but hand the
// merchant the [Payment.Token]. A repeat under the same key gets the first reservation, with the first deadline.
func (w *Wallet) Reserve(ctx context.Context, c Cluster, merchant money.Owner, amount uint64, until time.Time, options ...PayOption) (Payment, error) {
	t := terms{Kind: money.Transfer, To: merchant, Amount: amount, Reference: gatherOptions(options).reference, Reserves: true}
	if err := checkOptional("a reference", t.Reference); err != nil {
		return Payment{}, err
	}
	return w.payOnce(ctx, c, t, gatherOptions(options).deadline(until, c.Info()).Unix(), nil, options)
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
	if err := cmp.Or(err, w.store.checkNotSuccessor(payees, info)); err != nil {
		return saved{}, err
	}
	s, err := w.planTransfer(a, info, []Payee{{To: condition.Owner(), Amount: amount, Reference: payees[0].Reference}}, amount, deadline)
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
//
// Prefer [Lasting] to a time that is worked out from this host's clock. If that is slow, the cover is short by as much.
func (w *Wallet) TakeToken(ctx context.Context, c Cluster, t Token, neededUntil time.Time, options ...PayOption) (repeated bool, err error) {
	defer func() { err = maybeTaken(err) }()
	o := gatherOptions(options)
	if neededUntil.IsZero() && o.lasting == nil {
		return false, invalid(errors.New("say by when you will have captured, or the payer could choose a deadline that passes while you serve it"))
	}
	coin, info := t.receipt.Coin, c.Info()
	key, err := keyFor(terms{Amount: coin.Value, Taken: fmt.Sprintf("%s:%d", coin.Payment, coin.Index), Reserves: true}, options)
	if err := cmp.Or(err, w.checkToken(c, t, t.merchant)); err != nil {
		return false, err
	}
	var fate []api.Reason
	unspent, _, err := lookUp(ctx, c, coin)
	if err == nil && len(unspent) == 0 {
		fate, err = clearOutcomes(ctx, c, []money.Ref{t.receipt.Ref})
	}
	if err == nil {
		err = w.store.lookBeforeSelling(ctx, c)
	}
	if err != nil {
		return false, err
	}
	var row takenToken
	err = w.update(func(a account) error {
		_, _, err := a.keyUse(key)
		now, needed := clusterTime(info), o.deadline(neededUntil, info)
		unreported := a.isUnreported(coin)
		switch repeated = !unreported && load(a.tx, a.key(tokenTable, coinName(coin)), &row); {
		case err != nil:
			return err
		case repeated && (key.Name == "" || row.Key != key.Name):
			return mark(errors.New("this token has been taken already"), ErrReceived)
		case repeated && row.Token != t.String():
			return fmt.Errorf("%w: the key %q belongs to another token", ErrConflict, key.Name)
		case t.Until().Before(needed.Truncate(time.Second)), !repeated && !now.Before(t.Until()):
			return fmt.Errorf("the reservation ends too soon, at %s", t.Until().Format(time.RFC3339))
		case slices.Contains(fate, api.Reason_REASON_LOST_IN_RESTORE):
			return errors.New("no such money is reserved: " + lostMark)
		case repeated:
			return nil
		case needed.Before(now.Add(-clusterClockError)):
			return invalid(fmt.Errorf("the time by which you will have captured has passed, for it is now %s: check this host's clock, or give a length of time", now.Add(-info.ClockLead).UTC().Format(time.RFC3339)))
		case len(unspent) == 0, a.isCapturing(t):
			return errNotReserved
		}
		row = takenToken{t.String(), key.Name, a.history(info).mayLackDated(t.receipt.Ref.Expiry)}
		save(a.tx, a.key(tokenTable, coinName(coin)), row)
		a.useKey(key, money.Ref{}, nil)
		w.openSale(a, t.receipt)
		if unreported {
			a.tx.Set(a.unreportedKey(coin), nil)
		}
		return nil
	})
	if err == nil {
		err = w.finishSale(ctx, c, t.receipt, key.Name == "")
	}
	if err == nil {
		err = w.view(func(a account) error { load(a.tx, a.key(tokenTable, coinName(coin)), &row); return nil })
	}
	if err == nil && row.Doubtful {
		err = mark(errors.New("the money is reserved, but the wallet has lost some of its history, and may have taken this token before: look in your own records"), ErrDoubtful)
	}
	return repeated && err == nil, err
}

var errNotReserved = errors.New("no such money is reserved: it has been captured or released, or its payment is not confirmed")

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
