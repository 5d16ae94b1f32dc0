package wallet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// Whatever changes what an owner holds writes a line, in the same commit. The lines of all owners are numbered in one
// sequence, which is the feed. Each names its owner's line before it, and those links are the owner's statement.

// A LineKind says why an owner's money changed.
type LineKind string

const (
	LinePaid     LineKind = "paid"
	LineReceived LineKind = "received"
	LineMinted   LineKind = "minted"
	LineRedeemed LineKind = "redeemed"
	// LineReserved is for money that is set aside for a merchant. What the merchant gives back is received, and what the payer takes back is reclaimed.
	LineReserved  LineKind = "reserved"
	LineCaptured  LineKind = "captured"
	LineReclaimed LineKind = "reclaimed"
	// LineAdjusted is for coins that were found missing or came back, and for whatever else no payment explains.
	LineAdjusted LineKind = "adjusted"
)

var lineKinds = []LineKind{LinePaid, LineReceived, LineMinted, LineRedeemed, LineAdjusted, LineReserved, LineCaptured, LineReclaimed}

// A Line is one change to what an owner holds.
type Line struct {
	// Cursor is the line's place, for [Store.Feed] and [Period].
	Cursor string
	Owner  string
	Time   time.Time // when the wallet learnt of it
	Kind   LineKind
	// One of In and Out is 0. Balance is what the owner held afterwards, both spendable and reserved.
	In, Out, Balance uint64
	Reference        string
	// Counterparty is the payee's address, or the payer as named by [FromPayer]. A coin does not say who sent it.
	Counterparty string
	Key          string   // the caller's, if any
	Payment      money.ID // zero for an adjustment
	Receipt      string   // for the payee of a line that is paid; the token, if it is reserved
}

// ErrCursor means that a cursor is not one of this store's.
var ErrCursor = errors.New("the cursor names no line of this wallet file: if it was salvaged or put back from an old copy, compare your books with its statements, and read the feed from the start")

// MaxLines bounds the lines that one call returns.
const MaxLines = 10_000

type linePlace struct {
	number uint64 // from 1
	time   int64  // in Unix nanoseconds, which also tells apart two histories
}

func (p linePlace) String() string { return fmt.Sprintf("%d-%d", p.number, p.time) }

func dayOf(nanoseconds int64) int64 { return nanoseconds / int64(24*time.Hour) }

// A line is a [Line] in the store. It points to the row of its payment or coin for the rest.
type line struct {
	linePlace
	owner             string
	kind              LineKind
	in, out, balance  uint64
	before, dayBefore uint64    // the owner's last line, and its last from an earlier day in UTC
	ref               money.Ref // of a coin that was received, the digest is its payment's id
	output            uint16
}

func (l *line) fields(p *packer) {
	kind := slices.Index(lineKinds, l.kind)
	number(p, &kind)
	l.kind = lineKinds[kind]
	text(p, &l.owner)
	number(p, &l.time)
	for _, n := range []*uint64{&l.in, &l.out, &l.balance, &l.before, &l.dayBefore} {
		number(p, n)
	}
	p.ref(&l.ref)
	number(p, &l.output)
}

func lineKey(number uint64) []byte { return append([]byte{lineTable}, bigEndian(number)...) }

func readLine(tx *kv.Tx, number uint64) (l line, found bool) {
	row := tx.Get(lineKey(number))
	if l.number = number; row != nil {
		unpack(row, l.fields)
	}
	return l, row != nil
}

// lastLineAt returns the start of 1970 for a store that has no line.
func lastLineAt(tx *kv.Tx) time.Time {
	last, _ := readLine(tx, binary.BigEndian.Uint64(tx.Get([]byte{countTable})))
	return time.Unix(0, last.time)
}

// linesPart is the part of the store that has the lines.
const linesPart = "lines"

