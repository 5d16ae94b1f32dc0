package money

import (
	"encoding/binary"
	"slices"
)

// The least that each item takes up, which bounds what a count can make us allocate.
const (
	minOutputBytes = 1 + 8 + 1 + len(PublicKey{})
	minCoinBytes   = len(ID{}) + 2 + minOutputBytes
	signatureBytes = len(PublicKey{}) + len(Signature{}.Bytes)
)

// Encode returns the payment's canonical bytes.
func (p *Payment) Encode() []byte {
	const fixedBytes = 82
	size := fixedBytes + len(p.Inputs)*minCoinBytes + len(p.Outputs)*minOutputBytes + len(p.Signatures)*signatureBytes
	return p.Append(make([]byte, 0, size))
}

// Append appends the payment's canonical bytes to dst.
func (p *Payment) Append(dst []byte) []byte {
	if dst = p.appendWithoutLineage(dst); p.hasLineage() {
		dst = p.Lineage.append(dst)
	}
	return dst
}

func (p *Payment) hasLineage() bool { return p.Format == Format3 && p.Kind != Transfer }

func (p *Payment) appendWithoutLineage(dst []byte) []byte {
	if dst = append(dst, p.Format.Byte()); p.Format == Format3 {
		dst = append(append(dst, byte(p.countP256())), p.Secret[:]...)
	}
	dst = append(dst, p.Network[:]...)
	dst = binary.BigEndian.AppendUint64(dst, uint64(p.Expiry))
	dst = p.appendBody(dst)
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(p.Signatures)))
	for i := range p.Signatures {
		dst = append(dst, p.Signatures[i].Key[:]...)
		dst = append(dst, p.Signatures[i].Bytes[:]...)
	}
	if p.Format == Format3 {
		dst = append(dst, byte(len(p.Consents)))
		for i := range p.Consents {
			dst = p.Consents[i].append(dst)
		}
	}
	return dst
}

func (p *Payment) appendBody(dst []byte) []byte {
	dst = p.appendUpToOutputs(dst)
	for i := range p.Outputs {
		dst = p.Outputs[i].append(dst)
	}
	return dst
}

func (p *Payment) appendUpToOutputs(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, p.Nonce)
	dst = append(dst, byte(p.Kind))
	dst = binary.BigEndian.AppendUint64(dst, p.Amount)
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(p.Inputs)))
	for i := range p.Inputs {
		dst = p.Inputs[i].Append(dst)
	}
	return binary.BigEndian.AppendUint16(dst, uint16(len(p.Outputs)))
}

// Decode replaces p with the payment in raw, and returns its Ref. It reuses p's
// slices, so that it seldom allocates, and keeps no reference to raw. Its error
// is an [*Error]. A payment that decodes has yet to pass [Payment.Check].
func (p *Payment) Decode(raw []byte) (Ref, error) {
	body, err := p.decode(raw)
	if err != nil {
		return Ref{}, err
	}
	if p.Format == Format3 {
		return p.Ref(), nil
	}
	return Ref{p.Expiry, hashOf(bodyDomain, body)}, nil
}

// decode returns the part of raw that is the payment's body.
func (p *Payment) decode(raw []byte) (body []byte, err error) {
	if len(raw) > MaxPaymentBytes {
		return nil, invalid(TooLarge, "the payment has %d bytes and the limit is %d: split it", len(raw), MaxPaymentBytes)
	}
	r := reader{rest: raw}
	if body = r.withoutLineage(p); p.hasLineage() {
		p.Lineage = r.lineage()
	}
	return body, r.end()
}

func (r *reader) withoutLineage(p *Payment) (body []byte) {
	var p256 uint8
	p.Secret, p.Consents, p.Lineage = Secret{}, p.Consents[:0], nil
	if p.Format = r.format(); p.Format == Format3 {
		p256, p.Secret = r.uint8(), Secret(r.next(len(p.Secret)))
	}
	p.Network = r.bytes32()
	p.Expiry = int64(r.uint64())
	body = r.body(p)
	p.Signatures = resize(p.Signatures, r.count("signatures", MaxSignatures, signatureBytes))
	for i := range p.Signatures {
		s := &p.Signatures[i]
		s.Key, s.Bytes = r.bytes32(), [len(s.Bytes)]byte(r.next(len(s.Bytes)))
	}
	if p.Format == Format3 {
		r.consents(p, int(p256))
	}
	return body
}

