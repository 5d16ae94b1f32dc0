package shard

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// BenchmarkView times what a replica does for an audit, up to the frame, with ranges of 800 million and of 8 billion coins.
func BenchmarkView(b *testing.B) {
	for _, rangeCoins := range []int{49_000, 122_000, 490_000} {
		b.Run(fmt.Sprint(rangeCoins), func(b *testing.B) {
			layout := protocol.Layout{Coordinators: 1, Shards: 1, PartBits: 4}
			s, err := Open(nil, storage.Checkpoint{}, Config{Layout: layout, Log: slog.New(slog.DiscardHandler)})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			fill(s, rangeCoins*layout.Ranges())
			s.set.Save().Done()
			s.mark(protocol.Marker{Number: 1})
			s.marked = 0
			var holds []time.Duration
			for b.Loop() {
				for ask, asked := (protocol.ViewAsk{Number: 1, To: layout.Ranges()}), false; ask.From < ask.To; {
					began := time.Now()
					if !asked {
						_, asked = s.Receive(0, protocol.Node{Role: protocol.Validator}, &ask), true
					}
					effects := s.Step(statemachine.Clock{})
					for _, sent := range append(effects.Send, effects.Local...) {
						view := sent.Message.(*protocol.View)
						protocol.EncodeAt(release.Columns, view)
						ask.From, ask.Piece, asked = view.To, view.NextPiece, false
					}
					holds = append(holds, time.Since(began))
					doWork(effects.Work)
				}
			}
			slices.Sort(holds)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(s.set.Len()), "ns/coin")
			b.ReportMetric(holds[len(holds)*99/100].Seconds()*1e3, "ms/p99-hold")
			b.ReportMetric(holds[len(holds)-1].Seconds()*1e3, "ms/longest-hold")
		})
	}
}
