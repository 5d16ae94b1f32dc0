package shard

import (
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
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
		if receipt := s.carryOut(g, workOf(&protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(id, []protocol.Share{share})}}))[0]; receipt.Votes.At(0) != protocol.Yes {
			t.Fatalf("%s: the vote was %v", name, receipt.Votes.At(0))
		}
		if damage != nil {
			damage(s)
		}
		s.resolve(g, &protocol.Resolve{Batch: id, Runs: []protocol.Run{{To: 1}}})
		if wrong := s.out.Take(0).Wrong; (wrong != nil) != (damage != nil) || s.held.hashes != 0 {
			t.Errorf("%s: reported %v, with %d hashes held", name, wrong, s.held.hashes)
		}
		s.Close()
	}
}

func TestACheckpointWhoseCoinsDoNotFitItsBatchesIsDamaged(t *testing.T) {
	input, output := protocol.Hash{1}, protocol.Hash{2}
	for name, damage := range map[string]func(*Shard){
		"none":                       nil,
		"a staged output is missing": func(s *Shard) { s.set.Remove(&output) },
		"a locked input is there":    func(s *Shard) { s.set.Add(&input) },
	} {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		s.set.Add(&input)
		shares := []protocol.Share{{Inputs: []protocol.Hash{input}, Outputs: []protocol.Hash{output}}}
		s.carryOut(s.group(0), workOf(&protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(protocol.BatchID{Term: 1}, shares)}}))
		if damage != nil {
			damage(s)
		}
		dir := world.NewDisk(1).FS()
		cp, err := s.Save().Write(dir)
		if s.Close(); err != nil {
			t.Fatal(err)
		}
		if s, err = Open(dir, cp, fuzzConfig); errors.Is(err, storage.ErrDamaged) != (damage != nil) {
			t.Errorf("%s: %v", name, err)
		} else if err == nil {
			s.Close()
		}
	}
}

// The vote is still right, but a replica that has met a flipped bit must be no witness.
func TestAFlippedBitInAHeldHashIsReportedWithItsEntry(t *testing.T) {
	s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	coin := protocol.Hash{1}
	s.set.Add(&coin)
	spend := func(sequence uint64) []byte {
		return EntryOf(0, &protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(protocol.BatchID{Term: 1, Sequence: sequence}, []protocol.Share{{Inputs: []protocol.Hash{coin}}})}})
	}
	s.Apply(spend(1))
	s.groups[0].batches[0].Inputs[0][20] ^= 1
	s.Apply(spend(2))
	if vote := s.groups[0].batches[1].votes.At(0); vote != protocol.Busy || s.out.Wrong == nil {
		t.Errorf("the rival got the vote %v, and the shard reported %v", vote, s.out.Wrong)
	}
}
