package shard

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// BenchmarkFindingAFlippedBit times, by the real clock, how long a shard with a sixth of 800 million coins takes
// to find a flipped bit in the range that it has just checked. It needs about nine minutes and 6 GB.
func BenchmarkFindingAFlippedBit(b *testing.B) {
	const shards, coins = 6, 800_000_000
	cfg := Config{Layout: protocol.Layout{Coordinators: 1, Shards: shards, PartBits: 14}, Log: slog.New(slog.DiscardHandler)}
	dir, err := storage.OpenDir(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer dir.Close()
	random := rand.NewChaCha8([32]byte{})
	set, err := coinset.Create(dir, coinset.Options{PartBits: cfg.Layout.PartBits}, func(yield func(protocol.Hash) bool) {
		var h protocol.Hash
		for range coins {
			if random.Read(h[:]); cfg.Layout.ShardOf(&h) == 0 && !yield(h) {
				return
			}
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
	began := time.Now()
	var flippedAt, busy, longestStep time.Duration
	for {
		now := time.Since(began)
		effects := s.Step(statemachine.Clock{Now: now})
		took := time.Since(began) - now
		if busy, longestStep = busy+took, max(longestStep, took); effects.Wrong != nil {
			b.ReportMetric((now - flippedAt).Seconds(), "s-to-find")
			b.ReportMetric(100*busy.Seconds()/now.Seconds(), "percent-of-a-core")
			b.ReportMetric(longestStep.Seconds()*1e3, "ms-longest-step")
			b.ReportMetric(float64(s.set.Len()), "coins")
			return
		}
		if flippedAt == 0 && s.sweep.Round() > 0 {
			for _, run := range s.set.Runs(0) {
				run[0][20] ^= 1
				break
			}
			flippedAt = now
		}
		time.Sleep(10 * time.Millisecond) // as if entries came
	}
}
