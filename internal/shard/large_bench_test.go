package shard

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// A largeShard is the first of the sixteen shards of the large size, with the traffic that ten coordinators send it.
type largeShard struct {
	*Shard
	random             *rand.Rand
	coins, spent, made uint64
	entries            uint64
}

const (
	largeShards, largeCoordinators, largePartBits = 16, 10, 16
	largeRanges                                   = 1 << largePartBits / largeShards

	// A batch has a share of one hash for a quarter of its payments. Those are decided as their other
	// shards' votes come, so the batch is resolved over several entries, in runs of a share or two.
	largeBatchShares, largeResolves, largeInFlight = 400, 5, 8
)

func largeCoin(n uint64) protocol.Hash {
	h := nthCoin(n)
	binary.BigEndian.PutUint16(h[4:], uint16(n%largeRanges*largeShards))
	return h
}

func newLargeShard(b *testing.B) *largeShard {
	layout := protocol.Layout{Coordinators: largeCoordinators, Shards: largeShards, PartBits: largePartBits}
	dir, err := storage.OpenDir(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer dir.Close()
	sources := make([]coinset.PartSource, runtime.GOMAXPROCS(0))
	for i := range sources {
		var hashes []protocol.Hash
		sources[i] = func(part int) []protocol.Hash {
			hashes = hashes[:0]
			for n := uint64(part / largeShards); part%largeShards == 0 && n < *benchCoins; n += largeRanges {
				hashes = append(hashes, largeCoin(n))
			}
			return hashes
		}
	}
	set, err := coinset.CreateByPart(dir, coinset.Options{PartBits: largePartBits}, int64(*benchCoins), sources)
	if err != nil {
		b.Fatal(err)
	}
	s, err := Open(dir, Genesis(layout, set), Config{Layout: layout, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(s.Close)
	l := &largeShard{Shard: s, random: rand.New(rand.NewPCG(1, 2)), coins: *benchCoins}
	l.Apply(l.nextEntry()) // which brings the level
	return l
}

// nextEntry has the orders of half of the coordinators.
func (l *largeShard) nextEntry() []byte {
	e := entry{request: witness.Request{Level: release.Newest}}
	round := l.entries/2 + 1
	for group := uint16(l.entries % 2); group < largeCoordinators; group += 2 {
		prepare := protocol.Prepare{Batch: protocol.BatchID{Term: 1, Sequence: round}}
		for range largeBatchShares {
			if l.random.IntN(2) == 0 {
				prepare.Inputs, l.spent = append(prepare.Inputs, largeCoin(l.spent/l.coins*l.coins+l.spent%l.coins*2654435761%l.coins)), l.spent+1
			} else {
				prepare.Outputs, l.made = append(prepare.Outputs, largeCoin(l.coins+l.made*2654435761%(1<<40))), l.made+1
			}
			prepare.EndShare()
		}
		orders := &protocol.Orders{Prepares: []protocol.Prepare{prepare}, Audit: protocol.Marker{Number: l.number}}
		for step := uint64(0); step < largeResolves && round > largeInFlight+step; step++ {
			resolve := protocol.Resolve{Batch: protocol.BatchID{Term: 1, Sequence: round - largeInFlight - step}}
			steps := rand.New(rand.NewPCG(resolve.Batch.Sequence, uint64(group)))
			for i := range uint32(largeBatchShares) {
				if steps.Uint64N(largeResolves) == step {
					resolve.Add(protocol.Run{From: i, To: i + 1, Keep: true, Number: l.number})
				}
			}
			orders.Resolves = append(orders.Resolves, resolve)
		}
		if round > largeInFlight+largeResolves {
			orders.Horizon.Last = protocol.BatchID{Term: 1, Sequence: round - largeInFlight - largeResolves}
		}
		e.orders = append(e.orders, logged{protocol.Node{Role: protocol.Coordinator, Group: group}, orders})
	}
	l.entries++
	return witness.Encode(0, e.code)
}

// BenchmarkLargeShard times what a follower's loop does at the large size. Give it -coins 500000000, 20 GB of memory and 16 of disk.
// Between calls, the nearer caches are filled with something else.
func BenchmarkLargeShard(b *testing.B) {
	l, other := newLargeShard(b), make([]byte, 8<<20)
	timed := func(label string, f func()) (took time.Duration) {
		for i := 0; i < len(other); i += 64 {
			other[i]++
		}
		pprof.Do(b.Context(), pprof.Labels("timed", label), func(context.Context) {
			began := time.Now()
			f()
			took = time.Since(began)
		})
		return took
	}
	payments := func(b *testing.B) {
		var took time.Duration
		for n := 0; b.Loop(); n++ {
			if n%256 == 0 {
				l.set.Save().Done() // so that the journal's memory is reused
			}
			next := l.nextEntry()
			took += timed(filepath.Base(b.Name()), func() {
				if !l.ApplyAhead(next, 1) {
					b.Fatal("an entry did not go ahead")
				}
				l.Commit()
			})
		}
		if astray := l.set.Len() - int64(l.coins+l.made-l.spent); max(astray, -astray) > int64(l.made/20) {
			b.Fatalf("the set is %d coins from what the swaps leave", astray)
		}
		b.ReportMetric(float64(took)/float64(b.N)/(largeBatchShares*largeCoordinators/2), "ns/hash")
		b.ReportMetric(0, "ns/op")
	}
	b.Run("payments", payments)
	b.Run("check", func(b *testing.B) {
		var took time.Duration
		coins := 0
		for n := 0; b.Loop(); n++ {
			if !l.set.Checking() {
				part := l.random.IntN(largeRanges) * largeShards
				l.set.CheckLater(part)
				coins += l.set.PartLen(part)
			}
			took += timed("check", func() {
				if err := l.set.CheckSome(); err != nil {
					b.Fatal(err)
				}
			})
		}
		b.ReportMetric(float64(took)/float64(coins), "ns/coin")
		b.ReportMetric(0, "ns/op")
	})
	b.Run("audit", func(b *testing.B) {
		l.mark(protocol.Marker{Number: l.number + 1})
		for _, g := range l.groups {
			for _, batch := range g.batches {
				batch.number = l.number
			}
		}
		l.marked = 0
		var took, aside time.Duration
		coins := 0
		for b.Loop() {
			part := l.random.IntN(largeRanges) * largeShards
			coins += l.set.PartLen(part)
			var done []statemachine.Work
			for ask, asked := (protocol.ViewAsk{Number: l.number, From: part, To: part + 1}), false; ask.From < ask.To; {
				took += timed("audit", func() {
					for _, work := range done {
						work.Done()
					}
					if !asked {
						_, asked = l.Receive(0, protocol.Node{Role: protocol.Validator}, &ask), true
					}
					effects := l.Step(statemachine.Clock{})
					for _, sent := range append(effects.Send, effects.Local...) {
						view := sent.Message.(*protocol.View)
						if encode := func() { protocol.EncodeAt(release.Columns, view) }; sent.Intact == nil {
							encode()
						} else {
							effects.Work = append(effects.Work, statemachine.Work{Run: func() { encode(); sent.Intact() }, Done: func() {}})
						}
						ask.From, ask.Piece, asked = view.To, view.NextPiece, false
					}
					done = effects.Work
				})
				for _, work := range done {
					aside += timed("aside", work.Run)
				}
			}
		}
		b.ReportMetric(float64(took)/float64(coins), "ns/coin")
		b.ReportMetric(float64(aside)/float64(coins), "ns/coin-aside")
		b.ReportMetric(0, "ns/op")
	})
	b.Run("payments-amid-an-audit", payments)
}
