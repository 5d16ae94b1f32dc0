package shard

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestASwapThatCannotBeUndoneReportsDamage(t *testing.T) {
	input, output := protocol.Hash{1}, protocol.Hash{2}
	for name, damage := range map[string]func(*Shard){
		"none": nil,
		"a staged output has a flipped bit": func(s *Shard) {
			for _, run := range s.set.Runs(output.Part(s.Layout.PartBits)) {
				run[0][20] ^= 1
			}
		},
		"a locked input is back": func(s *Shard) { s.set.Add(&input) },
	} {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		s.set.Add(&input)
		g, id := s.group(0), protocol.BatchID{Term: 1, Sequence: 1}
		share := protocol.Share{Inputs: []protocol.Hash{input}, Outputs: []protocol.Hash{output}}
		if receipt := s.carryOut(g, workOf(&protocol.Orders{Prepares: []protocol.Prepare{{Batch: id, Shares: []protocol.Share{share}}}}))[0]; receipt.Votes[0] != protocol.Yes {
			t.Fatalf("%s: the vote was %v", name, receipt.Votes[0])
		}
		if damage != nil {
			damage(s)
		}
		s.resolve(g, &protocol.Runs{Batch: id, Runs: []protocol.Run{{To: 1}}})
		if wrong := s.out.Take(0).Wrong; (wrong != nil) != (damage != nil) || s.held.hashes != 0 {
			t.Errorf("%s: reported %v, with %d hashes held", name, wrong, s.held.hashes)
		}
		s.Close()
	}
}
