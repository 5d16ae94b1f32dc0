package shard

import (
	"math"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// leaderAt returns an empty shard that leads, and logs at a level.
func leaderAt(t *testing.T, level release.Level) *Shard {
	s, err := Open(nil, storage.Checkpoint{}, fuzzConfig)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.SetLevel(level)
	s.Lead(1)
	return s
}

// hear gives a shard a coordinator's frame, which it may refuse.
func hear(t *testing.T, s *Shard, frame []byte) {
	if len(frame) > protocol.MaxFrameBytes {
		t.Fatalf("no connection carries a frame of %d bytes", len(frame))
	}
	if m, err := protocol.Decode(frame); err == nil {
		s.Receive(0, protocol.Node{Role: protocol.Coordinator}, m)
	}
}

// Each of these takes more bytes than [protocol.Orders.Bytes] counts. A replica stops if it is given too large an entry.
func TestNoOrdersMakeAnEntryThatIsTooLargeToPropose(t *testing.T) {
	far := protocol.BatchID{Term: 1, Sequence: math.MaxUint64}
	scattered := protocol.Horizon{Last: far}
	for i := range uint64(60_000) {
		scattered.Open = append(scattered.Open, protocol.BatchID{Term: 1, Sequence: 1<<63 + i<<21 + 1<<19})
	}
	for name, c := range map[string]struct {
		orders protocol.Orders
		copies int
	}{
		"runs of no shares":      {protocol.Orders{Resolves: []protocol.Resolve{{Runs: make([]protocol.Run, 1<<17)}}}, 25},
		"resolves of long names": {protocol.Orders{Resolves: slices.Repeat([]protocol.Resolve{{Batch: protocol.BatchID{Term: math.MaxUint64, Sequence: math.MaxUint64}}}, 620_000)}, 1},
		"a scattered horizon":    {protocol.Orders{Horizon: scattered}, 16},
	} {
		for _, level := range []release.Level{release.Guards, release.Columns} {
			s, frame := leaderAt(t, level), protocol.EncodeAt(release.Columns, &c.orders)
			for range c.copies {
				hear(t, s, frame)
			}
			for _, entry := range s.Step(statemachine.Clock{Now: companyPatience}).Propose {
				if len(entry) > replica.MaxEntryBytes {
					t.Errorf("%s: at level %d, the leader proposes an entry of %d bytes", name, level, len(entry))
				}
			}
		}
	}
}

// A repeat takes four bytes to ask for, and every replica sums all the votes again for each.
func TestOrdersHaveABatchsVotesRepeatedOnlyOnce(t *testing.T) {
	batch, shares := protocol.BatchID{Term: 1, Sequence: 1}, make([]protocol.Share, protocol.MaxBatchAttempts)
	for i := range shares {
		shares[i].Inputs = []protocol.Hash{{byte(i), byte(i >> 8)}}
	}
	orders := &protocol.Orders{Prepares: append([]protocol.Prepare{protocol.NewPrepare(batch, shares)}, slices.Repeat([]protocol.Prepare{{Batch: batch}}, 1000)...)}
	s := leaderAt(t, release.Columns)
	hear(t, s, protocol.EncodeAt(release.Columns, orders))
	if logged := s.leader.entry.orders[0].orders.Prepares; len(logged) != 1 || logged[0].Len() != len(shares) {
		t.Errorf("the leader logs %d Prepares, of which the first has %d shares", len(logged), logged[0].Len())
	}
}
