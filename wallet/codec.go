package wallet

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// The rows that every payment writes are packed, and begin with this byte. All others are in JSON, as every row was up to version 5.
const packed = 1

// A packer writes a row's fields or reads them, so that one function describes both. It panics if the bytes run out.
type packer struct {
	bytes   []byte
	reading bool
}

func pack(fields func(*packer)) []byte {
	p := packer{bytes: append(make([]byte, 0, 96), packed)}
	fields(&p)
	return p.bytes
}

func unpack(row []byte, fields func(*packer)) { fields(&packer{row[1:], true}) }

func number[N ~uint8 | ~uint16 | ~int32 | ~int | ~int64 | ~uint64](p *packer, n *N) {
	if !p.reading {
		p.bytes = binary.AppendUvarint(p.bytes, uint64(*n))
		return
	}
	value, size := binary.Uvarint(p.bytes)
	*n, p.bytes = N(value), p.bytes[size:]
}

func (p *packer) fixed(b []byte) {
	if p.reading {
		p.bytes = p.bytes[copy(b, p.bytes[:len(b)]):]
	} else {
		p.bytes = append(p.bytes, b...)
	}
}

func text[S ~string](p *packer, s *S) {
	length := len(*s)
	if number(p, &length); p.reading {
		*s, p.bytes = S(p.bytes[:length]), p.bytes[length:]
	} else {
		p.bytes = append(p.bytes, *s...)
	}
}

// flag returns the flag that it has written or read.
func (p *packer) flag(set bool) bool {
	var b [1]byte
	if set {
		b[0] = 1
	}
	p.fixed(b[:])
	return b[0] == 1
}

func each[T any](p *packer, items *[]T, fields func(*T)) {
	count := len(*items)
	if number(p, &count); p.reading && count > 0 {
		*items = make([]T, count)
	}
	for i := range *items {
		fields(&(*items)[i])
	}
}

func (p *packer) ref(r *money.Ref) {
	number(p, &r.Expiry)
	p.fixed(r.Digest[:])
}

// output leaves out an owner that is the same as one before it.
func (p *packer) output(o *money.Output, usual money.Owner) {
	number(p, &o.KeyVersion)
	number(p, &o.Value)
	if p.flag(o.Owner == usual) {
		o.Owner = usual
		return
	}
	raw := string(o.Owner.Append(nil))
	if text(p, &raw); p.reading {
		const beforeOwner = len(money.ID{}) + 2 + 1 + 8
		o.Owner = must(money.DecodeCoin(append(make([]byte, beforeOwner), raw...))).Owner
	}
}

func (t *totals) fields(p *packer) {
	for _, n := range []*uint64{&t.Spendable, &t.Reserved, &t.Change, &t.Missing, &t.booked, &t.last.number, &t.dayBefore} {
		whole := binary.BigEndian.AppendUint64(make([]byte, 0, 8), *n) // so that the row keeps its length, and its page does not split
		p.fixed(whole)
		*n = binary.BigEndian.Uint64(whole)
	}
	number(p, &t.Coins)
	number(p, &t.Pending)
	number(p, &t.last.time)
	text(p, &t.Stale)
}

func encodeRow(value any) []byte {
	switch v := value.(type) {
	case money.Ref:
		return pack(func(p *packer) { p.ref(&v) })
	case *money.Ref:
		return encodeRow(*v)
	case totals:
		return pack(v.fields)
	}
	return must(json.Marshal(value))
}

func decodeRow(row []byte, value any) {
	switch v := value.(type) {
	case *money.Ref:
		if row[0] == packed {
			unpack(row, func(p *packer) { p.ref(v) })
			return
		}
	case *totals:
		if row[0] == packed {
			unpack(row, v.fields)
			return
		}
	}
	must(0, json.Unmarshal(row, value))
}

// reference returns what a payment says of its nth payee.
func (s saved) reference(n int) string {
	if n < len(s.References) {
		return s.References[n]
	}
	return ""
}

// transferFields packs a transfer that has no rivals. What its row's key and its own outputs show is left out.
func (a account) transferFields(p *packer, s *saved, transfer *money.Payment) {
	nanoseconds := s.Time.UnixNano()
	number(p, &nanoseconds)
	number(p, (*int32)(&s.Reason))
	number(p, &s.Reserved)
	number(p, &s.Change)
	number(p, &s.Try)
	s.Delivers = p.flag(s.Delivers)
	number(p, &transfer.Nonce)
	var payer money.Owner
	each(p, &transfer.Inputs, func(c *money.Coin) {
		p.fixed(c.Payment[:])
		number(p, &c.Index)
		p.output(&c.Output, payer)
		payer = c.Owner
	})
	each(p, &transfer.Outputs, func(o *money.Output) { p.output(o, payer) })
	each(p, &s.References, func(reference *string) { text(p, reference) })
	first := transfer.Outputs[0]
	paysRequest := a.paidKey(first.Owner, first.Value, s.reference(0))
	if !p.flag(bytes.Equal(s.For, paysRequest)) {
		row := string(s.For)
		if text(p, &row); row != "" {
			s.For = []byte(row)
		}
	} else {
		s.For = paysRequest
	}
	text(p, &s.Key.Name)
	if p.reading && len(p.bytes) > 0 {
		transfer.Format = money.Format3
	}
	if transfer.Format == money.Format3 {
		p.fixed(transfer.Secret[:])
	}
	if s.Time = time.Unix(0, nanoseconds); s.Key.Name != "" {
		s.Key.Terms = terms{To: first.Owner, Amount: first.Value, Reference: s.reference(0)}
		if s.For != nil {
			s.Key.Terms.Request, s.Key.Terms.Reference = s.reference(0), ""
		}
	}
}

func (a account) encodePayment(s saved) []byte {
	p := s.decode().Payment
	if plain := p.Kind == money.Transfer && len(p.Consents) == 0 && s.Reserves == (money.Condition{}); plain && s.Cancels == nil && s.Rivals == nil && !s.Undone && s.Reason != api.Reason_REASON_UNSPECIFIED {
		unpacked := s
		row := pack(func(into *packer) { a.transferFields(into, &unpacked, &p) })
		if unpacked.Key == s.Key { // a refund's terms say more than its outputs
			return row
		}
	}
	return encodeRow(s)
}

func (a account) decodePayment(key, row []byte) (s saved) {
	if row[0] != packed {
		decodeRow(row, &s)
		return s
	}
	s.Ref = refAt(key[len(key)-refBytes:])
	transfer := money.Payment{Network: a.network, Expiry: s.Ref.Expiry}
	unpack(row, func(p *packer) { a.transferFields(p, &s, &transfer) })
	s.Bytes, s.References = transfer.Encode(), slices.Clip(s.References)
	return s
}
