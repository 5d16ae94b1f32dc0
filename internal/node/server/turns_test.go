package server

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestGroupsReturnToThePreferredSiteOneAtATime(t *testing.T) {
	topology := &protocol.Topology{Coordinators: []uint16{0, 1, 2}, Shards: []uint16{0, 2, 4, 9}}
	turns := map[protocol.Node]int{}
	for wall := range time.Duration(80) {
		moving := 0
		for role, groups := range map[protocol.Role][]uint16{protocol.Coordinator: topology.Coordinators, protocol.Shard: topology.Shards} {
			for _, group := range groups {
				if node := (protocol.Node{Role: role, Group: group}); hasTurn(node, topology, time.Unix(2e9, 0).Add(wall*turnLength)) {
					moving++
					turns[node]++
				}
			}
		}
		if moving > 1 {
			t.Errorf("%d groups may move at once", moving)
		}
	}
	for node, n := range turns {
		if n != 10 || len(turns) != 7 {
			t.Errorf("%d groups had turns, and %v had %d in ten rounds", len(turns), node, n)
		}
	}
}

func TestEveryGroupOfALargeClusterHasATurn(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 2*mostTurns + 3, Shards: 3*mostTurns + 1}
	topology := new(layout.Topology())
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		had := false
		for turn := range time.Duration(2 * mostTurns) {
			had = had || hasTurn(node, topology, time.Unix(2e9, 0).Add(turn*turnLength))
		}
		if !had {
			t.Fatalf("%s has no turn in a whole round", node)
		}
	}
}
