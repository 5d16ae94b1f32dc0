package protocol

import (
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/provider/turn"
)

// RangeOfTurn returns the range that has a key's turn.
func (l Layout) RangeOfTurn(key turn.Key) uint16 { return uint16(PlaceOfTurn(key).Part(l.PartBits)) }

// PlaceOfTurn returns a hash that always has the same shard as a key's turn.
func PlaceOfTurn(key turn.Key) *Hash { return new(Hash(key.Place())) }

// An Advance brings a store's request to the shard that has its turn. See package turn.
type Advance struct {
	ID     uint64
	Signed turn.Signed
}

func (*Advance) Kind() Kind { return KindAdvance }

func (m *Advance) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	CodeAdvance(&m.Signed.Advance, c)
	c.Fixed(m.Signed.Signature[:])
}

// Advanced answers an [Advance]. The verdict is unknown while the turn's range is paused, or is another shard's.
type Advanced struct {
	ID       uint64
	Answer   turn.Answer
	Forwards []Forward
}

func (*Advanced) Kind() Kind { return KindAdvanced }

func (m *Advanced) Code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	CodeTurnAnswer(&m.Answer, c)
	CodeForwards(c, &m.Forwards)
}

// LeastLevel keeps a chunk's turns from being left out by a leader whose map is behind its log. The copy would then differ from its source.
func (m *Chunk) LeastLevel() release.Level {
	if len(m.Turns) > 0 {
		return release.Columns
	}
	return release.Base
}

// LeastTurnBytes is less than any held turn or advance takes.
const LeastTurnBytes = 80

func codeTurn(t *turn.Turn, c *wire.Codec) {
	wire.Numbers(c, &t.Epoch, &t.Number)
	c.Fixed(t.Tag[:])
	c.Fixed(t.Revoked[:])
}

// CodeAdvance writes or reads an advance.
func CodeAdvance(a *turn.Advance, c *wire.Codec) {
	c.Fixed(a.Key[:])
	codeTurn(&a.From, c)
	codeTurn(&a.To, c)
	wire.Number(c, &a.Restore)
}

// CodeTurnAnswer writes or reads a shard's answer to an advance.
func CodeTurnAnswer(a *turn.Answer, c *wire.Codec) {
	wire.UpTo(c, &a.Verdict, turn.Full)
	wire.Numbers(c, &a.Epoch, &a.Restore)
	c.Fixed(a.Revoked[:])
}

// CodeTurns writes or reads some held turns.
func CodeTurns(c *wire.Codec, all *[]turn.Held) {
	wire.Slice(c, all, LeastTurnBytes, func(h *turn.Held, c *wire.Codec) {
		c.Fixed(h.Key[:])
		codeTurn(&h.Turn, c)
		wire.Number(c, &h.Restore)
	})
}