// post writes some lines. Call it last in a change, since it holds up those of other owners.
func (a account) post(lines ...line) {
	if len(lines) == 0 {
		return
	}
	t, now := a.totals(), a.now()
	a.tx.Also(linesPart)
	count := binary.BigEndian.Uint64(a.tx.Get([]byte{countTable}))
	for _, l := range lines {
		count++
		l.linePlace = linePlace{count, max(cmp.Or(l.time, now.UnixNano()), t.last.time)}
		if dayOf(l.time) != dayOf(t.last.time) {
			t.dayBefore = t.last.number
		}
		t.booked += l.in - l.out
		l.owner, l.balance, l.before, l.dayBefore, t.last = a.name, t.booked, t.last.number, t.dayBefore, l.linePlace
		a.tx.Set(lineKey(count), pack(l.fields))
	}
	a.tx.Set([]byte{countTable}, bigEndian(count))
	save(a.tx, a.key(balanceTable), t)
}

// explain posts lines, after an adjustment if they would take the balance below zero.
func (a account) explain(lines ...line) {
	booked := a.totals().booked
	for i := 0; i < len(lines); i++ {
		if l := lines[i]; l.out > booked {
			lines = slices.Insert(lines, i, line{linePlace: l.linePlace, kind: LineAdjusted, in: l.out - booked})
		}
		booked += lines[i].in - lines[i].out
	}
	a.post(lines...)
}

// reconcile ends every change, so that an owner's lines always add up to what it holds.
func (a account) reconcile() {
	t := a.totals()
	if held := t.Spendable + t.Reserved; held != t.booked {
		a.post(line{kind: LineAdjusted, in: held - min(held, t.booked), out: t.booked - min(held, t.booked)})
	}
}

// linesOf returns the lines of a confirmed payment. What it pays to the owner's own address changes nothing, unless it is minted.
func (a account) linesOf(s saved, p money.Payment, own money.Owner, at int64) (lines []line) {
	add := func(l line) {
		if l.time, l.ref = at, s.Ref; l.in+l.out > 0 {
			lines = append(lines, l)
		}
	}
	switch kind, _, spendsReserved := (Payment{Payment: p}).SpendsReservation(); {
	case p.Kind == money.Mint:
		add(line{kind: LineMinted, in: a.unreceived(p, own)})
	case p.Kind == money.Redeem:
		add(line{kind: LineRedeemed, out: p.Amount})
	case spendsReserved:
		add(line{kind: kind, in: a.unreceived(p, own)})
	case s.Reserves != money.Condition{}:
		add(line{kind: LineReserved, out: p.Outputs[0].Value})
	default:
		for i, o := range p.Outputs {
			if o.Owner != own {
				add(line{kind: LinePaid, out: o.Value, output: uint16(i)})
			}
		}
	}
	return lines
}

// unreceived returns what a payment gives the owner, less the coins that came by their receipts, which have lines of their own.
func (a account) unreceived(p money.Payment, own money.Owner) uint64 {
	return valueOf(slices.DeleteFunc(outputsTo(p, own), func(c money.Coin) bool {
		var e entry
		return load(a.tx, a.coinKey(c, p.Expiry), &e) && e.Received != 0
	}))
}

func lineOfCoin(c money.Coin, expiry, at int64) line {
	return line{linePlace: linePlace{time: at}, kind: LineReceived, in: c.Value, ref: money.Ref{Expiry: expiry, Digest: money.Digest(c.Payment)}, output: c.Index}
}

// writeLines gives lines to an account that has none, from its payments and receipts.
func (a account) writeLines(own func() money.Owner) {
	var lines []line
	for _, s := range a.payments() {
		if s.confirmed() {
			lines = append(lines, a.linesOf(s, s.decode().Payment, own(), s.Time.UnixNano())...)
		}
	}
	for key, row := range a.tx.Ascend(a.key(coinTable), nil) {
		var e entry
		if decodeRow(row, &e); e.Received != 0 {
			lines = append(lines, lineOfCoin(must(money.DecodeCoin(e.Coin)), int64(binary.BigEndian.Uint64(key[len(a.key(coinTable)):])), e.Received))
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.time, b.time) })
	a.adjust(func(*Balance) {}) // which packs the row, so that no older program acts on it
	a.explain(lines...)
	a.reconcile()
}

// A lineReader remembers the last payment that it read, since the lines of a list share one.
type lineReader struct {
	store   *Store
	tx      *kv.Tx
	owner   string
	saved   saved
	payment money.Payment
	id      money.ID
}

