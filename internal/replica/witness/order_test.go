package witness

import (
	"log/slog"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

func TestATestimonyBearsOutNoLaterEntry(t *testing.T) {
	r := NewRecord(protocol.Node{Role: protocol.Shard}, slog.New(slog.DiscardHandler), new(statemachine.Effects))
	r.Lead()
	var testimonies []protocol.Testimony
	done := 0
	for range 2 {
		request := r.Propose(true)
		r.Await(func() { done++ })
		r.Applied(request)
		testimonies = append(testimonies, r.state)
	}
	for i, testimony := range testimonies {
		if r.Hear(1, testimony); done != i+1 {
			t.Fatalf("after a testimony on entry %d, the leader has acted on %d entries", i+1, done)
		}
	}
}
