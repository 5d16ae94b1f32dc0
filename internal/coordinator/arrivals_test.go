package coordinator

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// One validator sends every 10 ms, and the other every 40 ms until it stops.
func TestABatchGoesOnTheBeatOfTheLongestInterval(t *testing.T) {
	const ms = time.Millisecond
	a, replies := arrivals{byValidator: make([]arrival, 2)}, make([]protocol.Answers, 2)
	var closed []time.Duration
	for now := 40 * ms; now <= 250*ms; now += ms {
		if now%(10*ms) == 0 {
			a.add(0, now, 10*ms)
		}
		if now%(40*ms) == 0 && now <= 120*ms {
			for range 3 {
				a.add(1, now, 40*ms)
			}
		}
		if a.byValidator[0].payments > 0 && (a.missing == 0 || now >= a.closedAt+a.patience()) {
			a.closeBatch(now, now, 20*ms, replies)
			closed = append(closed, now/ms)
		}
	}
	if want := []time.Duration{40, 80, 120, 180, 220, 230, 240, 250}; !slices.Equal(closed, want) {
		t.Errorf("batches went at %d ms, want %d", closed, want)
	}
}
