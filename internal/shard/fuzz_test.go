package shard

import (
	"errors"
	"log/slog"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

var fuzzConfig = Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1}, Log: slog.New(slog.DiscardHandler)}

var sampleOrders = &protocol.Orders{
	Audit:    protocol.Marker{Number: 1},
	Resolves: []protocol.Resolve{{Batch: protocol.BatchID{Term: 1}, Runs: []protocol.Run{{To: 1, Keep: true, Number: 2}}}},
	Prepares: []protocol.Prepare{protocol.NewPrepare(protocol.BatchID{Term: 1}, []protocol.Share{{Outputs: []protocol.Hash{{1}}}})},
}

// Whatever a shard's leader accepts, it must be able to apply and to save.
func FuzzOrders(f *testing.F) {
	f.Add(protocol.Encode(sampleOrders), protocol.Encode(sampleOrders))
	f.Add(protocol.EncodeAt(release.Newest, sampleOrders), protocol.EncodeAt(release.Newest, sampleOrders))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.Lead(1)
		for i, frame := range [][]byte{first, second} {
			if m, err := protocol.Decode(frame); err == nil {
				s.Receive(0, protocol.Node{Role: protocol.Coordinator}, m)
			}
			for _, entry := range s.Step(statemachine.Clock{Now: lookupInterval << i}).Propose {
				s.Apply(entry)
			}
		}
		held, digest := s.held.hashes, s.Digest()
		if restored := restarted(s); restored.held.hashes != held || restored.Digest() != digest {
			t.Fatalf("%d held hashes came back as %d, or with another digest", held, restored.held.hashes)
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	s := empty(fuzzConfig)
	s.groups[0].batches = []*batch{{Prepare: sampleOrders.Prepares[0], votes: protocol.NewBallot(1), unresolved: []bool{true}}}
	f.Add(wire.Marshal(nil, s.code))
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		if wire.Unmarshal(b, s.code) == nil {
			s.resume()
		}
	})
}

func TestEntryOfAnotherVersionStopsTheShard(t *testing.T) {
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, wire.ErrVersion) {
			t.Errorf("the shard stopped with %v", err)
		}
	}()
	empty(fuzzConfig).Apply([]byte{formatVersion + 1, 0})
}

func TestTrap33EntryThatFailsItsCheckStopsNoShard(t *testing.T) {
	from := protocol.Node{Role: protocol.Coordinator}
	sound := witness.Encode(0, (&entry{orders: []logged{{from, sampleOrders}}}).code)
	emptyShare := &protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(protocol.BatchID{Term: 2}, make([]protocol.Share, 1))}}
	noSuchRange := &protocol.MoveOrder{Move: protocol.Move{Number: 1, To: 1, Ranges: []uint16{99}}, Stage: protocol.Copying}
	for name, bad := range map[string][]byte{
		"malformed":     witness.Encode(0, func(c *wire.Codec) { c.Rest(new(sound[:len(sound)/2])) }),
		"changed":       append(sound[:len(sound)-1:len(sound)-1], sound[len(sound)-1]^1),
		"empty share":   witness.Encode(0, (&entry{orders: []logged{{from, emptyShare}}}).code),
		"no such range": witness.Encode(0, (&entry{steps: []step{{from: from, order: noSuchRange}}}).code),
	} {
		s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
		if err != nil {
			t.Fatal(err)
		}
		s.Apply(bad)
		s.Apply(sound)
		var report health.Report
		if s.Describe(&report); report.RefusedEntries != 1 || report.Shard.Held != 1 {
			t.Errorf("%s: %d refusals, and %d hashes held", name, report.RefusedEntries, report.Shard.Held)
		}
		s.Close()
	}
}
