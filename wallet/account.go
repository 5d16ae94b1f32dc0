package wallet

import (
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// The tables of a store. A key is the table, then the owner's name and a zero
// byte, then what is listed here. Coins are in their canonical bytes, and other values in JSON or packed (codec.go).
// Package kv seals the values, and hides the keys if the store has a passphrase.
const (
	genesisTable = 'g' // of the whole store: genesis
	// These are of the whole store too. One that has no count is of version 4 or 5: see [Store.convert].
	countTable    = 'n' // → how many lines there are
	lineTable     = 'l' // number → line
	spellingTable = 'e' // a name in its normal form → an owner's name that is not
	callerTable   = 'z' // name → callerRow
	deviceTable   = 'x' // a device's address, as text → deviceRow
	fenceTable    = 'f' // → fenceRow, and turnKey → turnRow
	heardTable    = 'H' // → heard
	cutOffTable   = 'C' // a name → cutOffRow
	addressTable  = 'A' // an address, as text → the name of its owner, if receipts may be delivered for it

	// Release 1952eb96 had a table 'U', whose rows are ignored.
	openSaleTable   = 'W' // payment id, index → its receipt, from a sale's commit until a call is about to report it
	unreportedTable = 'R' // a coin → true, if a call with no key has saved its sale, and has given up waiting for its turn
	ownerTable      = 'o' // → owner
	balanceTable    = 'b' // → totals
	// A coin enters coinTable once and stays. It is also in spendableTable, or in
	// missingTable, or an input of a pending payment, or else it has been spent.
	// All three are in order of time, so that a commit writes the same few pages
	// however many coins there are. A coin's class is the number of bits in its value.
	coinTable      = 'c' // its payment's expiry or 0 if a salvage could not find that, payment id, index → entry
	spendableTable = 's' // class, time of entry, payment id, index → coin
	missingTable   = 'm' // likewise
	heldTable      = 'h' // the expiry of an order, payment id, index, its digest unless of an earlier release → a coin that the order will redeem

	// Nobody else has the details of a payment's change, whereas a receipt can be shown again.
	paymentTable = kv.Precious // expiry, digest → saved
	pendingTable = 'q'         // digest, expiry → its ref, while the outcome is unknown

	requestTable = 'r' // address → a Request that this wallet has made
	paidTable    = 'a' // address, amount, reference → the ref of the latest payment of someone else's request, which its address alone identifies
	refundTable  = 'w' // payment id, index → owed, for a coin that did not pay its request
	keyTable     = 'k' // a caller's key → keyUse, or only the ref of the payment that was made under it
	refusedTable = 'K' // a caller's key → true, if it was given while the wallet doubted every key
	batchTable   = 'j' // a list's key, a zero byte, number → the ref of that batch's latest payment
	listsTable   = 'y' // → lists
	saleTable    = 'u' // a request's address, digest → the ref of one of its refunds

	tokenTable      = 't' // payment id, index → takenToken
	searchTable     = 'S' // payment id, index, amount → searched, while a search for that capture is unfinished
	spentTokenTable = 'v' // payment id, index, clause → the ref of the latest payment that spends a reservation

	deliveryTable = 'd' // digest → delivery, until the payee has taken the receipt
	parcelTable   = 'D' // digest, a provider's name → parcelRow, until that has taken its receipts
	orderTable    = 'i' // digest → bookedOrder
)

// An account is one owner's part of the tables, within a transaction. Its
// methods keep the balance equal to the sums of the tables.
type account struct {
	tx      *kv.Tx
	name    string
	network money.Network
}

func (s *Store) account(tx *kv.Tx, name string) account { return account{tx, name, s.genesis.Network} }

// other returns another owner's account, for which the change must run alone.
func (a account) other(name string) account {
	a.tx.Alone()
	return account{a.tx, name, a.network}
}

// totals are an account's balance, and the end of its lines.
type totals struct {
	Balance
	booked    uint64 // what the lines add up to
	last      linePlace
	dayBefore uint64 // see [line]
}

// An owner is what seldom changes of an account.
type owner struct {
	// Authority is the latest of the issuer's authority coins that this wallet knows of, if any.
	Authority *money.Coin    `json:"authority,omitempty"`
	Lineage   *money.Lineage `json:"lineage,omitempty"` // of its owner
	// Device is the condition that owns the account's coins, if its key is in a device.
	Device money.Condition `json:"device,omitzero"`
	// StaleAt is the last time, in Unix seconds, at which the wallet was known to be stale. It may lack anything from before then.
	StaleAt int64 `json:"stale_at,omitempty"`
	// Dated says that the wallet is stale, and that StaleAt has been moved on by the cluster's clock. Undated says that
	// it was accepted without that. This host's clock may have been slow, so the next time that the cluster tells must stand in.
	Dated   bool `json:"dated,omitempty"`
	Undated bool `json:"undated,omitempty"`
	// KeysOnly is set for the default owner of a store that [RestoreKeys] made. Any owner that is added may have a past.
	KeysOnly bool `json:"keys_only,omitempty"`
	// Indexed says that addressTable has the owner's address.
	Indexed  bool     `json:"indexed,omitempty"`
	Controls Controls `json:"controls,omitzero"`
}

func (a account) key(table byte, rest ...[]byte) []byte {
	length := 1 + len(a.name) + 1
	for _, part := range rest {
		length += len(part)
	}
	key := append(append(append(make([]byte, 0, length), table), a.name...), 0)
	for _, part := range rest {
		key = append(key, part...)
	}
	return key
}

func bigEndian(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func coinName(c money.Coin) []byte { return binary.BigEndian.AppendUint16(c.Payment[:], c.Index) }

func save(tx *kv.Tx, key []byte, value any) { tx.Set(key, encodeRow(value)) }

func load(tx *kv.Tx, key []byte, value any) (found bool) {
	text := tx.Get(key)
	if text != nil {
		decodeRow(text, value)
	}
	return text != nil
}

func (a account) owner() (o owner, found bool) {
	found = load(a.tx, a.key(ownerTable), &o)
	return o, found
}

func (a account) setOwner(o owner) { save(a.tx, a.key(ownerTable), o) }

func (a account) setAuthority(next money.Authority) {
	o, _ := a.owner()
	o.Authority, o.Lineage = &next.Coin, next.Lineage
	a.setOwner(o)
}

func (a account) totals() (t totals) {
	row := a.tx.Get(a.key(balanceTable))
	if row != nil && row[0] == packed { // without allocating, since a payment reads it a dozen times
		t.fields(&packer{row[1:], true})
	} else if row != nil {
		old := new(totals)
		decodeRow(row, old)
		t = *old
	}
	return t
}

func (a account) balance() Balance { return a.totals().Balance }

func (a account) adjust(change func(*Balance)) {
	t := a.totals()
	change(&t.Balance)
	save(a.tx, a.key(balanceTable), t)
}

// knows reports whether the account has ever held a coin. The coin's payment id
// is a hash of the expiry, so a coin cannot come again under another.
func (a account) knows(c money.Coin, expiry int64) bool {
	return a.tx.Get(a.coinKey(c, expiry)) != nil || a.tx.Get(a.coinKey(c, 0)) != nil
}

func (a account) coinKey(c money.Coin, expiry int64) []byte {
	return a.key(coinTable, bigEndian(uint64(expiry)), coinName(c))
}

// An entry says how a coin came to the account.
type entry struct {
	Coin []byte `json:"coin"`
	// Received is when its receipt was shown, in Unix nanoseconds. It is 0 for the wallet's own outputs.
	Received  int64  `json:"received,omitempty"`
	Reference string `json:"reference,omitempty"` // of the request to whose address it was sent
	Mismatch  string `json:"mismatch,omitempty"`  // why it did not pay that request
	// Doubtful says that it gave [ErrDoubtful]. Key, Note and Payer are what its caller gave.
	Doubtful bool   `json:"doubtful,omitempty"`
	Key      string `json:"key,omitempty"`
	Note     string `json:"note,omitempty"`
	Payer    string `json:"payer,omitempty"`
	// Digest is that of its receipt's ref. It is zero in a row of an earlier release.
	Digest money.Digest `json:"digest,omitzero"`
}

// gain makes a coin spendable, unless the account has held it before. It is the only way in, but for the change of a transfer.
func (a account) gain(c money.Coin, expiry int64, e entry) bool {
	if a.knows(c, expiry) {
		return false
	}
	e.Coin = c.Append(nil)
	save(a.tx, a.coinKey(c, expiry), e)
	a.put(spendableTable, c)
	return true
}

// held returns the coins that orders which are still valid will redeem.
func (a account) held(now time.Time) map[money.Coin]bool {
	coins := make(map[money.Coin]bool)
	for _, raw := range a.tx.Ascend(a.key(heldTable), bigEndian(uint64(now.Unix()))) {
		coins[must(money.DecodeCoin(raw))] = true
	}
	return coins
}

// maxHolding keeps a wallet's totals within 64 bits, with room to spare for the outputs of pending mints.
const maxHolding = 1 << 63

// checkRoom is for value that comes from outside. A wallet's own payments never add to what it holds.
func (a account) checkRoom(value uint64) error {
	if b := a.balance(); value > 0 && b.Spendable+b.Reserved+b.Missing > maxHolding-min(value, maxHolding) {
		return errors.New("a wallet can hold no more than 2^63: pay some to another owner, and try again")
	}
	return nil
}

// mayPay fails while the wallet knows that it is stale.
func (a account) mayPay() error { return a.balance().Err() }

const largestClass = 56

func classOf(value uint64) byte { return byte(bits.Len64(value)) }

// put adds coins to spendableTable or missingTable.
func (a account) put(table byte, coins ...money.Coin) {
	now := bigEndian(uint64(time.Now().UnixNano()))
	for _, c := range coins {
		a.tx.Set(a.key(table, []byte{classOf(c.Value)}, now, coinName(c)), c.Append(nil))
	}
	a.count(table, len(coins), valueOf(coins))
}

// take removes coins from spendableTable or missingTable, and returns those that
// were there. It is quick for the oldest of each class, which payments choose.
func (a account) take(table byte, coins ...money.Coin) (taken []money.Coin) {
	wanted := make(map[byte]map[string]money.Coin)
	for _, c := range coins {
		class := classOf(c.Value)
		if wanted[class] == nil {
			wanted[class] = make(map[string]money.Coin)
		}
		wanted[class][string(c.Append(nil))] = c
	}
	var keys [][]byte
	for class, left := range wanted {
		for key, raw := range a.tx.Ascend(a.key(table, []byte{class}), nil) {
			if c, ok := left[string(raw)]; ok {
				keys, taken = append(keys, key), append(taken, c)
				if delete(left, string(raw)); len(left) == 0 {
					break
				}
			}
		}
	}
	for _, key := range keys {
		a.tx.Set(key, nil)
	}
	a.count(table, -len(taken), -valueOf(taken))
	return taken
}

func (a account) count(table byte, coins int, value uint64) {
	if coins == 0 {
		return
	}
	alarms := table == missingTable && coins > 0 && !a.hasDevice()
	if alarms && a.mayPay() == nil {
		defer a.noteOldCopy()
	}
	a.adjust(func(b *Balance) {
		if table == spendableTable {
			b.Spendable, b.Coins = b.Spendable+value, b.Coins+coins
			return
		}
		b.Missing += value
		switch {
		case alarms && b.Stale == NotStale:
			b.Stale = CoinsMissing
		case b.Missing == 0 && b.Stale == CoinsMissing:
			if b.Stale = NotStale; fenceRowIn(a.tx).isBeaten() {
				b.Stale = OldCopy
			}
		}
	})
}

// noteOldCopy makes every account stale that is not already. They share one file, and one that only receives has no other way to find out.
func (a account) noteOldCopy() {
	a.tx.Alone()
	for _, name := range ownersIn(a.tx) {
		if other := a.other(name); other.mayPay() == nil {
			other.adjust(func(b *Balance) { b.Stale = OldCopy })
		}
	}
}

func ownersIn(tx *kv.Tx) (names []string) {
	for key := range tx.Ascend([]byte{ownerTable}, nil) {
		names = append(names, string(key[1:len(key)-1]))
	}
	return names
}

// smallest yields a table's coins from some class upwards, the oldest of each class first.
func (a account) smallest(table, class byte) iter.Seq[money.Coin] {
	return func(yield func(money.Coin) bool) {
		for _, raw := range a.tx.Ascend(a.key(table), []byte{class}) {
			if !yield(must(money.DecodeCoin(raw))) {
				return
			}
		}
	}
}

// largest yields the spendable coins from the largest class downwards, the oldest of each class first.
func (a account) largest(yield func(money.Coin) bool) {
	for class := min(classOf(a.balance().Spendable), largestClass); class > 0; class-- {
		for _, raw := range a.tx.Ascend(a.key(spendableTable, []byte{class}), nil) {
			if !yield(must(money.DecodeCoin(raw))) {
				return
			}
		}
	}
}

func (a account) paymentKey(r money.Ref) []byte {
	return a.key(paymentTable, bigEndian(uint64(r.Expiry)), r.Digest[:])
}

func (a account) payment(r money.Ref) (s saved, found bool) {
	key := a.paymentKey(r)
	if row := a.tx.Get(key); row != nil {
		return a.decodePayment(key, row), true
	}
	return saved{}, false
}

// findPayment reads the keys of all the account's payments.
func (a account) findPayment(wanted func(money.Ref) bool) (saved, bool) {
	for key, row := range a.tx.Ascend(a.key(paymentTable), nil) {
		if wanted(refAt(key[len(key)-refBytes:])) {
			return a.decodePayment(key, row), true
		}
	}
	return saved{}, false
}

func (a account) payments() (all []saved) {
	for key, row := range a.tx.Ascend(a.key(paymentTable), nil) {
		all = append(all, a.decodePayment(key, row))
	}
	return all
}

// setPayment saves a new payment, or what became of one.
func (a account) setPayment(s saved) {
	a.tx.Set(a.paymentKey(s.Ref), a.encodePayment(s))
	if s.For != nil && s.For[0] == paidTable && !s.mayHavePaid() {
		a.tx.Set(a.deliveryKey(s.Ref), nil)
	}
	if s.Delivers && !s.mayHavePaid() {
		a.dropParcels(s.Ref)
	}
	pendingKey := a.key(pendingTable, s.Ref.Digest[:], bigEndian(uint64(s.Ref.Expiry)))
	switch wasPending := a.tx.Get(pendingKey) != nil; {
	case s.pending() && !wasPending:
		save(a.tx, pendingKey, s.Ref)
		a.adjust(func(b *Balance) {
			b.Pending, b.Reserved, b.Change = b.Pending+1, b.Reserved+s.Reserved, b.Change+s.Change
		})
	case !s.pending() && wasPending:
		a.tx.Set(pendingKey, nil)
		a.adjust(func(b *Balance) {
			b.Pending, b.Reserved, b.Change = b.Pending-1, b.Reserved-s.Reserved, b.Change-s.Change
		})
	}
}

// pending returns the pending payments whose digests begin with a prefix.
func (a account) pending(prefix []byte) []money.Ref {
	return decodeAll[money.Ref](a.tx.Ascend(a.key(pendingTable, prefix), nil))
}

// isPending reports whether a payment, or another copy of the same order, is pending.
func (a account) isPending(r money.Ref) bool {
	s, found := a.payment(r) // unlike a scan, this fails if the row has been removed
	return found && s.pending() || len(a.pending(r.Digest[:])) > 0
}

func decodeAll[T any](pairs iter.Seq2[[]byte, []byte]) (all []T) {
	for _, text := range pairs {
		var value T
		decodeRow(text, &value)
		all = append(all, value)
	}
	return all
}

func (a account) request(to money.Owner) (r Request, found bool) {
	found = load(a.tx, a.key(requestTable, to.Append(nil)), &r)
	return r, found
}

func (a account) setRequest(r Request) { save(a.tx, a.key(requestTable, r.To.Append(nil)), r) }

func valueOf(coins []money.Coin) (sum uint64) {
	for _, coin := range coins {
		sum += coin.Value
	}
	return sum
}
