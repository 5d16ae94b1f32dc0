//go:build long

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

var noisyAtMostLoad = Options{Fault: fault.Noisy, Size: 1, Load: mostLoad, Watch: 5 * time.Second}

// hardestSeeds yields the first few seeds that draw scarce processors, and one coordinator to bear the whole load.
func hardestSeeds(n int) func(yield func(uint64) bool) {
	return func(yield func(uint64) bool) {
		for seed := uint64(1); n > 0; seed++ {
			r := newRun(seed, noisyAtMostLoad)
			c := drawRecovery(r).capacity
			if r.Close(); c.processors && c.layout.Coordinators == 1 {
				if n--; !yield(seed) {
					return
				}
			}
		}
	}
}

// Over half of these runs lost a leader while followers made no allowance for their own stops.
func TestNoisyHostsWithScarceProcessorsSeldomCostALeader(t *testing.T) {
	var lost []uint64
	for seed := range hardestSeeds(6) {
		if Run(seed, noisyAtMostLoad).Recovery.Elections > 0 {
			lost = append(lost, seed)
		}
	}
	if len(lost) > 1 {
		t.Errorf("seeds %v had elections", lost)
	}
}
