package audit

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// words are what coordinators' replicas have said of one round's supply, each for itself.
type words struct {
	nonce uint64 // of the question
	heard []word // the latest of each replica
}

type word struct {
	from protocol.Node
	protocol.Supply
}

// takeOwnSupply counts a group's supply once two of its sites have given the same.
func (a *Auditor) takeOwnSupply(from protocol.Node, m *protocol.OwnSupply) {
	at := slices.IndexFunc(a.rounds, func(r *round) bool { return r.supplies != nil && r.number == m.Number && r.words.nonce == m.Nonce })
	if at < 0 {
		return
	}
	w := &a.rounds[at].words
	w.heard = slices.DeleteFunc(w.heard, func(old word) bool { return old.from == from })
	seconded := slices.ContainsFunc(w.heard, func(other word) bool { return other.from.Group == from.Group && other.Supply == m.Supply })
	if w.heard = append(w.heard, word{from, m.Supply}); seconded {
		a.supplyRound(a.rounds[at], from.Group, &m.Supply)
	}
}
