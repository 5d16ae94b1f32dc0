package shard

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// workOf returns some orders as a shard reads them from its log.
func workOf(orders *protocol.Orders) *protocol.Work {
	var work protocol.Work
	if err := wire.Unmarshal(wire.Marshal(nil, orders.Code), work.Read); err != nil {
		panic(err)
	}
	return &work
}

// restarted returns the shard that a checkpoint of s would give, with its view. s is spent.
func restarted(s *Shard) *Shard {
	loaded := empty(s.Config)
	if err := wire.Unmarshal(wire.Marshal(nil, s.code), loaded.code); err != nil {
		panic(err)
	}
	for _, g := range s.groups { // the set alone does not know what is held
		for _, b := range g.batches {
			for i := range b.votes {
				if b.holds(i) {
					s.keep(b, i, i+1)
				}
			}
			b.holding = 0
			s.release(b)
		}
	}
	if loaded.set, loaded.view = s.set, s.view; !loaded.resume() {
		panic("the set does not fit the batches")
	}
	return loaded
}
