package wallet

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// An OrderState says what has become of an order.
type OrderState string

const (
	OrderOpen    OrderState = "open" // it may yet settle
	OrderSettled OrderState = "settled"
	OrderVoid    OrderState = "void"    // it has lapsed, its coins have been spent, or its issuer has been replaced
	OrderUnknown OrderState = "unknown" // it is too old for the cluster to say
)

// An OrderRecord is an order in a wallet's book.
type OrderRecord struct {
	Digest money.Digest `json:"digest"`
	Kind   money.Kind   `json:"kind"`
	Amount uint64       `json:"amount"`
	// Parties are the payees of a mint, the owners of the coins that are redeemed, or the successor.
	Parties []money.Owner `json:"parties"`
	State   OrderState    `json:"state"`
	// Time is when it settled, or else when it was prepared. Exact says that the cluster gave it. Otherwise it is right to within the admission window.
	Time    time.Time `json:"time"`
	Exact   bool      `json:"exact,omitzero"`
	Payment money.ID  `json:"payment,omitzero"` // if it has settled
}

// bookedOrder is a row of orderTable.
type bookedOrder struct {
	OrderRecord
	Open    *orderFile    `json:"open,omitempty"` // unsigned, while the order is open, or a restore of the cluster could open it again
	Expired expiredCopies `json:"expired,omitzero"`
	Expiry  int64         `json:"expiry,omitzero"` // of the copy that has settled
	Date    orderDate     `json:"date,omitzero"`

	cancelled bool
}

func recordOf(p money.Payment, state OrderState, at time.Time) OrderRecord {
	r := OrderRecord{Digest: p.Ref().Digest, Kind: p.Kind, Amount: p.Amount, State: state, Time: at.UTC()}
	coins := valued(p.Inputs)
	if p.Kind == money.Mint {
		coins = valued(outputsOf(p))
	} else if p.Kind == money.Succession {
		coins = outputsOf(p)
	}
	for _, coin := range coins {
		if !slices.Contains(r.Parties, coin.Owner) {
			r.Parties = append(r.Parties, coin.Owner)
		}
	}
	if state == OrderSettled {
		r.Payment = p.ID()
	}
	return r
}

func (a account) orderKey(digest money.Digest) []byte { return a.key(orderTable, digest[:]) }

// book adds an order to the book, unless it is there. window is the cluster's admission window.
func (a account) book(o *Order, window time.Duration) {
	r, file := recordOf(o.payment, OrderOpen, time.Unix(o.expiry(0), 0).Add(-window/2)), o.file
	if file.Signatures = nil; a.tx.Get(a.orderKey(r.Digest)) == nil {
		save(a.tx, a.orderKey(r.Digest), bookedOrder{OrderRecord: r, Open: &file})
	}
}

func (a account) noteExpired(digest money.Digest, e expiredCopies) {
	var booked bookedOrder
	if load(a.tx, a.orderKey(digest), &booked) && booked.Open != nil && e.Count > 0 && booked.Expired != e {
		booked.Expired = e
		save(a.tx, a.orderKey(digest), booked)
	}
}

// Orders adds some orders to the wallet's book, asks the cluster about all that are open, and returns the book, oldest first.
// The book has every order that the wallet has prepared or submitted. Give it the banks' redeems that the issuer has signed.
func (w *Wallet) Orders(ctx context.Context, c Cluster, more ...*Order) ([]OrderRecord, error) {
	void := map[money.Digest]bool{}
	err := w.update(func(a account) error {
		for _, o := range more {
			if (genesis{o.payment.Network, o.file.Issuer}) != w.store.genesis {
				return errAnothersOrder
			}
			var before bookedOrder
			if key := a.orderKey(o.payment.Ref().Digest); load(a.tx, key, &before) && before.State == OrderVoid {
				a.tx.Set(key, nil) // a restore of the cluster may have brought its coins back
				void[before.Digest] = true
			}
			a.book(o, c.Info().AdmissionWindow)
			a.noteExpired(before.Digest, before.Expired)
		}
		return w.checkNetwork(c)
	})
	booked, unread := list(w, func(a account) []bookedOrder { return a.orders(c.Info().AdmissionWindow) })
	if err := errors.Join(err, unread); err != nil {
		return nil, err
	}
	book := slices.Clone(booked)
	err = forEach(maxParallel, places(len(booked)), func(i int) error {
		if booked[i].Open == nil {
			return nil
		}
		now, err := w.fateOf(ctx, c, booked[i])
		if now.State == OrderUnknown && (void[now.Digest] || booked[i].State == OrderVoid) || now.State == OrderOpen && booked[i].cancelled {
			now.State = OrderVoid
		}
		if book[i] = now; err != nil || now.Open != nil && now.State == booked[i].State {
			return passing(err)
		}
		return w.update(func(a account) error {
			save(a.tx, a.orderKey(now.Digest), now)
			a.noteExpired(now.Digest, booked[i].Expired)
			return nil
		})
	})
	if err == nil {
		err = w.date(ctx, c, book)
	}
	if err != nil {
		return nil, err
	}
	records := make([]OrderRecord, len(book))
	for i, o := range book {
		records[i] = o.OrderRecord
	}
	slices.SortStableFunc(records, func(a, b OrderRecord) int { return a.Time.Compare(b.Time) })
	return records, nil
}

