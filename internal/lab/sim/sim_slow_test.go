//go:build long || tooling

package sim

import (
	"io"
	"testing"
)

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	seen := map[uint64]bool{}
	for seed := range uint64(4) {
		plain, traced := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard, Frames: seed == 0})
		if plain.TraceHash != traced.TraceHash || seen[plain.TraceHash] {
			t.Errorf("seed %d gave trace %d and then %d; earlier seeds gave %v", seed, plain.TraceHash, traced.TraceHash, seen)
		}
		seen[plain.TraceHash] = true
	}
}
