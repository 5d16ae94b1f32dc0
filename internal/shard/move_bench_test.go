package shard

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// BenchmarkMove moves a third of a shard in ranges and rounds of the size that 800 million coins
// have. It reports the longest that a leader's loop is kept from payments, and what memory is left.
func BenchmarkMove(b *testing.B) { benchmarkMove(b, 9, 49_000, 21, 8) }

// BenchmarkMoveLargeRanges has those of 8 billion coins, in the most ranges and in the usual number.
func BenchmarkMoveLargeRanges(b *testing.B) {
	b.Run("122000", func(b *testing.B) { benchmarkMove(b, 5, 122_000, 4, 1) })
	b.Run("490000", func(b *testing.B) { benchmarkMove(b, 3, 490_000, 1, 1) })
}

func benchmarkMove(b *testing.B, partBits, rangeCoins int, roundRanges, rounds uint16) {
	layout := protocol.Layout{Coordinators: 1, Shards: 1, PartBits: partBits}
	for b.Loop() {
		b.StopTimer()
		shards := twoLeaders(b, layout)
		fill(shards[0], rangeCoins*layout.Ranges())
		shards[0].maintain() // for all that was added at once
		before, pair := shards[0].set.Bytes(), movePair{shards: shards}
		b.StartTimer()
		for round := range rounds {
			m := protocol.Move{Number: uint64(round) + 1, To: 1}
			for r := range roundRanges {
				m.Ranges = append(m.Ranges, round*roundRanges+r)
			}
			pair.move(b, m)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(shards[1].set.Len()), "ns/coin")
		b.ReportMetric(pair.longest[0].Seconds()*1000, "source-longest-ms")
		b.ReportMetric(pair.longest[1].Seconds()*1000, "destination-longest-ms")
		b.ReportMetric(float64(shards[0].set.Bytes())/float64(before), "memory-kept")
		shards[0].Close()
		shards[1].Close()
	}
}

func TestRangesOfSeveralSlicesMoveWhole(t *testing.T) {
	const coins = 100_000
	pair := movePair{shards: twoLeaders(t, protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 1})}
	source, destination := pair.shards[0], pair.shards[1]
	defer source.Close()
	defer destination.Close()
	fill(source, coins)
	digest := source.set.Digest()
	pair.move(t, protocol.Move{Number: 1, To: 1, Ranges: []uint16{0, 1}})
	if destination.set.Len() != coins || destination.set.Digest() != digest || source.set.Len() != 0 {
		t.Errorf("%d coins have moved, and %d have stayed", destination.set.Len(), source.set.Len())
	}
}

func twoLeaders(t testing.TB, layout protocol.Layout) (shards [2]*Shard) {
	for i := range shards {
		s, err := Open(nil, storage.Checkpoint{}, Config{Self: protocol.Node{Role: protocol.Shard, Group: uint16(i)}, Layout: layout, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		s.Lead(1)
		shards[i] = s
	}
	return shards
}

func fill(s *Shard, coins int) {
	for range coins {
		var h protocol.Hash
		for i := 0; i < len(h); i += 8 {
			binary.LittleEndian.PutUint64(h[i:], rand.Uint64())
		}
		s.set.Add(&h)
	}
}

// A movePair is a source and a destination whose logs commit at once.
type movePair struct {
	shards  [2]*Shard
	now     time.Duration
	longest [2]time.Duration
}

func (p *movePair) move(b testing.TB, m protocol.Move) {
	coordinator := protocol.Node{Role: protocol.Coordinator}
	for p.shards[0].ranges.move.Number < m.Number || p.shards[0].ranges.stage != protocol.Done {
		if p.now += 10 * time.Millisecond; p.now > time.Minute*time.Duration(m.Number) {
			b.Fatal("the move does not end")
		}
		order := &protocol.MoveOrder{Move: m, Stage: protocol.Copying}
		if p.shards[0].ranges.move.Number == m.Number {
			order.Stage = protocol.Paused
		}
		for _, i := range []int{1, 0} {
			s, began := p.shards[i], time.Now()
			if err := s.Receive(p.now, coordinator, order); err != nil {
				b.Fatal(err)
			}
			s.leader.mover.witnessed = s.ranges.stage // it has no follower to say so
			s.leader.leave()
			effects := s.Step(statemachine.Clock{Now: p.now})
			for _, entry := range effects.Propose {
				s.Apply(entry)
			}
			p.longest[i] = max(p.longest[i], time.Since(began))
			for _, e := range effects.Send {
				if e.To.Role == protocol.Shard {
					_ = p.shards[1-i].Receive(p.now, s.Self, e.Message)
				}
			}
		}
	}
}
