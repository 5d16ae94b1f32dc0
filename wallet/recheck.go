package wallet

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

const (
	// lostMark is the [entry.Mismatch] of a coin whose payment a restore has lost.
	lostMark = "its payment was lost in a restore of the cluster"
	// recheckedOwners is how many one call works through.
	recheckedOwners = 1000
	// ownRecheck is how far back a wallet that finds coins missing looks for a restore, before it takes itself for an old copy.
	ownRecheck = 7 * 24 * time.Hour
)

// A Loss is a confirmed payment that a restore of the cluster has undone.
type Loss struct {
	Owner   string   `json:"owner"`
	Payment money.ID `json:"payment"`
	// Received says that the owner was its payee, and has lost Amount. Otherwise the owner made it, and its payees have lost Amount.
	Received  bool   `json:"received"`
	Amount    uint64 `json:"amount"`
	Reference string `json:"reference,omitempty"`
	Key       string `json:"key,omitempty"`
}

// Recheck is for after a restore of the cluster. It finds the payments, among those that expire from some time on, that the restore has lost.
// It gives their payers the inputs back, drops their outputs, and marks their requests as unpaid. It returns every such loss, also those
// that were found before. Call it with "", and then with each next cursor until that is "".
func (s *Store) Recheck(ctx context.Context, c Cluster, since time.Time, cursor string) (losses []Loss, next string, _ error) {
	owners, err := s.Balances(cursor)
	if err != nil {
		return nil, "", err
	} else if len(owners) > recheckedOwners {
		owners, next = owners[:recheckedOwners], owners[recheckedOwners-1].Name
	}
	byOwner, spans := make([][]Loss, len(owners)), new(lostSpans)
	if err := forEach(maxMaintained, places(len(owners)), func(i int) error {
		w, err := s.Wallet(owners[i].Name)
		if err == nil {
			byOwner[i], _, err = w.recheck(ctx, c, since, spans)
		}
		return err
	}); err != nil {
		return nil, "", err
	}
	return slices.Concat(byOwner...), next, nil
}

// lostSpans remembers at which expiries a restore may have lost payments.
type lostSpans struct{ known sync.Map }

func (l *lostSpans) has(expiry int64) bool {
	in, _ := l.known.Load(expiry)
	return in == true
}

// learn asks about payments that were never made. The cluster calls those lost too, if their expiries are in such a span.
func (l *lostSpans) learn(ctx context.Context, c Cluster, expiries []int64) error {
	var refs []money.Ref
	for _, expiry := range slices.Compact(slices.Sorted(slices.Values(expiries))) {
		if _, known := l.known.Load(expiry); !known {
			refs = append(refs, money.Ref{Expiry: expiry})
		}
	}
	reasons, err := clearOutcomes(ctx, c, refs)
	for i, reason := range reasons {
		l.known.Store(refs[i].Expiry, reason == api.Reason_REASON_LOST_IN_RESTORE)
	}
	return err
}

func clearOutcomes(ctx context.Context, c Cluster, refs []money.Ref) (reasons []api.Reason, _ error) {
	results, err := outcomes(ctx, c, refs, isUnanswered)
	if err != nil || slices.ContainsFunc(results, isUnanswered) {
		return nil, passing(errors.Join(errors.New("the cluster cannot say now whether a restore has lost a payment: try again"), err))
	}
	for _, r := range results {
		reasons = append(reasons, r.Reason)
	}
	return reasons, nil
}

// A heldCoin is one that came with a receipt.
type heldCoin struct {
	money.Coin
	expiry int64
	entry  entry
}

// A madePayment is one of the wallet's own.
type madePayment struct {
	saved   saved
	payment money.Payment
}

// recheck returns the wallet's losses, and the coins that it had from them.
func (w *Wallet) recheck(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) (losses []Loss, gone map[money.Coin]bool, _ error) {
	if err := w.checkNetwork(c); err != nil {
		return nil, nil, err
	}
	absent, err := w.absentReceipts(ctx, c, since, spans) // first, so that whichever payment has spent one is then found
	if err != nil {
		return nil, nil, err
	}
	lost, spent, err := w.lostPayments(ctx, c, since.Add(-c.Info().AdmissionWindow), spans)
	if absent = slices.DeleteFunc(absent, func(h heldCoin) bool { return spent[h.Coin] }); err != nil || len(absent)+len(lost) == 0 {
		return nil, nil, err
	}
	var inputs []money.Coin
	gone = map[money.Coin]bool{}
	for _, m := range lost {
		loss := Loss{Owner: w.name, Payment: m.payment.ID(), Amount: m.payment.Amount, Reference: m.saved.reference(0), Key: m.saved.Key.Name}
		for _, coin := range outputsOf(m.payment) {
			if gone[coin] = true; coin.Owner != w.Address() && m.payment.Kind == money.Transfer {
				loss.Amount += coin.Value
			}
		}
		if _, taken, _ := (Payment{Payment: m.payment}).SpendsReservation(); taken > 0 {
			loss.Received, loss.Amount = true, taken
		}
		inputs, losses = append(inputs, m.payment.Inputs...), append(losses, loss)
	}
	for _, h := range absent {
		gone[h.Coin], losses = true, append(losses, Loss{w.name, h.Payment, true, h.Value, h.entry.Reference, h.entry.Key})
	}
	unspent, _, err := lookUp(ctx, c, inputs...)
	if err != nil {
		return nil, nil, err
	}
	back := map[money.Coin]bool{}
	for _, coin := range unspent {
		back[coin] = true
	}
	return losses, gone, w.update(func(a account) error {
		a.take(spendableTable, slices.Collect(maps.Keys(gone))...)
		a.take(missingTable, slices.Collect(maps.Keys(gone))...)
		for _, m := range lost {
			a.undo(m, back)
		}
		for _, h := range absent {
			a.disown(h)
		}
		return nil
	})
}

