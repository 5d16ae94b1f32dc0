package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel.example/kestrel/money"
)

// This file has the rule by which nothing is paid twice. A call can name what it pays for, in two ways: by a
// key of its caller's, and by a debt, which is a request or a refund. Each name has a row, which is written
// in the same commit as the payment that it names, and so before that is sent. A later call with that name
//
//   - gets the first payment, if it asks for the same thing;
//   - gets [ErrConflict], if it asks for something else;
//   - gets [ErrMaybePaid], if the wallet cannot read the row or may have lost it: see [history].
//
// A payment that a restore of the cluster has lost is rejected, and is never made again under its key: see [saved.lost].

var (
	// ErrConflict means that a key, a request or a refund has been used for a payment with other contents.
	ErrConflict = errors.New("nothing more was paid")
	// ErrMaybePaid means that this call has paid nothing, but that the wallet cannot say
	// whether an earlier call has paid for the same key, request, refund or order.
	ErrMaybePaid = errors.New("it may have been paid earlier")
)

// A PayOption changes a call that pays, mints or redeems.
type PayOption func(*payOptions)

type payOptions struct {
	key              *string
	keyMade          time.Time
	reference, payer string
	oneSiteUpTo      uint64
	lasting          *time.Duration
	dryRun, giveUp   bool
	alias, knownAs   string
	after            string

	payees     []Payee // of a batch
	deliverTo  string
	provider   string
	unroutable error // why no new payment may go to its payees' providers
	noSale     bool  // the coin that is taken is the wallet's own money, coming back
	refusing   bool  // see [Refusing]
	posted     bool  // see [Wallet.TakePosted]
}

// KeyMadeAt says when the caller first gave its key to any call, or any earlier time. It must be the same in every repeat. A wallet that has
// been stale may have forgotten a key, so it pays for one that it does not know only if that was made since. No wallet takes a time in the future.
func KeyMadeAt(made time.Time) PayOption { return func(o *payOptions) { o.keyMade = made } }

// WithReference gives [Wallet.Pay] or [Wallet.Take] a text for the statement. A request has its own.
func WithReference(reference string) PayOption {
	return func(o *payOptions) { o.reference = reference }
}

// WithKey names a payment by a key that the caller chooses, such as an invoice's number. A wallet pays at most once
// for each key, through any crash. A repeat returns the first payment as it now stands, even a rejected one,
// with [Payment.Repeated] set. The same key with other contents gives [ErrConflict].
//
// A key is up to 128 bytes of printable text. Surrounding space and the encoding of accents do not count.
func WithKey(key string) PayOption { return func(o *payOptions) { o.key = &key } }

func gatherOptions(options []PayOption) (o payOptions) {
	for _, option := range options {
		option(&o)
	}
	return o
}

// A callerKey is a key, and what a call asks for under it. It is zero for a call that has none.
type callerKey struct {
	Name  string `json:"name"`
	Terms terms  `json:"terms"`
}

// terms are the contents of a call. Two calls ask for the same thing exactly if these are equal.
type terms struct {
	Kind   money.Kind  `json:"kind"`
	To     money.Owner `json:"to,omitzero"`
	Amount uint64      `json:"amount"`
	// Request is the reference of the request that the call pays, if any. Refund is the coin that it pays back.
	Request string     `json:"request,omitempty"`
	Refund  money.Coin `json:"refund,omitzero"`
	// Reference is the caller's own. Sale is that of the request which the call refunds.
	Reference string `json:"reference,omitempty"`
	Sale      string `json:"sale,omitempty"`
	// List is the digest of several payees. Taken names the coin of a receipt.
	List  string `json:"list,omitempty"`
	Taken string `json:"taken,omitempty"`
	// Reserves says that the call makes or takes a reservation.
	Reserves bool `json:"reserves,omitempty"`
}

// termsOf returns as much of a call's terms as its payment shows.
func termsOf(p money.Payment) terms {
	t := terms{Kind: p.Kind, Amount: p.Amount}
	var payees []Payee
	for _, r := range (Payment{Payment: p}).Receipts() {
		payees = append(payees, Payee{To: r.Coin.Owner, Amount: r.Coin.Value})
	}
	if p.Kind == money.Succession {
		t.To = p.Outputs[0].Owner
	} else if len(payees) == 1 {
		t.To, t.Amount = payees[0].To, payees[0].Amount
	} else if len(payees) > 1 {
		t.List = ListDigest(payees)
	}
	return t
}