// orders returns the book. An order that is among the wallet's confirmed payments has settled, even if it is older than the book.
func (a account) orders(window time.Duration) []bookedOrder {
	all := decodeAll[bookedOrder](a.tx.Ascend(a.key(orderTable), nil))
	for _, row := range a.tx.Ascend(a.key(paymentTable), nil) {
		var s saved
		if row[0] == packed { // a transfer
			continue
		}
		if decodeRow(row, &s); s.confirmed() && s.decode().Kind != money.Transfer {
			p := s.decode()
			settled := bookedOrder{OrderRecord: recordOf(p.Payment, OrderSettled, settledAt(p.Payment, s.Time, client.Info{AdmissionWindow: window})), Expiry: p.Expiry}
			if i := slices.IndexFunc(all, func(o bookedOrder) bool { return o.Digest == settled.Digest }); i >= 0 {
				settled.Date = all[i].Date
			}
			all = append(slices.DeleteFunc(all, func(o bookedOrder) bool { return o.Digest == settled.Digest }), settled)
		} else if !s.mayHavePaid() && a.isCancelled(s) { // only this wallet could send it, even if a restore has brought its coins back
			if i := slices.IndexFunc(all, func(o bookedOrder) bool { return o.Digest == s.Ref.Digest }); i >= 0 {
				all[i].cancelled = true
			}
		}
	}
	return all
}

func (w *Wallet) fateOf(ctx context.Context, c Cluster, booked bookedOrder) (bookedOrder, error) {
	o, err := newOrder(*booked.Open)
	if err != nil {
		return bookedOrder{}, err
	}
	known := w.copiesOf(o)
	p, err := known.fate(ctx, c)
	var superseded bool
	if err == nil && isUndecided(p.Result) {
		superseded, err = known.isSuperseded(ctx, c)
	}
	r := booked.OrderRecord
	switch {
	case p.Result.Confirmed():
		at := min(p.Expiry-int64(c.Info().AdmissionWindow/2/time.Second), clusterTime(c.Info()).Unix())
		return bookedOrder{OrderRecord: recordOf(p.Payment, OrderSettled, time.Unix(at, 0)), Expiry: p.Expiry}, err
	case forgotten(p.Result):
		r.State = OrderUnknown
	case p.Result.Final() || superseded:
		if r.State = OrderVoid; clusterTime(c.Info()).Before(o.Expires()) {
			return bookedOrder{OrderRecord: r, Open: booked.Open}, err
		}
	default:
		r.State = OrderOpen
		return bookedOrder{OrderRecord: r, Open: booked.Open}, err
	}
	return bookedOrder{OrderRecord: r}, err
}

// isSuperseded reports whether a succession has ended a redeem that spends no authority coin.
// No copy is admitted after the succession, but one that was admitted before may settle until it has an outcome.
func (k *copies) isSuperseded(ctx context.Context, c Cluster) (bool, error) {
	info := c.Info()
	if k.payment.PassesAuthority() || info.Lineage.Len() == 0 {
		return false, nil
	}
	if p, err := k.ask(ctx, c, 0); err != nil || p.Result.Confirmed() {
		return false, err
	}
	undecided := slices.IndexFunc(k.results, isUndecided)
	return undecided >= 0 && k.expiry(undecided) > info.Lineage.FirstExpiry()+int64(info.AdmissionWindow/time.Second), nil
}

// fate sends nothing. It returns the copy that is confirmed, or a rejection if none ever can be. Otherwise the result is undecided, or too old to say.
func (k *copies) fate(ctx context.Context, c Cluster) (Payment, error) {
	_, spent, err := lookUp(ctx, c, k.payment.Inputs...) // first, so that a copy which has spent them is then found
	if err != nil {
		return Payment{}, err
	}
	if p, err := k.findConfirmed(ctx, c); err != nil || p.Result.Confirmed() || forgotten(p.Result) {
		return p, err
	}
	result, last := client.Result{Reason: api.Reason_REASON_UNDECIDED}, k.file.Copies-1
	switch lapsed := len(k.results) > last && !slices.ContainsFunc(k.results, isUndecided); {
	case lapsed && k.results[last].Final():
		result = k.results[last]
	case len(spent) > 0:
		result.Reason = api.Reason_REASON_INPUT_ABSENT
	case lapsed:
		result.Reason = api.Reason_REASON_EXPIRED
	}
	return Payment{Payment: k.signedCopy(k.copyFor(k.now(c.Info()), c.Info())), Result: result}, nil
}
