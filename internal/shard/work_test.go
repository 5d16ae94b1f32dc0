package shard

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// loggedAt returns some orders as a shard reads them from a log of some level.
func loggedAt(level release.Level, orders *protocol.Orders) *protocol.Orders {
	var read protocol.Orders
	if err := wire.UnmarshalAt(level, wire.MarshalAt(level, nil, orders.Code), read.Code); err != nil {
		panic(err)
	}
	return &read
}

// workOf is loggedAt for the newest level.
func workOf(orders *protocol.Orders) *protocol.Orders { return loggedAt(release.Newest, orders) }

// restarted returns the shard that a checkpoint of s would give, with its view. s is spent.
func restarted(s *Shard) *Shard {
	loaded := empty(s.Config)
	if err := wire.Unmarshal(wire.Marshal(nil, s.code), loaded.code); err != nil {
		panic(err)
	}
	for _, g := range s.groups { // the set alone does not know what is held
		for _, b := range g.batches {
			for i := range b.Ends {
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