func (t terms) String() string {
	text := fmt.Sprintf("a %s of %d", t.Kind, t.Amount)
	switch {
	case t.Taken != "":
		return "the receipt for coin " + t.Taken
	case t.Reserves:
		text = fmt.Sprintf("a reservation of %d for %s", t.Amount, t.To)
	case t.List != "":
		text += " to another list of payees"
	case t.Kind != money.Redeem:
		text += " to " + t.To.String()
	}
	if reference := cmp.Or(t.Reference, t.Sale); reference != "" {
		text += fmt.Sprintf(", for %q", reference)
	}
	if t.Request != "" {
		text += fmt.Sprintf(", for the request %q", t.Request)
	}
	if t.Refund.Value != 0 {
		text += fmt.Sprintf(", to refund payment %s", t.Refund.Payment)
	}
	return text
}

func keyFor(t terms, options []PayOption) (callerKey, error) {
	given := gatherOptions(options).key
	if given == nil {
		return callerKey{}, nil
	}
	name := normalName(*given)
	return callerKey{name, t}, checkName("the idempotency key", name)
}

// A keyUse is the row of a caller's key.
type keyUse struct {
	Terms terms     `json:"terms"`
	Ref   money.Ref `json:"ref,omitzero"` // for an order, that of its first copy
	// Order is the unsigned order, if it was prepared under the key.
	Order *orderFile `json:"order,omitempty"`
	// Unshown is when that was, in Unix seconds, until a turn has been won after it.
	Unshown int64 `json:"unshown,omitempty"`
	// Began is when a list was begun, in Unix seconds. Number counts the account's lists from 1, and is 0 in a row of an earlier release.
	Began  int64  `json:"began,omitempty"`
	Number uint64 `json:"number,omitempty"`
	// Beside has the keys of the lists that were unfinished when it was begun.
	Beside []string `json:"beside,omitempty"`
	// GivenUp says that the list is to pay no more.
	GivenUp bool `json:"given_up,omitempty"`
	// AliasOf is the key of the list that has this one as its alias.
	AliasOf string `json:"alias_of,omitempty"`
}

// givenUpReference is in the saved terms of a list that is given up. An earlier release then takes its key for another list's, and so pays no more either.
const givenUpReference = "a list that was given up"

// keyRow reads a key's row. One that is packed has only a ref, and leaves the terms to its payment.
func (a account) keyRow(name string) (use keyUse, used bool) {
	row := a.tx.Get(a.key(keyTable, []byte(name)))
	if row != nil && row[0] == packed {
		decodeRow(row, &use.Ref)
		s, _ := a.payment(use.Ref)
		use.Terms = s.Key.Terms
	} else if row != nil {
		decodeRow(row, &use)
	}
	if use.GivenUp {
		use.Terms.Reference = ""
	}
	return use, row != nil
}

// keyUse returns what a key has been used for, which must be what the call asks for.
func (a account) keyUse(k callerKey) (use keyUse, used bool, _ error) {
	if k.Name == "" {
		return use, false, nil
	}
	if use, used = a.keyRow(k.Name); used && use.Terms == (terms{}) {
		return use, true, errLostBySalvage
	}
	if used && use.Terms != k.Terms {
		advice := "give each payment a key of its own"
		if use.Began != 0 {
			advice = "if this is that list with corrections, a new key would pay all its lines again, so finish it as it was, and then pay only what is still owed; if it is another list, give it a key of its own"
		}
		return use, true, fmt.Errorf("%w: the key %q belongs to %s: %s", ErrConflict, k.Name, use.Terms, advice)
	}
	return use, used, nil
}

// useKey binds a key to a payment, for good.
func (a account) useKey(k callerKey, ref money.Ref, order *orderFile) {
	if row := a.key(keyTable, []byte(k.Name)); k.Name != "" && a.tx.Get(row) == nil {
		save(a.tx, row, keyUse{Terms: k.Terms, Ref: ref, Order: order})
	}
}

// useOwnKey is [account.useKey] for the key that a payment itself records.
func (a account) useOwnKey(s saved) {
	if row := a.key(keyTable, []byte(s.Key.Name)); s.Key.Name != "" && a.tx.Get(row) == nil {
		save(a.tx, row, s.Ref)
	}
}

// A debt is a request, a refund or a batch of a list. Unlike a key, it is paid afresh if its payment was rejected.
type debt interface {
	// latest returns the debt's last payment, if any, and what that was asked to do.
	latest(account) (s saved, asked terms, found bool)
	// checkUnpaid returns [ErrMaybePaid] if the account may have lost a payment of the debt, or any other reason not to pay it.
	checkUnpaid(account, Cluster) error
	// note writes the row that names a new payment, and returns that row's key.
	note(account, money.Ref) []byte
}