// absentReceipts returns the coins that may have been lost, and do not exist. The wallet lacks their payments' refs, so it cannot ask about those.
func (w *Wallet) absentReceipts(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) ([]heldCoin, error) {
	held, err := list(w, func(a account) (held []heldCoin) {
		for key, row := range a.tx.Ascend(a.key(coinTable), bigEndian(uint64(max(since.Unix(), 1)))) {
			var e entry
			if decodeRow(row, &e); e.Received != 0 {
				held = append(held, heldCoin{must(money.DecodeCoin(e.Coin)), int64(binary.BigEndian.Uint64(key[len(a.key(coinTable)):])), e})
			}
		}
		return held
	})
	if err := errors.Join(err, spans.learn(ctx, c, mapAll(held, func(h heldCoin) int64 { return h.expiry }))); err != nil {
		return nil, err
	}
	held = slices.DeleteFunc(held, func(h heldCoin) bool { return !spans.has(h.expiry) })
	unspent, _, err := lookUp(ctx, c, mapAll(held, func(h heldCoin) money.Coin { return h.Coin })...)
	return slices.DeleteFunc(held, func(h heldCoin) bool {
		exists := len(unspent) > 0 && unspent[0] == h.Coin
		if exists {
			unspent = unspent[1:]
		}
		return exists
	}), err
}

// lostPayments returns those that the cluster calls lost, and the inputs of all others that may have settled.
func (w *Wallet) lostPayments(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) (lost []madePayment, spent map[money.Coin]bool, _ error) {
	made, err := list(w, func(a account) (made []madePayment) {
		for _, s := range a.paymentsSince(since, nil) {
			if s.mayHavePaid() || s.Undone {
				made = append(made, madePayment{s, s.decode().Payment})
			}
		}
		return made
	})
	if err := errors.Join(err, spans.learn(ctx, c, mapAll(made, func(m madePayment) int64 { return m.payment.Expiry }))); err != nil {
		return nil, nil, err
	}
	inDoubt := func(m madePayment) bool {
		return m.saved.Order == nil && (m.saved.pending() || spans.has(m.payment.Expiry))
	}
	var refs []money.Ref
	for _, m := range made {
		if inDoubt(m) {
			refs = append(refs, m.payment.Ref())
		}
	}
	reasons, err := clearOutcomes(ctx, c, refs)
	if err != nil {
		return nil, nil, err
	}
	spent = map[money.Coin]bool{}
	for _, m := range made {
		reason := m.saved.Reason
		if inDoubt(m) {
			reason, reasons = reasons[0], reasons[1:]
		}
		if reason == api.Reason_REASON_LOST_IN_RESTORE && !m.saved.pending() {
			lost = append(lost, m)
		}
		for _, coin := range m.payment.Inputs {
			spent[coin] = spent[coin] || reason.Answer() != api.Answer_ANSWER_REJECTED
		}
	}
	return lost, spent, nil
}

// undo records that a confirmed payment is lost, unless another call has, and takes back those of its inputs that exist.
func (a account) undo(m madePayment, unspent map[money.Coin]bool) {
	s, _ := a.payment(m.saved.Ref)
	if !s.confirmed() || s.decode().Expiry != m.payment.Expiry {
		return
	}
	s.Reason, s.Undone = api.Reason_REASON_LOST_IN_RESTORE, true
	a.setPayment(s)
	a.tx.Set(a.orderKey(s.Ref.Digest), nil)
	for _, coin := range a.unclaimed(s, m.payment.Inputs) {
		switch {
		case !unspent[coin]:
		case coin.Value == 0:
			a.setAuthority(money.Authority{Coin: coin, Lineage: m.payment.Lineage})
		case s.Reserved > 0 || len(s.Rivals) > 0: // and so they were the wallet's own
			a.put(spendableTable, coin)
		}
	}
}

// disown records that a coin never came. Its request is unpaid again, and no refund is owed for it.
func (a account) disown(h heldCoin) {
	if r, requested := a.request(h.Owner); requested && r.PaidBy == h.Payment {
		r.PaidBy, r.Doubtful = money.ID{}, false
		a.setRequest(r)
	}
	var o owed
	if load(a.tx, a.refundKey(h.Coin), &o) {
		if s, found := a.payment(o.Ref); !found || !s.mayHavePaid() {
			a.tx.Set(a.refundKey(h.Coin), nil)
		}
	}
	h.entry.Mismatch = lostMark
	save(a.tx, a.coinKey(h.Coin, h.expiry), h.entry)
}

// notLost returns those of some absent coins that no restore has lost, and which another copy of the wallet must therefore have spent.
func (w *Wallet) notLost(ctx context.Context, c Cluster, absent []money.Coin) ([]money.Coin, error) {
	if len(absent) == 0 {
		return nil, nil
	}
	_, gone, err := w.recheck(ctx, c, clusterTime(c.Info()).Add(-ownRecheck), new(lostSpans))
	return slices.Collect(without(gone, slices.Values(absent))), err
}