// consents takes the number of P-256 signatures that the payment has stated, and has been priced by.
func (r *reader) consents(p *Payment, p256 int) {
	n := int(r.uint8())
	if n > MaxConsents {
		r.fail(TooLarge, "the payment has %d consents and the limit is %d: split it", n, MaxConsents)
		return
	}
	p.Consents = resize(p.Consents, n)
	for i := 0; i < n && r.err == nil; i++ {
		r.consent(&p.Consents[i])
	}
	if p.countP256() != p256 {
		r.fail(Malformed, "the second byte must be the number of P-256 signatures")
	}
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// A reader remembers its first error, after which it has nothing more to give.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(reason Reason, format string, args ...any) {
	if r.err == nil {
		r.err = invalid(reason, format, args...)
	}
	r.rest = nil
}

func (r *reader) has(n int) bool {
	if len(r.rest) < n {
		r.fail(Malformed, "the bytes end too soon")
	}
	return r.err == nil
}

func (r *reader) end() error {
	if len(r.rest) > 0 {
		r.fail(Malformed, "%d bytes are left over at the end", len(r.rest))
	}
	return r.err
}

// next returns the next n bytes, or zeros if there are too few.
func (r *reader) next(n int) (field []byte) {
	if len(r.rest) < n {
		return r.endedBefore(n)
	}
	field, r.rest = r.rest[:n], r.rest[n:]
	return field
}

func (r *reader) endedBefore(n int) []byte {
	r.has(n)
	return make([]byte, n)
}

func (r *reader) uint8() uint8      { return r.next(1)[0] }
func (r *reader) uint16() uint16    { return binary.BigEndian.Uint16(r.next(2)) }
func (r *reader) uint64() uint64    { return binary.BigEndian.Uint64(r.next(8)) }
func (r *reader) bytes32() [32]byte { return [32]byte(r.next(32)) }

func (r *reader) count(what string, limit, minItemBytes int) int {
	n := int(r.uint16())
	if n > limit {
		r.fail(TooLarge, "the payment has %d %s and the limit is %d: split it", n, what, limit)
	}
	if !r.has(n * minItemBytes) {
		return 0
	}
	return n
}

// since returns what has been read since the rest was start.
func (r *reader) since(start []byte) []byte { return start[:len(start)-len(r.rest)] }

func (r *reader) format() Format {
	version := r.uint8()
	if version == Format3.Byte() {
		return Format3
	}
	if version != Format1.Byte() {
		r.fail(WrongVersion, "the payment is in format %d: write it in format 1 or 3", version)
	}
	return Format1
}

// body returns the bytes that it has read.
func (r *reader) body(p *Payment) []byte {
	start := r.rest
	p.Nonce = r.uint64()
	p.Kind = Kind(r.uint8())
	p.Amount = r.uint64()
	p.Inputs = resize(p.Inputs, r.count("inputs", MaxInputs, minCoinBytes))
	for i := range p.Inputs {
		r.coin(&p.Inputs[i])
	}
	p.Outputs = resize(p.Outputs, r.count("outputs", MaxOutputs, minOutputBytes))
	for i := range p.Outputs {
		r.output(&p.Outputs[i])
	}
	return r.since(start)
}

func (r *reader) coin(c *Coin) {
	c.Payment = r.bytes32()
	c.Index = r.uint16()
	r.output(&c.Output)
}

func (r *reader) output(o *Output) {
	o.KeyVersion = r.uint8()
	o.Value = r.uint64()
	r.owner(&o.Owner)
}

func (r *reader) owner(o *Owner) {
	switch kind := r.uint8(); kind {
	case ownerSingle:
		o.single, o.shared = r.bytes32(), ""
	case ownerShared:
		*o = Owner{shared: r.sharedOwner()}
	default:
		*o = Owner{}
		r.fail(Malformed, "%d is not a type of owner", kind)
	}
}

func (r *reader) sharedOwner() string {
	start := r.rest
	m, n := r.uint8(), r.uint8()
	if m < 1 || m > n || n < 2 || n > MaxOwnerKeys {
		r.fail(Malformed, "a shared owner cannot be %d of %d keys", m, n)
	}
	var last, key PublicKey
	for i := range n {
		key = r.bytes32()
		if i > 0 && last.compare(key) >= 0 {
			r.fail(Malformed, "an owner's keys must be distinct, and in ascending order")
		}
		last = key
	}
	if r.err != nil {
		return ""
	}
	return string(r.since(start))
}
