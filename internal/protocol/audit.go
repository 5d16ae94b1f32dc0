package protocol

import "kestrel.example/kestrel/internal/protocol/wire"

// This file holds the messages of an audit, in the order of their use.

// AuditGroup is the coordinator group that numbers audits.
const AuditGroup = 0

// maxParts is the most parts that any layout gives a shard.
const maxParts = 1 << 16

// AuditBegin asks for a new audit's number. Repeating it keeps the audit, or
// its place in the queue, alive.
type AuditBegin struct{ Nonce uint64 }

func (*AuditBegin) Kind() Kind               { return KindAuditBegin }
func (m *AuditBegin) append(b []byte) []byte { return wire.AppendUint(b, m.Nonce) }
func (m *AuditBegin) read(r *wire.Reader)    { m.Nonce = r.Uint() }

// AuditBegun replies to [AuditBegin]. Number is zero while the audit is queued.
type AuditBegun struct{ Nonce, Number uint64 }

func (*AuditBegun) Kind() Kind            { return KindAuditBegun }
func (m *AuditBegun) read(r *wire.Reader) { m.Nonce, m.Number = r.Uint(), r.Uint() }

func (m *AuditBegun) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, m.Nonce), m.Number)
}

// TallyAsk asks the validator nearest a shard to add up that shard's view.
type TallyAsk struct {
	Number uint64
	Shard  uint16
}

func (*TallyAsk) Kind() Kind            { return KindTallyAsk }
func (m *TallyAsk) read(r *wire.Reader) { m.Number, m.Shard = r.Uint(), readGroup(r) }

func (m *TallyAsk) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, m.Number), m.Shard)
}

// ViewAsk asks any replica of a shard for parts From up to To of an audit's view.
type ViewAsk struct {
	Number   uint64
	From, To int
}

func (*ViewAsk) Kind() Kind { return KindViewAsk }

func (m *ViewAsk) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.Number), m.From), m.To)
}

func (m *ViewAsk) read(r *wire.Reader) {
	m.Number, m.From, m.To = r.Uint(), r.UpTo(maxParts), r.UpTo(maxParts)
	r.Require(m.From <= m.To)
}

// View replies to [ViewAsk] with as many of the parts as fit, which is none if
// the view is not ready. They hold the hashes in Plus without those in Minus.
type View struct {
	ViewAsk
	Gone        bool // this replica will never have the view
	Plus, Minus []byte
}

func (*View) Kind() Kind   { return KindView }
func (m *View) Bytes() int { return len(m.Plus) + len(m.Minus) }

func (m *View) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBool(m.ViewAsk.append(b), m.Gone), m.Plus), m.Minus)
}

func (m *View) read(r *wire.Reader) {
	m.ViewAsk.read(r)
	m.Gone, m.Plus, m.Minus = r.Bool(), r.Bytes(), r.Bytes()
	r.Require(len(m.Plus)%HashBytes == 0 && len(m.Minus)%HashBytes == 0)
}

// Tallied replies to [TallyAsk] with the tally of the parts read so far.
type Tallied struct {
	TallyAsk
	Parts int
	Tally Tally
}

func (*Tallied) Kind() Kind { return KindTallied }

func (m *Tallied) append(b []byte) []byte {
	b = m.Tally.Value.Append(wire.AppendUint(m.TallyAsk.append(b), m.Parts))
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.Tally.Coins), m.Tally.Worthless), m.Tally.Unreadable)
}

func (m *Tallied) read(r *wire.Reader) {
	m.TallyAsk.read(r)
	m.Parts = r.UpTo(maxParts)
	m.Tally.Value.Read(r)
	m.Tally.Coins, m.Tally.Worthless, m.Tally.Unreadable = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
}

// SupplyAsk asks a coordinator what was minted and redeemed in a cut. It is
// sent only after every shard's view has been read.
type SupplyAsk struct{ Number uint64 }

func (*SupplyAsk) Kind() Kind               { return KindSupplyAsk }
func (m *SupplyAsk) append(b []byte) []byte { return wire.AppendUint(b, m.Number) }
func (m *SupplyAsk) read(r *wire.Reader)    { m.Number = r.Uint() }

// Supply replies to [SupplyAsk].
type Supply struct {
	Number           uint64
	Minted, Redeemed Sum
}

func (*Supply) Kind() Kind               { return KindSupply }
func (m *Supply) append(b []byte) []byte { return m.Append(b) }
func (m *Supply) read(r *wire.Reader)    { m.Read(r) }

// Append appends the encoding of m's fields to b.
func (m *Supply) Append(b []byte) []byte {
	return m.Redeemed.Append(m.Minted.Append(wire.AppendUint(b, m.Number)))
}

// Read is the inverse of [Supply.Append].
func (m *Supply) Read(r *wire.Reader) {
	m.Number = r.Uint()
	m.Minted.Read(r)
	m.Redeemed.Read(r)
}

// Add adds another supply's amounts to m's.
func (m *Supply) Add(other Supply) {
	m.Minted, m.Redeemed = m.Minted.Plus(other.Minted), m.Redeemed.Plus(other.Redeemed)
}

// AuditEnd lets the next audit begin.
type AuditEnd struct{ Nonce uint64 }

func (*AuditEnd) Kind() Kind               { return KindAuditEnd }
func (m *AuditEnd) append(b []byte) []byte { return wire.AppendUint(b, m.Nonce) }
func (m *AuditEnd) read(r *wire.Reader)    { m.Nonce = r.Uint() }

// Append appends the sum's encoding to b.
func (s *Sum) Append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, s.Hi), s.Lo) }

// Read is the inverse of [Sum.Append].
func (s *Sum) Read(r *wire.Reader) { s.Hi, s.Lo = r.Uint(), r.Uint() }