func (r *lineReader) expand(l line) Line {
	whole := Line{Cursor: l.linePlace.String(), Owner: l.owner, Time: time.Unix(0, l.time).UTC(), Kind: l.kind, In: l.in, Out: l.out, Balance: l.balance}
	a := r.store.account(r.tx, l.owner)
	switch l.kind {
	case LineAdjusted:
	case LineReceived:
		var e entry
		whole.Payment = money.ID(l.ref.Digest)
		load(r.tx, a.coinKey(money.Coin{Payment: whole.Payment, Index: l.output}, l.ref.Expiry), &e)
		whole.Reference, whole.Counterparty, whole.Key = cmp.Or(e.Reference, e.Note), e.Payer, e.Key
	default:
		if r.saved.Ref != l.ref || r.owner != l.owner {
			r.saved, _ = a.payment(l.ref)
			r.payment = r.saved.decode().Payment
			r.owner, r.id = l.owner, r.payment.ID()
		}
		whole.Payment, whole.Key = r.id, cmp.Or(r.saved.Key.Name, listOfBatch(r.saved.For))
		if l.kind == LinePaid {
			coin := r.payment.Coin(r.id, int(l.output))
			whole.Reference, whole.Counterparty, whole.Receipt = r.saved.reference(int(l.output)), coin.Owner.String(), Receipt{l.ref, coin}.String()
		} else if t, reserves := (Payment{Payment: r.payment, Reserves: r.saved.Reserves}).Token(); reserves {
			whole.Reference, whole.Counterparty, whole.Receipt = r.saved.reference(0), t.Merchant().String(), t.String()
		}
	}
	return whole
}

func lineAt(tx *kv.Tx, cursor string) (line, error) {
	var place linePlace
	fmt.Sscanf(cursor, "%d-%d", &place.number, &place.time)
	if place.String() != cursor { // no store gave it, so it is no sign of lost history
		return line{}, invalid(errors.New("that is not a cursor: give one exactly as it was returned, or none"))
	}
	if l, found := readLine(tx, place.number); found && l.linePlace.String() == cursor {
		return l, nil
	}
	return line{}, ErrCursor
}

func lineLimit(limit int) int { return min(cmp.Or(max(limit, 0), MaxLines), MaxLines) }

// Feed returns every owner's lines after a cursor, oldest first, or from the start for "". It returns only lines that are
// saved, so a reader that keeps its last line's cursor misses none and gets none twice. A limit of 0 means [MaxLines].
func (s *Store) Feed(after string, limit int) (lines []Line, _ error) {
	err := s.db.View(func(tx *kv.Tx) (err error) {
		var last line
		if after != "" {
			if last, err = lineAt(tx, after); err != nil {
				return err
			}
		}
		reader := lineReader{store: s, tx: tx}
		for found := true; found && len(lines) < lineLimit(limit); {
			if last, found = readLine(tx, last.number+1); found {
				lines = append(lines, reader.expand(last))
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lines, nil
}

// A Period chooses the lines of a statement.
type Period struct {
	// Lines are from From on, and before Until. A zero time is no bound.
	From, Until time.Time
	// Before, if set, is the cursor of the last line that an earlier call returned.
	Before string
	Limit  int // 0 means [MaxLines]
}

// Statement returns the wallet's lines in a period, newest first. If it returns as many as the limit, there may be more.
func (w *Wallet) Statement(period Period) ([]Line, error) {
	var badCursor error
	lines, err := list(w, func(a account) (lines []Line) {
		next, reader := a.totals().last.number, lineReader{store: w.store, tx: a.tx}
		if period.Before != "" {
			l, err := lineAt(a.tx, period.Before)
			if next = l.before; err != nil || l.owner != w.name {
				next, badCursor = 0, cmp.Or(err, invalid(errors.New("that cursor is of another owner's statement")))
			}
		}
		for next != 0 && len(lines) < lineLimit(period.Limit) {
			l, _ := readLine(a.tx, next)
			switch at := time.Unix(0, l.time); {
			case at.Before(period.From):
				return lines
			case period.Until.IsZero() || at.Before(period.Until):
				lines, next = append(lines, reader.expand(l)), l.before
			case at.Truncate(24 * time.Hour).Before(period.Until):
				next = l.before
			default:
				next = l.dayBefore
			}
		}
		return lines
	})
	return lines, cmp.Or(err, badCursor)
}
