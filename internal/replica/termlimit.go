package replica

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A termLimit keeps one forged frame from raising the term to where no election can
// follow it; see [protocol.MaxStep]. A frame whose term is too far ahead is dropped,
// but raises the limit by a step, so a replica that really is far behind catches up.
type termLimit struct{ reached uint64 }

// admits reports whether a replica whose own term is given may take a message.
func (l *termLimit) admits(own uint64, m message) bool {
	var term uint64
	switch m := m.(type) {
	case *peers.Heartbeat:
		term = m.Term
	case *consensus.Signal:
		term = m.Term
	case *consensus.Entries:
		term = m.Term
	case *consensus.LogOffer:
		term = m.Term
	}
	allowed := protocol.Towards(max(own, l.reached), term)
	if allowed < term {
		l.reached = allowed
	}
	return allowed == term
}
