package protocol

import "kestrel.example/kestrel/internal/protocol/wire"

// A LogTime tells the nodes at a coordinator replica's own site that its group's log time is ahead of its host's clock; see package siteclock.
type LogTime struct {
	UnixMS int64
}

// Kind implements [Message].
func (*LogTime) Kind() Kind { return KindLogTime }

// Code implements [Message].
func (m *LogTime) Code(c *wire.Codec) { wire.Number(c, &m.UnixMS) }
