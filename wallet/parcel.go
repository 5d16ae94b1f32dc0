package wallet

import (
	"maps"
	"slices"
	"strings"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A payee has nothing until its provider has the receipt. So the commit that saves a payment also saves where its receipts
// must go, and only that provider's word, or the payment's rejection, removes them. A receipt may arrive twice, which does no harm.

// A Parcel names the receipts of one payment that one provider has yet to take.
type Parcel struct {
	Owner, Provider string
	Ref             money.Ref
}

// parcelRow is a row of parcelTable.
type parcelRow struct {
	Provider string    `json:"provider"`
	Ref      money.Ref `json:"ref"`
	Outputs  []int     `json:"outputs"`
}

func (a account) parcelKey(ref money.Ref, provider string) []byte {
	return a.key(parcelTable, ref.Digest[:], []byte(provider))
}

func (a account) parcelsOf(ref money.Ref) []parcelRow {
	return decodeAll[parcelRow](a.tx.Ascend(a.parcelKey(ref, ""), nil))
}

func (a account) setParcel(row parcelRow) {
	if key := a.parcelKey(row.Ref, row.Provider); len(row.Outputs) > 0 {
		save(a.tx, key, row)
	} else {
		a.tx.Set(key, nil)
	}
}

func (a account) dropParcels(ref money.Ref) {
	for _, row := range a.parcelsOf(ref) {
		a.tx.Set(a.parcelKey(ref, row.Provider), nil)
	}
}

// addParcels saves where a payment's receipts must go, and reports whether the payment has changed and must be saved.
// A repeat has them delivered again, to the providers that it names. That mends a wrong name, or a payment that named none.
func (a account) addParcels(s *saved, payees []Payee) (changed bool) {
	if !s.mayHavePaid() || !slices.ContainsFunc(payees, Payee.namesProvider) {
		return false
	}
	outputs := make(map[string][]int)
	if s.Delivers {
		for _, row := range a.parcelsOf(s.Ref) {
			outputs[row.Provider] = slices.DeleteFunc(row.Outputs, func(i int) bool { return payees[i].namesProvider() })
		}
	}
	for i, payee := range payees {
		if payee.namesProvider() {
			outputs[payee.Provider] = append(outputs[payee.Provider], i)
		}
	}
	for _, provider := range slices.Sorted(maps.Keys(outputs)) {
		a.setParcel(parcelRow{provider, s.Ref, outputs[provider]})
	}
	changed, s.Delivers = !s.Delivers, true
	return changed
}

// deliverAgain is [account.addParcels] for the batches of a list that have a payment already.
func (w *Wallet) deliverAgain(a account, batches []*batch) {
	for _, b := range batches {
		if !slices.ContainsFunc(b.payees, Payee.namesProvider) {
			continue
		}
		if s, _, found := b.latest(a); found {
			if a.addParcels(&s, b.payees) {
				a.setPayment(s)
			}
			if !s.pending() {
				w.store.announceParcels(a, s.Ref, false)
			}
		}
	}
}

// settled returns a payment whose receipts are worth delivering. A pending one has none yet.
func (a account) settled(ref money.Ref) (saved, bool) {
	s, found := a.payment(ref)
	return s, found && !s.pending() && s.mayHavePaid()
}

// settledIn returns a row's receipts, unless its payment is pending.
func (a account) settledIn(row parcelRow) []Receipt {
	if s, isSettled := a.settled(row.Ref); isSettled {
		return row.receipts(s)
	}
	return nil
}

func (row parcelRow) receipts(s saved) []Receipt {
	all := s.decode().Receipts()
	return mapAll(row.Outputs, func(i int) Receipt { return all[i] })
}

// Parcels tells of each parcel whose payment has its outcome, and of how many receipts it has.
func (s *Store) Parcels(tell func(p Parcel, receipts int)) error {
	return s.db.View(func(tx *kv.Tx) error {
		for key, text := range tx.Ascend([]byte{parcelTable}, nil) {
			var row parcelRow
			decodeRow(text, &row)
			if a := s.account(tx, ownerInKey(key)); len(a.pending(row.Ref.Digest[:])) == 0 {
				tell(Parcel{a.name, row.Provider, row.Ref}, len(row.Outputs))
			}
		}
		return nil
	})
}

func ownerInKey(key []byte) string {
	name, _, _ := strings.Cut(string(key[1:]), "\x00")
	return name
}

// OnParcel has the store call tell, which must not wait, when a call has left a parcel.
// That only saves time: some are told twice, and some are found only by [Store.Parcels], as after a crash.
//
// A parcel is early if only one site has called its payment confirmed. It is told again once that is sure. Its payee
// asks two sites itself, so sending it at once does no harm. But until then the payer's books still have the money.
func (s *Store) OnParcel(tell func(p Parcel, receipts int, isEarly bool)) { s.onParcel.Store(&tell) }

// announceParcels may be called before its change is saved, since [Store.ReceiptsIn] waits for that.
func (s *Store) announceParcels(a account, ref money.Ref, isEarly bool) {
	if tell := s.onParcel.Load(); tell != nil {
		for _, row := range a.parcelsOf(ref) {
			(*tell)(Parcel{a.name, row.Provider, ref}, len(row.Outputs), isEarly)
		}
	}
}

func (w *Wallet) announceEarly(ref money.Ref) {
	w.view(func(a account) error { // a failure only costs time
		w.store.announceParcels(a, ref, true)
		return nil
	})
}

// ReceiptsIn returns what is left of a parcel, which is nothing if it has been taken, undone or sent elsewhere.
func (s *Store) ReceiptsIn(p Parcel) (receipts []Receipt, _ error) {
	err := s.db.ViewPart(p.Owner, func(tx *kv.Tx) error {
		var row parcelRow
		if a := s.account(tx, p.Owner); load(tx, a.parcelKey(p.Ref, p.Provider), &row) {
			if s, found := a.payment(p.Ref); found {
				receipts = row.receipts(s)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return receipts, nil
}

// NoteTaken records that a parcel's provider has taken some of its receipts, and returns how many are left.
func (s *Store) NoteTaken(p Parcel, taken []Receipt) (left int, _ error) {
	isTaken := make(map[int]bool, len(taken))
	for _, r := range taken {
		isTaken[int(r.Coin.Index)] = true
	}
	err := s.db.UpdatePart(p.Owner, func(tx *kv.Tx) error {
		var row parcelRow
		if a := s.account(tx, p.Owner); load(tx, a.parcelKey(p.Ref, p.Provider), &row) && len(taken) > 0 {
			row.Outputs = slices.DeleteFunc(row.Outputs, func(i int) bool { return isTaken[i] })
			a.setParcel(row)
		}
		left = len(row.Outputs)
		return nil
	})
	return left, err
}

// recoverDeliveries is for a salvage, which keeps no index, and may have lost a parcel's payment.
func (a account) recoverDeliveries() {
	for _, r := range decodeAll[Request](a.tx.Ascend(a.key(requestTable), nil)) {
		if r.Provider != "" {
			a.indexAddress(r.To)
		}
	}
	for _, row := range decodeAll[parcelRow](a.tx.Ascend(a.key(parcelTable), nil)) {
		if _, found := a.payment(row.Ref); !found {
			a.dropParcels(row.Ref)
		}
	}
}
