//go:build long && findings

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Bug 75. Two sites return after two minutes, and make a majority only once their scarce processors have applied what they missed.
// Any change shifts which seeds miss the 30 s. So seeds are tried until one fails. Each takes minutes, and the last ones fail now, so they go first.
func TestDoubtEndsInTimeAfterALateReturnWithScarceProcessors(t *testing.T) {
	for _, seed := range slices.Backward(slices.Collect(hardestSeeds(10))) {
		r := Run(seed, Options{Fault: fault.LateReturn, Size: mostSize, Load: mostLoad, Watch: time.Second})
		if t.Log(seed, r.Recovery); r.Recovery.Doubt > patience {
			t.Fatalf("seed %d: doubt lasted %v after the majority's return", seed, r.Recovery.Doubt)
		}
	}
}
