package protocol

import (
	"math"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// This file holds the messages of an audit, in the order of their use.

// AuditGroup is the coordinator group that numbers audits, and moves of ranges too.
const AuditGroup = 0

// maxParts is the most parts that any layout gives a shard.
const maxParts = 1 << 16

// AuditBegin asks for the next audit's number, which everyone who waits will share.
// Repeating it keeps the request alive.
type AuditBegin struct {
	Nonce   uint64
	Reading uint64 // the number that this request has been given, while that audit makes progress. A new leader lets it go on.
}

func (*AuditBegin) Kind() Kind           { return KindAuditBegin }
func (m *AuditBegin) Code(c *wire.Codec) { wire.Numbers(c, &m.Nonce, &m.Reading) }

// AuditBegun replies to [AuditBegin]. Number is zero while the audit is queued.
// One without a nonce shows only that the leader is alive: its queue is stuck, so the wait is no progress.
type AuditBegun struct {
	Nonce, Number uint64
	Shards        []uint16 // that own ranges at this audit's cut
}

func (*AuditBegun) Kind() Kind { return KindAuditBegun }

func (m *AuditBegun) Code(c *wire.Codec) {
	wire.Numbers(c, &m.Nonce, &m.Number)
	wire.Enums(c, &m.Shards, math.MaxUint16)
}

// TallyAsk asks a validator to add up some parts of a shard's view, as read from the
// replica at one site. Repeating it keeps the work alive.
type TallyAsk struct {
	ViewAsk
	Shard uint16
	Site  Site
	// KeyVersion is the last version of the coin key that is in use, by the sender's map. An earlier release leaves it out.
	KeyVersion uint8
}

func (*TallyAsk) Kind() Kind { return KindTallyAsk }

func (m *TallyAsk) Code(c *wire.Codec) {
	c.Record(m.ViewAsk.Code)
	wire.Number(c, &m.Shard)
	wire.UpTo(c, &m.Site, Sites-1)
	if c.Reading() || m.KeyVersion != 0 {
		c.Added(func(c *wire.Codec) { wire.Number(c, &m.KeyVersion) })
	}
}

// SameWork reports whether two senders speak of the same parts of one view, read at one replica.
func (m TallyAsk) SameWork(other TallyAsk) bool {
	m.KeyVersion = other.KeyVersion
	return m == other
}

// Replica returns the replica that is to be read.
func (m *TallyAsk) Replica() Node { return Node{Role: Shard, Group: m.Shard, Site: m.Site} }

// ViewAsk asks any replica of a shard for parts From up to To of an audit's view.
type ViewAsk struct {
	Number   uint64
	From, To int
	Piece    int // at which to begin in part From
}

// Pieces is how many pieces a part has. They let a part that is too large for one frame be read in several.
const Pieces = 256

// Piece returns the piece of its part in which a coin is.
func (h *Hash) Piece() int { return int(h[6]) }

func (*ViewAsk) Kind() Kind { return KindViewAsk }

func (m *ViewAsk) Code(c *wire.Codec) {
	wire.Number(c, &m.Number)
	wire.UpTo(c, &m.From, maxParts)
	wire.UpTo(c, &m.To, maxParts)
	wire.UpTo(c, &m.Piece, Pieces-1)
	c.Require(m.From <= m.To)
}

// View replies to [ViewAsk] with as many of the parts as fit, which is none if
// the view is not ready. They hold the hashes in Plus without those in Minus.
type View struct {
	ViewAsk
	NextPiece   int  // the first of part To that it does not hold
	Gone        bool // this replica will never have the view
	Plus, Minus []byte
	Owned       int // how many of the parts that it ends are of ranges which the shard owns
}

func (*View) Kind() Kind   { return KindView }
func (m *View) Bytes() int { return len(m.Plus) + len(m.Minus) }

func (m *View) Code(c *wire.Codec) {
	c.Record(m.ViewAsk.Code)
	wire.UpTo(c, &m.NextPiece, Pieces-1)
	c.Bools(&m.Gone)
	codeFolded(c, &m.Plus)
	codeFolded(c, &m.Minus)
	wire.UpTo(c, &m.Owned, maxParts)
}

// codeFolded codes hashes that are laid end to end, and leaves out the bytes that [Hash.Fold] has cleared.
func codeFolded(c *wire.Codec, hashes *[]byte) {
	const head, tail, folded = 16, 8, 24
	if !c.Since(release.Columns) {
		c.Packed(hashes, HashBytes)
		return
	}
	count := len(*hashes) / HashBytes
	wire.UpTo(c, &count, len(c.Unread()))
	short := c.Span(count * folded)
	if c.Reading() && len(short) > 0 {
		*hashes = make([]byte, count*HashBytes)
	}
	for long := *hashes; len(short) >= folded && len(long) >= HashBytes; short, long = short[folded:], long[HashBytes:] {
		if c.Reading() {
			*(*[head]byte)(long), *(*[tail]byte)(long[HashBytes-tail:]) = [head]byte(short), [tail]byte(short[head:])
		} else {
			*(*[head]byte)(short), *(*[tail]byte)(short[head:]) = [head]byte(long), [tail]byte(long[HashBytes-tail:])
		}
	}
}

// Tallied replies to [TallyAsk] with the tally of the parts read so far.
type Tallied struct {
	TallyAsk
	Next      int  // the first part that is not in the tally
	NextPiece int  // how far that part has been read, which only shows progress
	Gone      bool // the replica will never have the view
	Tally     Tally
	Owned     int // the sum of [View.Owned]
}

func (*Tallied) Kind() Kind { return KindTallied }

func (m *Tallied) Code(c *wire.Codec) {
	c.Record(m.TallyAsk.Code)
	wire.UpTo(c, &m.Next, m.To)
	wire.UpTo(c, &m.NextPiece, Pieces-1)
	c.Bools(&m.Gone)
	wire.Numbers(c, &m.Tally.Value.Hi, &m.Tally.Value.Lo)
	wire.Numbers(c, &m.Tally.Coins, &m.Tally.Worthless, &m.Tally.Unreadable)
	wire.UpTo(c, &m.Owned, maxParts)
}

// SupplyAsk asks a coordinator what was minted and redeemed in a cut. It is
// sent only after every shard's view has been read.
type SupplyAsk struct {
	Number uint64
	Nonce  uint64 // drawn after that, and echoed in each [OwnSupply]
}

func (*SupplyAsk) Kind() Kind           { return KindSupplyAsk }
func (m *SupplyAsk) Code(c *wire.Codec) { wire.Numbers(c, &m.Number, &m.Nonce) }

// Supply replies to [SupplyAsk].
type Supply struct {
	Number           uint64
	Minted, Redeemed Sum
	Homes            int // how many coordinator groups the sender's log knows to be homes, all of which must be asked
}

func (*Supply) Kind() Kind { return KindSupply }
func (m *Supply) Code(c *wire.Codec) {
	wire.Numbers(c, &m.Number, &m.Minted.Hi, &m.Minted.Lo, &m.Redeemed.Hi, &m.Redeemed.Lo)
	wire.UpTo(c, &m.Homes, math.MaxUint16)
}

// Add adds another supply's amounts to m's.
func (m *Supply) Add(other Supply) {
	m.Minted, m.Redeemed = m.Minted.Plus(other.Minted), m.Redeemed.Plus(other.Redeemed)
}

// An OwnSupply is one replica's answer to a [SupplyAsk] that its leader has put in the log, as it does from the level of stamps on.
type OwnSupply struct {
	Supply
	Nonce uint64
}

func (*OwnSupply) Kind() Kind { return KindOwnSupply }

func (m *OwnSupply) Code(c *wire.Codec) {
	m.Supply.Code(c)
	wire.Number(c, &m.Nonce)
}

// AuditEnd withdraws a request. The next audit begins once all that shared this one are withdrawn.
type AuditEnd struct{ Nonce uint64 }

func (*AuditEnd) Kind() Kind           { return KindAuditEnd }
func (m *AuditEnd) Code(c *wire.Codec) { wire.Number(c, &m.Nonce) }
