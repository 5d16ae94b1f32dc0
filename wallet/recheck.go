package wallet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
	// Doubtful says that the coin is gone, but that its payment may stand: ask the payer. An earlier release
	// took the receipt and kept too little to ask about it, and another copy of the wallet, or the owner's device, may have spent the coin.
	Doubtful bool `json:"doubtful,omitempty"`
}

// Recheck is for after a restore of the cluster. It finds the payments, among those that expire from some time on, that the restore has lost.
// It gives their payers the inputs back, drops their outputs, and marks their requests as unpaid. It returns every such loss, also those
// that were found before. It first finishes any pending payment that holds such a coin. Call it with "", and then with each next cursor until that is "".
func (s *Store) Recheck(ctx context.Context, c Cluster, since time.Time, cursor string) (losses []Loss, next string, _ error) {
	owners, err := s.Balances(cursor)
	if err := errors.Join(err, s.LookForLaterCopy(ctx, c)); err != nil {
		return nil, "", err
	} else if len(owners) > recheckedOwners {
		owners, next = owners[:recheckedOwners], owners[recheckedOwners-1].Name
	}
	byOwner, spans := make([][]Loss, len(owners)), new(lostSpans)
	if err := forEach(maxMaintained, places(len(owners)), func(i int) error {
		w, err := s.Wallet(owners[i].Name)
		if err == nil {
			byOwner[i], err = w.recheckAll(ctx, c, since, spans)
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
	lost   bool // the cluster says so of its payment
}

// A madePayment is one of the wallet's own.
type madePayment struct {
	saved   saved
	payment money.Payment
}

// recheckAll is [Store.Recheck] for one owner.
func (w *Wallet) recheckAll(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) ([]Loss, error) {
	if err := w.store.hear(c); err != nil {
		return nil, err
	}
	if err := errors.Join(w.finishHolders(ctx, c, since, spans), w.unbookLost(ctx, c, since)); err != nil {
		return nil, err
	}
	losses, _, err := w.recheck(ctx, c, since, spans, money.Digest{})
	reserved, unclear := w.lostReservations(ctx, c, since)
	return append(losses, reserved...), errors.Join(err, unclear)
}

// lostReservations returns those whose tokens the wallet has taken. They were in no balance, but the merchant counts on them.
func (w *Wallet) lostReservations(ctx context.Context, c Cluster, since time.Time) (losses []Loss, _ error) {
	var refs []money.Ref
	taken, err := list(w, func(a account) (taken []Loss) {
		for _, row := range decodeAll[takenToken](a.tx.Ascend(a.key(tokenTable), nil)) {
			if r := must(ParseToken(row.Token)).receipt; r.Ref.Expiry >= since.Unix() {
				refs, taken = append(refs, r.Ref), append(taken, Loss{Owner: w.name, Payment: r.Coin.Payment, Received: true, Amount: r.Coin.Value, Key: row.Key})
			}
		}
		return taken
	})
	reasons, unclear := clearOutcomes(ctx, c, refs)
	for i, reason := range reasons {
		if reason == api.Reason_REASON_LOST_IN_RESTORE {
			losses = append(losses, taken[i])
		}
	}
	return losses, errors.Join(err, unclear)
}

// finishHolders finishes each pending payment of a received coin that is absent. Until then it may be what has spent the coin.
func (w *Wallet) finishHolders(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) error {
	holders, err := read(w, func(a account) map[money.Coin][]money.Ref {
		holders := map[money.Coin][]money.Ref{}
		for _, ref := range a.pending(nil) {
			s, _ := a.payment(ref)
			for _, coin := range s.decode().Inputs {
				holders[coin] = append(holders[coin], ref)
			}
		}
		return holders
	})
	if err != nil || len(holders) == 0 {
		return err
	}
	absent, err := w.absentReceipts(ctx, c, since, spans)
	for _, h := range absent {
		for _, ref := range holders[h.Coin] {
			if p, err := w.resume(ctx, c, ref); p.Pending() || err != nil && !errors.Is(err, ErrStale) {
				return passing(fmt.Errorf("a pending payment holds a coin that may be lost, and is not finished (%v): try again", err))
			}
		}
	}
	return err
}

// unbookLost takes the orders that a restore has lost out of the book. The wallet has no payment of those that others have submitted.
func (w *Wallet) unbookLost(ctx context.Context, c Cluster, since time.Time) error {
	window := int64(c.Info().AdmissionWindow / time.Second)
	settled, err := list(w, func(a account) (refs []money.Ref) {
		for _, o := range decodeAll[bookedOrder](a.tx.Ascend(a.key(orderTable), nil)) {
			// The book lacks the expiry, but has the id that follows from it.
			for expiry := max(o.Time.Unix(), since.Unix()); o.State == OrderSettled && expiry <= o.Time.Unix()+2*window; expiry++ {
				if ref := (money.Ref{Expiry: expiry, Digest: o.Digest}); ref.ID(a.network) == o.Payment {
					refs = append(refs, ref)
				}
			}
		}
		return refs
	})
	reasons, unclear := clearOutcomes(ctx, c, settled)
	for i, reason := range reasons {
		if reason == api.Reason_REASON_LOST_IN_RESTORE && err == nil {
			err = w.update(func(a account) error { a.tx.Set(a.orderKey(settled[i].Digest), nil); return nil })
		}
	}
	return errors.Join(err, unclear)
}

// recheck returns the wallet's losses, and the coins that it had from them. The caller may know that a pending payment is rejected.
func (w *Wallet) recheck(ctx context.Context, c Cluster, since time.Time, spans *lostSpans, rejected money.Digest) (losses []Loss, gone map[money.Coin]bool, _ error) {
	absent, err := w.absentReceipts(ctx, c, since, spans) // first, so that whichever payment has spent one is then found
	if err != nil {
		return nil, nil, err
	}
	lost, spent, err := w.lostPayments(ctx, c, since.Add(-c.Info().AdmissionWindow), spans, rejected)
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
	spentElsewhere, err := read(w, func(a account) bool { return a.mayLackAnything() || a.hasDevice() })
	if err != nil {
		return nil, nil, err
	}
	for _, h := range absent {
		doubtful := spentElsewhere && h.entry.Digest == money.Digest{}
		gone[h.Coin], losses = true, append(losses, Loss{w.name, h.Payment, true, h.Value, h.entry.Reference, h.entry.Key, doubtful})
	}
	unspent, _, err := lookUp(ctx, c, slices.DeleteFunc(inputs, func(coin money.Coin) bool { return gone[coin] })...)
	if err != nil {
		return nil, nil, err
	}
	back := map[money.Coin]bool{}
	for _, coin := range unspent {
		back[coin] = true
	}
	for _, m := range lost { // a time that is given too late must not make the wallet stale
		unexplained := m.saved.confirmed() && slices.ContainsFunc(m.payment.Inputs, func(c money.Coin) bool { return !back[c] && !gone[c] })
		if earlier := time.Unix(m.payment.Expiry, 0).Add(-ownRecheck); unexplained && earlier.Before(since) {
			return w.recheck(ctx, c, earlier, spans, rejected)
		}
	}
	return losses, gone, w.update(func(a account) error {
		a.take(spendableTable, slices.Collect(maps.Keys(gone))...)
		a.take(missingTable, slices.Collect(maps.Keys(gone))...)
		for _, m := range lost {
			a.undo(m, back, gone, w.Address())
		}
		for _, h := range absent {
			a.disown(h)
		}
		return nil
	})
}

// absentReceipts returns the coins that may have been lost, and do not exist.
func (w *Wallet) absentReceipts(ctx context.Context, c Cluster, since time.Time, spans *lostSpans) ([]heldCoin, error) {
	held, err := list(w, func(a account) (held []heldCoin) {
		for key, row := range a.tx.Ascend(a.key(coinTable), bigEndian(uint64(max(since.Unix(), 1)))) {
			var e entry
			if decodeRow(row, &e); e.Received != 0 {
				held = append(held, heldCoin{must(money.DecodeCoin(e.Coin)), int64(binary.BigEndian.Uint64(key[len(a.key(coinTable)):])), e, false})
			}
		}
		return held
	})
	if err := errors.Join(err, spans.learn(ctx, c, mapAll(held, func(h heldCoin) int64 { return h.expiry }))); err != nil {
		return nil, err
	}
	held = slices.DeleteFunc(held, func(h heldCoin) bool { return !spans.has(h.expiry) })
	if held, err = withoutConfirmed(ctx, c, held); err != nil {
		return nil, err
	}
	coinOf := func(h heldCoin) money.Coin { return h.Coin }
	unspent, _, err := lookUp(ctx, c, mapAll(held, coinOf)...)
	if err != nil { // the restore may have lost a version of the coin key too, and can then say nothing of a lost payment's coins
		unspent, _, err = lookUp(ctx, c, mapAll(slices.DeleteFunc(slices.Clone(held), func(h heldCoin) bool { return h.lost }), coinOf)...)
	}
	return slices.DeleteFunc(held, func(h heldCoin) bool {
		exists := len(unspent) > 0 && unspent[0] == h.Coin
		if exists {
			unspent = unspent[1:]
		}
		return exists
	}), err
}

// withoutConfirmed drops the coins whose payments are known to stand. If such a coin is absent, it has been spent.
func withoutConfirmed(ctx context.Context, c Cluster, held []heldCoin) ([]heldCoin, error) {
	var doubted, asked []heldCoin
	for _, h := range held {
		if h.entry.Digest == (money.Digest{}) {
			doubted = append(doubted, h)
		} else {
			asked = append(asked, h)
		}
	}
	reasons, err := clearOutcomes(ctx, c, mapAll(asked, func(h heldCoin) money.Ref { return money.Ref{Expiry: h.expiry, Digest: h.entry.Digest} }))
	for i, reason := range reasons {
		if asked[i].lost = reason == api.Reason_REASON_LOST_IN_RESTORE; reason.Answer() != api.Answer_ANSWER_CONFIRMED {
			doubted = append(doubted, asked[i])
		}
	}
	return doubted, err
}

// lostPayments returns those that the cluster calls lost, and the inputs of all others that may have settled.
func (w *Wallet) lostPayments(ctx context.Context, c Cluster, since time.Time, spans *lostSpans, rejected money.Digest) (lost []madePayment, spent map[money.Coin]bool, _ error) {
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
			spent[coin] = spent[coin] || reason.Answer() != api.Answer_ANSWER_REJECTED && m.saved.Ref.Digest != rejected
		}
	}
	return lost, spent, nil
}

// undo records that a confirmed payment is lost, unless another call has, and takes back those of its inputs that exist.
// One that neither exists nor has gone with another lost payment is missing: another copy of the wallet has had it back, and spent it.
func (a account) undo(m madePayment, unspent, gone map[money.Coin]bool, own money.Owner) {
	s, _ := a.payment(m.saved.Ref)
	if !s.confirmed() || s.decode().Expiry != m.payment.Expiry {
		return
	}
	s.Reason, s.Undone = api.Reason_REASON_LOST_IN_RESTORE, true
	a.setPayment(s)
	a.tx.Set(a.orderKey(s.Ref.Digest), nil)
	if list := listOfBatch(s.For); list != "" {
		a.reopenList(list)
	}
	for _, coin := range a.unclaimed(s, m.payment.Inputs) {
		switch _, requested := a.request(coin.Owner); {
		case coin.Value == 0 && unspent[coin]:
			a.setAuthority(money.Authority{Coin: coin, Lineage: m.payment.Lineage})
		case coin.Value == 0 || s.Reserved == 0 && coin.Owner != own && !requested:
		case unspent[coin]:
			a.put(spendableTable, coin)
		case !gone[coin]:
			a.put(missingTable, coin)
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

// completeEntry saves the digest of a receipt that an earlier release took, so that the cluster can be asked about its payment.
// If [Store.Recheck] has had to doubt the sale, and the payment stands, so does the sale again.
func (w *Wallet) completeEntry(ctx context.Context, c Cluster, r Receipt) error {
	var e entry
	lacksDigest := func(a account) bool {
		return load(a.tx, a.coinKey(r.Coin, r.Ref.Expiry), &e) && e.Received != 0 && e.Digest == money.Digest{} && slices.Equal(e.Coin, r.Coin.Append(nil))
	}
	if lacks, err := read(w, lacksDigest); !lacks {
		return err
	}
	doubted := e.Mismatch == lostMark
	if doubted {
		if fate, err := clearOutcomes(ctx, c, []money.Ref{r.Ref}); err != nil || fate[0].Answer() != api.Answer_ANSWER_CONFIRMED {
			return err
		}
	}
	return w.update(func(a account) error {
		if !lacksDigest(a) {
			return nil
		}
		var refund owed
		switch request, requested := a.request(r.Coin.Owner); {
		case !doubted:
		case load(a.tx, a.refundKey(r.Coin), &refund), !requested:
			e.Mismatch = refund.Entry.Mismatch
		default:
			e.Mismatch = a.match(&request, r.Coin, false, true).Mismatch
		}
		e.Digest = r.Ref.Digest
		save(a.tx, a.coinKey(r.Coin, r.Ref.Expiry), e)
		return nil
	})
}

// hasLost reports whether [account.disown] has had a receipt's coin.
func (a account) hasLost(r Receipt) bool {
	var e entry
	return load(a.tx, a.coinKey(r.Coin, r.Ref.Expiry), &e) && e.Mismatch == lostMark
}

// notLost returns those of some absent coins that no restore has lost, and which must therefore have been spent.
func (w *Wallet) notLost(ctx context.Context, c Cluster, absent []money.Coin, rejected money.Digest) ([]money.Coin, error) {
	if len(absent) == 0 {
		return nil, nil
	}
	_, gone, err := w.recheck(ctx, c, clusterTime(c.Info()).Add(-ownRecheck), new(lostSpans), rejected)
	return slices.Collect(without(gone, slices.Values(absent))), err
}
