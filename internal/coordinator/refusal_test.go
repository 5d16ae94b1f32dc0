package coordinator

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

func openEmpty(t *testing.T) *Coordinator {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}
	c, err := Open(nil, storage.Checkpoint{}, Config{Layout: layout, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func batchID(sequence uint64) protocol.BatchID { return protocol.BatchID{Term: 1, Sequence: sequence} }

// The payments of soundLog: one is confirmed, one is between attempts, one has an attempt under way, and one was refused.
var refs = []protocol.Ref{{Tag: protocol.Tag{1}, Expiry: 1010}, {Tag: protocol.Tag{2}, Expiry: 1010}, {Tag: protocol.Tag{3}, Expiry: 1010}, {Tag: protocol.Tag{4}, Expiry: 1}}

func decided(attempt uint32, v verdict) *entry {
	return &entry{decides: []decide{{batchID(2), []decision{{[]uint32{attempt}, fate{verdict: v}}}}}}
}

var soundLog = []*entry{{term: 1, time: 1000, elapsed: 1000, admit: admit{batch: batchID(2), refs: refs}}, decided(0, confirmed), decided(1, retried)}

var badEntries = map[string]*entry{
	"decided twice":             decided(0, rejected),
	"decided though refused":    decided(3, confirmed),
	"decided without a verdict": decided(2, undecided),
	"attempt unknown":           decided(4, confirmed),
	"batch unknown":             {decides: []decide{{batchID(9), []decision{{[]uint32{0}, fate{verdict: confirmed}}}}}},
	"withdrawn in an attempt":   {withdrawn: []protocol.Tag{refs[2].Tag}},
	"finished early":            {finished: []protocol.BatchID{batchID(2)}},
	"finished though unknown":   {finished: []protocol.BatchID{batchID(9)}},
	"admitted twice":            {term: 1, admit: admit{batch: batchID(2), refs: refs}},
	"admitted out of order":     {term: 1, admit: admit{batch: batchID(1), refs: refs}},
	"retried with a new expiry": {term: 1, admit: admit{batch: batchID(3), refs: []protocol.Ref{{Tag: refs[1].Tag, Expiry: 1}}}},
	"move ended unbegun":        {change: &change{ended: []ending{{source: 1, done: true}}}},
	"move of no such range":     {change: &change{begun: []protocol.Move{{Number: 1, To: 1, Ranges: []uint16{99}}}, ended: []ending{{source: 0, done: true}}}},
	"goal without shards":       {change: &change{goal: protocol.Goal{Number: 1}}},
	"too few owners":            {change: &change{owners: protocol.Owners{Move: 1, Shards: []uint16{0}}}},
	"time in the far future":    {time: 1001 | 1<<30, elapsed: 1},
	"pruned into the future":    {time: 1001, elapsed: 1, pruneBefore: 1 << 30},
	"audit far ahead":           {audit: 1 << 40},
	"terms skipped far ahead":   {termsSkipped: 1 << 40},
	"batch of a later term":     {term: 1, admit: admit{batch: protocol.BatchID{Term: 1 | 1<<40, Sequence: 3}, refs: refs[3:]}},
	"move numbered far ahead":   {change: &change{begun: []protocol.Move{{Number: 1 | 1<<20, To: 1, Ranges: []uint16{0}}}}},
	"move of another's range":   {change: &change{begun: []protocol.Move{{Number: 1, To: 1, Ranges: []uint16{1}}}}},
	"owners without a move":     {change: &change{owners: protocol.Owners{Move: 1, Shards: []uint16{0, 1, 0, 0}}}},
	"handover beyond the goal":  {change: &change{handOver: protocol.Handovers{{Of: 1, Into: 9, Expiry: 1400}}}},
	"malformed":                 {term: 1, admit: admit{batch: batchID(3), refs: refs, ranks: make([]protocol.Rank, 1)}},
}

func TestTrap33EntryThatFailsItsCheckStopsNoReplica(t *testing.T) {
	for name, bad := range badEntries {
		t.Run(name, func(t *testing.T) {
			follower, leader := openEmpty(t), openEmpty(t)
			for _, e := range soundLog {
				follower.Apply(e.encode())
				leader.Apply(e.encode())
			}
			leader.Lead(2)
			for _, c := range []*Coordinator{follower, leader} {
				c.Apply(bad.encode())
				if resigns := c.Step(statemachine.Clock{}).Resign; resigns != (c == leader) {
					t.Errorf("it resigns: %v", resigns)
				}
				c.Apply(decided(2, rejected).encode())
				var report health.Report
				c.Describe(&report)
				first, _ := c.ledger.outcomes.Get(refs[0])
				last, _ := c.ledger.outcomes.Get(refs[2])
				if report.RefusedEntries != 1 || report.Coordinator.InDoubt != 1 || first != protocol.Confirmed || last != protocol.InputAbsent {
					t.Errorf("%d refusals, %d payments in doubt, and the outcomes %d and %d", report.RefusedEntries, report.Coordinator.InDoubt, first, last)
				}
			}
			if follower.Digest() != leader.Digest() {
				t.Error("the replicas differ")
			}
		})
	}
}

func TestNoFlippedBitInAnEntryStopsAReplicaOrItsSuccessors(t *testing.T) {
	log := append(soundLog[:len(soundLog):len(soundLog)],
		&entry{term: 1, admit: admit{batch: batchID(3), refs: refs[1:2], ranks: sampleAdmit.ranks, parts: sampleAdmit.parts}},
		&entry{change: &change{goal: protocol.Goal{Number: 1, Shards: []uint16{1}}, begun: []protocol.Move{{Number: 1, To: 1, Ranges: []uint16{0}}}}},
		&entry{time: 2000, elapsed: 1000, change: &change{ended: []ending{{source: 0, done: true}}}}, decided(2, rejected), &entry{finished: []protocol.BatchID{batchID(2)}})
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		c, flipped := openEmpty(t), random.IntN(len(log))
		for i, e := range log {
			encoded := e.encode()
			if i == flipped {
				encoded = witness.Encode(0, func(c *wire.Codec) { // as if the bit flipped before the checksum was taken
					content := wire.Marshal(nil, e.code)
					content[1+random.IntN(len(content)-1)] ^= 1 << random.IntN(8) // the first byte is the format
					c.Rest(&content)
				})
			}
			c.Apply(encoded)
		}
		c.Lead(2)
		c.Step(statemachine.Clock{Now: idleAfter})
		c.Describe(new(health.Report))
		c.Close()
	}
}

func TestEntryThatHasChangedSinceItWasMadeIsRefused(t *testing.T) {
	encoded := soundLog[0].encode()
	for bit := range 8 * len(encoded) {
		c, damaged := openEmpty(t), slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		c.Apply(damaged)
		var report health.Report
		if c.Describe(&report); report.RefusedEntries != 1 || report.Coordinator.LogTime != 0 {
			t.Fatalf("with bit %d flipped: %d refusals, and log time is %d", bit, report.RefusedEntries, report.Coordinator.LogTime)
		}
	}
}
