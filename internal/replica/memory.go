package replica

import (
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/peers"
)

// memory tells an operator what package rejoin goes by, so that the word for a peer which we cannot reach can be refuted too.
func (r *Replica) memory() *health.Memory {
	told := func(p peers.Progress) health.Progress {
		return health.Progress{Identity: uint64(p.ID), Life: p.Life, Term: p.Term, Index: p.Index}
	}
	m := &health.Memory{LastTerm: r.self.Last.Term, LastIndex: r.self.Last.Index, AtStart: told(r.rejoin.AtStart())}
	for p := range r.table.Hosts {
		if seen := p.SeenAt(); seen.ID != 0 {
			m.Peers = append(m.Peers, told(seen))
		}
	}
	return m
}
