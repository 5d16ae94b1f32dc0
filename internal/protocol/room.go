package protocol

import "kestrel.example/kestrel/internal/protocol/wire"

// A Room tells a shard's other replicas how large a set the sender has memory for.
type Room struct {
	SetBytes int64 // 0 if it has no limit
}

// Kind implements [Message].
func (*Room) Kind() Kind { return KindRoom }

// Code implements [Message].
func (m *Room) Code(c *wire.Codec) {
	wire.Number(c, &m.SetBytes)
	c.Require(m.SetBytes >= 0)
}
