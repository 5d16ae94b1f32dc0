package protocol

import (
	"fmt"
	"math"
	"slices"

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

func (m *View) Code(c *wire.Codec) { m.code(c, codeFolded) }

func (m *View) code(c *wire.Codec, codeHashes func(*wire.Codec, *[]byte)) {
	c.Record(m.ViewAsk.Code)
	wire.UpTo(c, &m.NextPiece, Pieces-1)
	c.Bools(&m.Gone)
	codeHashes(c, &m.Plus)
	codeHashes(c, &m.Minus)
	wire.UpTo(c, &m.Owned, maxParts)
}

// From [release.Columns] on, a frame has only the head and the tail of a folded hash. [Hash.Fold] has cleared the bytes between.
const foldedHead, foldedTail, foldedBytes = 16, 8, 24

// codeFolded codes folded hashes that are laid end to end.
func codeFolded(c *wire.Codec, hashes *[]byte) {
	if !c.Since(release.Columns) {
		c.Packed(hashes, HashBytes)
		return
	}
	count := len(*hashes) / HashBytes
	wire.UpTo(c, &count, len(c.Unread()))
	short := c.Span(count * foldedBytes)
	if c.Reading() {
		if len(short) > 0 {
			*hashes = widen(make([]byte, count*HashBytes), short)
		}
		return
	}
	for long := *hashes; len(short) >= foldedBytes && len(long) >= HashBytes; short, long = short[foldedBytes:], long[HashBytes:] {
		*(*[foldedHead]byte)(short), *(*[foldedTail]byte)(short[foldedHead:]) = [foldedHead]byte(long), [foldedTail]byte(long[HashBytes-foldedTail:])
	}
}

// widen lays out short hashes in room whose bytes between head and tail are zero, and returns what it has filled.
func widen(room, short []byte) []byte {
	long := room
	for ; len(short) >= foldedBytes && len(long) >= HashBytes; short, long = short[foldedBytes:], long[HashBytes:] {
		*(*[foldedHead]byte)(long), *(*[foldedTail]byte)(long[HashBytes-foldedTail:]) = [foldedHead]byte(short), [foldedTail]byte(short[foldedHead:])
	}
	return room[:len(room)-len(long)]
}

// A FramedView is a [View] whose hashes are left in its frame, where they may be short. So its reader copies none, and makes little garbage.
type FramedView struct {
	View
	short bool
}

// DecodeFramed is [Decode], but gives a [FramedView] in place of a [View].
func DecodeFramed(frame []byte) (Message, error) {
	if KindOf(frame) != KindView || LevelOf(frame) < release.Columns {
		m, err := Decode(frame)
		if view, is := m.(*View); is {
			m = &FramedView{View: *view}
		}
		return m, err
	}
	m := &FramedView{short: true}
	err := wire.UnmarshalAt(LevelOf(frame), frame[1:], func(c *wire.Codec) {
		m.code(c, func(c *wire.Codec, hashes *[]byte) { c.Packed(hashes, foldedBytes) })
	})
	if err != nil {
		return nil, fmt.Errorf("%T: %w", m, err)
	}
	return m, nil
}

// Bytes is that of the view.
func (m *FramedView) Bytes() int {
	if m.short {
		return m.View.Bytes() / foldedBytes * HashBytes
	}
	return m.View.Bytes()
}

// Tally returns the view's tally, given a function that tallies hashes which are laid end to end, and does not keep or change them.
func (m *FramedView) Tally(tally func(hashes []byte) Tally) Tally {
	if !m.short {
		return tally(m.Plus).Minus(tally(m.Minus))
	}
	const atOnce = 4096
	var sums [2]Tally
	room := make([]byte, min(m.Bytes(), atOnce*HashBytes))
	for i, list := range [...][]byte{m.Plus, m.Minus} {
		for short := range slices.Chunk(list, atOnce*foldedBytes) {
			sums[i] = sums[i].Plus(tally(widen(room, short)))
		}
	}
	return sums[0].Minus(sums[1])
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
