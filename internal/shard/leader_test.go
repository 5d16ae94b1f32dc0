package shard

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

// In each case coordinator 1 holds a coin. One entry then has coordinator 0's attempt on it, and after that the Resolve that frees it.
func TestResolvesGoAheadOfTheirEntryUnlessTheyAreOfRetries(t *testing.T) {
	coin, change, other := []protocol.Hash{{1}}, []protocol.Hash{{2}}, []protocol.Hash{{3}}
	first, second := protocol.BatchID{Term: 1, Sequence: 1}, protocol.BatchID{Term: 1, Sequence: 2}
	spend := func(batch protocol.BatchID, inputs, outputs []protocol.Hash, ranks ...protocol.Rank) []protocol.Prepare {
		return []protocol.Prepare{protocol.NewPrepare(batch, []protocol.Share{{Inputs: inputs, Outputs: outputs}}, ranks...)}
	}
	resolve := func(keep bool) []protocol.Resolve {
		return []protocol.Resolve{{Batch: first, Runs: []protocol.Run{{To: 1, Keep: keep}}}}
	}
	rank := protocol.Rank{Period: 1}
	for name, c := range map[string]struct {
		before, newcomer, after protocol.Orders
		want                    protocol.Vote // on the newcomer
	}{
		"change is spent at once": {
			protocol.Orders{Prepares: spend(first, coin, change)},
			protocol.Orders{Prepares: spend(first, change, other)},
			protocol.Orders{Resolves: resolve(true)}, protocol.Yes,
		},
		"a retry has failed, and is tried again": {
			protocol.Orders{Prepares: spend(first, coin, change, rank)},
			protocol.Orders{Prepares: spend(first, coin, other)},
			protocol.Orders{Resolves: resolve(false), Prepares: spend(second, coin, change, rank)}, protocol.Busy,
		},
	} {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.set.Add(&coin[0])
		from := func(group uint16, orders *protocol.Orders) logged {
			return logged{protocol.Node{Role: protocol.Coordinator, Group: group}, orders}
		}
		for _, e := range []entry{{orders: []logged{from(1, &c.before)}}, {orders: []logged{from(0, &c.newcomer), from(1, &c.after)}}} {
			s.Apply(witness.Encode(0, e.code))
		}
		if got := s.groups[0].batches[0].votes.At(0); got != c.want {
			t.Errorf("%s: the newcomer got the vote %v, want %v", name, got, c.want)
		}
	}
}
