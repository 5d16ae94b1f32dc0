package coordinator

import (
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// someLateOutcomes adds them in batches whose expiries overlap.
func someLateOutcomes() (late lateOutcomes, want map[protocol.Ref]protocol.Answer) {
	random, want := rand.New(rand.NewPCG(1, 2)), map[protocol.Ref]protocol.Answer{}
	for batch := range byte(8) {
		var more []lateOutcome
		for i := range batch {
			ref := protocol.Ref{Tag: protocol.Tag{byte(random.Uint32()), batch, i}, Expiry: 100 + random.Int64N(4)}
			want[ref] = protocol.Confirmed + protocol.Answer(i%2)
			more = append(more, newLateOutcome(ref, want[ref]))
		}
		late.add(more)
	}
	return late, want
}

func TestLateOutcomesAreFoundUntilTheyArePruned(t *testing.T) {
	late, want := someLateOutcomes()
	for before := int64(100); before <= 104; before++ {
		late.pruneBefore(before)
		for ref, answer := range want {
			if ref.Expiry < before {
				answer = 0
			}
			if got := late.get(ref); got != answer {
				t.Fatalf("with all before %d pruned, %v has the answer %d, want %d", before, ref, got, answer)
			}
		}
	}
}

func TestAFlippedBitHidesNoLateOutcome(t *testing.T) {
	late, want := someLateOutcomes()
	isRightOrStops := func(ref protocol.Ref) (ok bool) {
		defer func() { ok = recover() != nil || ok }()
		return late.get(ref) == want[ref]
	}
	for i := range late.sorted {
		o := &late.sorted[i]
		for n, flip := range []func(){func() { o.Tag[0] ^= 0x80 }, func() { o.Expiry ^= 64 }, func() { o.Expiry ^= 128 }, func() { o.answer ^= 1 }} {
			flip()
			for ref := range want {
				if !isRightOrStops(ref) {
					t.Fatalf("flip %d in outcome %d changes the answer for %v", n, i, ref)
				}
			}
			flip()
		}
	}
}