// payOnce makes a transfer, unless its key or its debt has one already. It may have either, both or neither.
func (w *Wallet) payOnce(ctx context.Context, c Cluster, t terms, latestExpiry int64, d debt, options []PayOption) (Payment, error) {
	key, err := keyFor(t, options)
	if err := cmp.Or(err, checkAmount(t.Amount)); err != nil {
		return Payment{}, err
	}
	var badPayee error
	o := gatherOptions(options)
	if err := checkProviderName(o.provider); err != nil {
		return Payment{}, err
	} else if o.provider != "" && t.Reserves {
		return Payment{}, errNotDelivered(o.provider)
	}
	if o.payees == nil {
		badPayee = cmp.Or(w.checkPayable(t.To), o.unroutable) // outside the transaction, for which the owner's other calls wait
		o.payees = []Payee{{t.To, t.Amount, cmp.Or(t.Request, t.Reference, t.Sale), o.provider}}
	}
	var repeated, seemsUnpaid bool
	named := key.Name != "" || d != nil
	if named {
		if err := w.lookBeforePaying(ctx, c, func(a account) bool { return a.mayPayAfresh(key, d) }); err != nil {
			return Payment{}, maybePaid(err)
		}
	}
	p, err := w.pay(ctx, c, t.Amount, func(a account) (s saved, err error) {
		if s, repeated, err = a.paidFor(key, d, t); err != nil || repeated {
			if repeated && (a.addDelivery(&s, o.deliverTo) || o.unroutable == nil && a.addParcels(&s, o.payees)) {
				a.setPayment(s)
			}
			return s, err
		}
		if err := a.mayPay(); err != nil {
			return saved{}, err
		}
		seemsUnpaid = true
		if err = a.checkKeyIsNew(c.Info(), key, o.keyMade); err == nil && d != nil {
			err = d.checkUnpaid(a, c) // neither vouches for the other: a request that is made again has a new date
		}
		if err := cmp.Or(err, badPayee); err != nil {
			return saved{}, err
		}
		tries, plan := s.Try, w.planTransfer
		if t.Reserves {
			plan = w.planReservation
		}
		if s, err = plan(a, c.Info(), o.payees, t.Amount, latestExpiry); err != nil {
			return saved{}, err
		}
		if d != nil {
			s.For, s.Try = d.note(a, s.Ref), tries+1
		}
		s.Key = key
		a.useOwnKey(s)
		a.addDelivery(&s, o.deliverTo)
		a.addParcels(&s, o.payees)
		return s, nil
	})
	p.Repeated = repeated && p.Inputs != nil
	switch {
	case !named:
	case repeated || !seemsUnpaid:
		err = maybePaid(w.doubtRejection(p, err))
	case p.Inputs == nil:
		err = w.doubtRefusal(ctx, c, err)
	default:
		err = w.doubtRejection(p, err)
	}
	return p, w.noteDoubted(c, key, err)
}

func (k callerKey) isNew(a account) bool {
	_, used := a.keyRow(k.Name)
	return !used
}

// mayPayAfresh is false of a call that is sure to be a repeat. A debt's pending payment may be rejected meanwhile.
func (a account) mayPayAfresh(key callerKey, d debt) bool {
	if d != nil {
		if earlier, _, found := d.latest(a); found && earlier.confirmed() {
			return false
		}
	}
	return key.isNew(a)
}

// paidFor returns the payment that a call repeats. If it repeats none, it returns the debt's last rejected payment, if any.
func (a account) paidFor(key callerKey, d debt, t terms) (_ saved, repeated bool, _ error) {
	use, used, err := a.keyUse(key)
	if err != nil {
		return saved{}, false, err
	}
	if used {
		first, found := a.payment(use.Ref)
		if !found {
			return saved{}, false, errLostBySalvage
		}
		return first, true, nil
	}
	if d == nil {
		return saved{}, false, nil
	}
	earlier, asked, found := d.latest(a)
	if !found || !earlier.mayHavePaid() {
		return earlier, false, nil
	}
	if asked != t {
		p := earlier.decode()
		return saved{}, false, fmt.Errorf("%w: this has a payment already, with other contents: %s, at %s (payment %s: %s). To pay more, pay the address",
			ErrConflict, asked, p.Saved.UTC().Format(time.RFC3339), p.ID(), p.Result)
	}
	a.useKey(key, earlier.Ref, nil)
	return earlier, true, nil
}

var errLostBySalvage = mark(fmt.Errorf("%w, by a payment that a salvage could not match to it: ask the payee, and if nothing came, pay its address", ErrMaybePaid), errLostHistory)

// maybePaid is for the error of a call that may be a repeat, and has not found out.
func maybePaid(err error) error {
	for _, clear := range []error{nil, ErrPending, ErrConflict, ErrMaybePaid} {
		if errors.Is(err, clear) {
			return err
		}
	}
	return fmt.Errorf("nothing was paid now, but %w: %w", ErrMaybePaid, err)
}
