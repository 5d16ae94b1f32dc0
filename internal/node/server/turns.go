package server

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// turnLength is the time between groups' returns to the preferred site. A payment that is held up by one of those
	// has settled before the next. In a cluster that has more than mostTurns shards or coordinators, groups share turns.
	turnLength = 500 * time.Millisecond
	mostTurns  = 16
)

// hasTurn reports whether a group may now return to its preferred site. Shards and coordinators take
// alternate turns, by the time of day. A clock that is wrong only lets two groups move together.
func hasTurn(self protocol.Node, t *protocol.Topology, wall time.Time) bool {
	groups := uint16(min(max(len(t.Shards), len(t.Coordinators), 1), mostTurns))
	turn := 2 * (uint16(max(slices.Index(t.Shards, self.Group), 0)) % groups)
	if self.Role == protocol.Coordinator {
		turn = 2*(self.Group%groups) + 1
	}
	return uint64(wall.UnixNano()/int64(turnLength))%uint64(2*groups) == uint64(turn)
}
