package sim

import (
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
)

func requirePass(t *testing.T, r Result) {
	t.Helper()
	if len(r.Violations) > 0 {
		t.Errorf("replay with `kestrel-lab sim --seed %d --trace`:\n%s", r.Seed, strings.Join(r.Violations, "\n"))
	}
}

func TestFreshSeedsPass(t *testing.T) {
	first, workers := rand.Uint64N(1<<48), runtime.GOMAXPROCS(0)
	summary := RunMany(t.Context(), first, 4*workers, workers, func(r Result, _ *Summary) { requirePass(t, r) })
	t.Logf("%d seeds from %d: %d confirmed, %d faults", summary.Seeds, first, summary.Confirmed, summary.Faults)
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	seen := map[uint64]bool{}
	for seed := range uint64(4) {
		plain, traced := Run(seed, nil, false), Run(seed, io.Discard, seed == 0)
		if plain.TraceHash != traced.TraceHash || seen[plain.TraceHash] {
			t.Errorf("seed %d gave trace %d and then %d; earlier seeds gave %v", seed, plain.TraceHash, traced.TraceHash, seen)
		}
		seen[plain.TraceHash] = true
	}
}
