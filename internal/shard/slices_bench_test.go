package shard

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// BenchmarkLargeRanges times the longest calls of a shard whose ranges are as large as 8 billion coins make
// them. Its entries are small, so what takes long is the images in Apply, and the checks in Step.
func BenchmarkLargeRanges(b *testing.B) {
	const partBits, coins, swaps = 3, 8_000_000_000 >> (14 - 3), 200
	cfg := Config{Layout: protocol.Layout{Coordinators: 1, Shards: 1, PartBits: partBits}, Limits: Limits{JournalAllowanceBytes: 1}, Log: slog.New(slog.DiscardHandler)}
	dir, err := storage.OpenDir(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer dir.Close()
	set, err := coinset.Create(dir, coinset.Options{PartBits: partBits}, func(yield func(protocol.Hash) bool) {
		for n := uint64(0); n < coins && yield(nthCoin(n)); n++ {
		}
	})
	if err != nil {
		b.Fatal(err)
	}
	s, err := Open(dir, Genesis(cfg.Layout, set), cfg)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	var applying, stepping []time.Duration
	for n := uint64(1); b.Loop(); n++ {
		last := protocol.BatchID{Term: 1, Sequence: n - 1}
		orders := protocol.Orders{Prepares: []protocol.Prepare{{Batch: protocol.BatchID{Term: 1, Sequence: n}}}, Resolves: []protocol.Resolve{{Batch: last}}}
		orders.Horizon = protocol.Horizon{Last: last, Open: []protocol.BatchID{last}}
		for i := range uint32(swaps) {
			spent := (n-1)*swaps + uint64(i)
			orders.Prepares[0].Add(protocol.Share{Inputs: []protocol.Hash{nthCoin(spent)}, Outputs: []protocol.Hash{nthCoin(coins + spent)}})
			orders.Resolves[0].Add(protocol.Run{From: i, To: i + 1, Keep: true})
		}
		entry, began := EntryOf(0, &orders), time.Now()
		s.Apply(entry)
		applied := time.Now()
		if wrong := s.Step(statemachine.Clock{Now: time.Duration(n) * 10 * time.Millisecond}).Wrong; wrong != nil {
			b.Fatal(wrong)
		}
		applying, stepping = append(applying, applied.Sub(began)), append(stepping, time.Since(applied))
		if n%1000 == 0 {
			s.set.Save().Done() // so that the journal's memory is reused
		}
	}
	for name, took := range map[string][]time.Duration{"apply": applying, "step": stepping} {
		slices.Sort(took)
		b.ReportMetric(took[len(took)-1].Seconds()*1e3, "ms/longest-"+name)
		b.ReportMetric(took[max(len(took)-5, 0)].Seconds()*1e3, "ms/fifth-"+name)
	}
	b.ReportMetric(0, "ns/op")
}
