package shard

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestOneCoordinatorsBacklogDoesNotShutOutAnother(t *testing.T) {
	s := empty(Config{Layout: protocol.Layout{Coordinators: 2, Shards: 1}, Limits: Limits{BacklogBytes: 1000}})
	s.Lead(1)
	takes := func(group uint16, sequence uint64) bool {
		before, share := len(s.leader.entry.orders), protocol.Share{Inputs: make([]protocol.Hash, 40)}
		prepare := protocol.NewPrepare(protocol.BatchID{Term: 1, Sequence: sequence}, []protocol.Share{share})
		if err := s.Receive(0, protocol.Node{Role: protocol.Coordinator, Group: group}, &protocol.Orders{Prepares: []protocol.Prepare{prepare}}); err != nil {
			t.Fatal(err)
		}
		return len(s.leader.entry.orders) > before
	}
	if first, further, others := takes(0, 1), takes(0, 2), takes(1, 1); !first || further || !others {
		t.Errorf("took the first orders: %t; those beyond the limit: %t; another coordinator's: %t", first, further, others)
	}
}
