package shard

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A share that looks resolved would be neither kept nor undone, and its hashes would be left out of a checkpoint.
func TestAFlippedBitInWhichSharesAreUnresolvedIsReported(t *testing.T) {
	s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	input, id := protocol.Hash{1}, protocol.BatchID{Term: 1, Sequence: 1}
	s.set.Add(&input)
	s.Apply(EntryOf(0, &protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(id, []protocol.Share{{Inputs: []protocol.Hash{input}, Outputs: []protocol.Hash{{2}}}})}}))
	s.groups[0].batches[0].unresolved[0] = false
	s.Apply(EntryOf(0, &protocol.Orders{Horizon: protocol.Horizon{Last: id}}))
	if !s.set.Has(&input) && s.out.Wrong == nil {
		t.Error("the horizon did not give the input back, and no damage is reported")
	}
}
