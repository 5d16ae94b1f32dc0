package env

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// levelNotice is how long after it sees the map's level rise a node begins to send at that level. Its peers drop such
// frames until they have seen the rise too, and they look for a newer map several times meanwhile.
const levelNotice = 5 * time.Second

// A Sender is an [Env] that sends only what the cluster's level allows.
type Sender struct {
	Env
	before, level release.Level
	risesAt       time.Duration // from the one to the other
	hasSent       bool
}

// NewSender returns a sender at the base level, or e itself if that is a sender, so that all parts of a process share one.
func NewSender(e Env) *Sender {
	if s, ok := e.(*Sender); ok {
		return s
	}
	return &Sender{Env: e}
}

// SetLevel takes the level of a newer map. The map that a process starts with counts at once.
func (s *Sender) SetLevel(level release.Level) {
	switch {
	case level <= s.level:
	case s.hasSent:
		s.before, s.level, s.risesAt = s.Level(), level, s.Now()+levelNotice
	default:
		s.before, s.level = level, level
	}
}

// Level returns the level at which to send now.
func (s *Sender) Level() release.Level {
	if s.before != s.level && s.Now() >= s.risesAt {
		s.before = s.level
	}
	return s.before
}

// Encode returns the frame for a message, in its newest kind that may be sent now.
func (s *Sender) Encode(m protocol.Message) []byte { return protocol.EncodeAt(s.Level(), m) }

// Send loses a frame whose kind may not be sent yet, as the network might.
func (s *Sender) Send(to protocol.Node, frame []byte) {
	if s.hasSent = true; protocol.LevelOf(frame) <= s.Level() {
		s.Env.Send(to, frame)
	}
}
