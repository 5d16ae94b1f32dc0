//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Bug 75. Most runs fail in which processors are what is scarce, and any change shifts which. So seeds are tried until one does.
func TestNoisyHostsWithScarceProcessorsCostNoLeader(t *testing.T) {
	for seed := uint64(1); seed <= 40 && !t.Failed(); seed++ {
		requirePass(t, Run(seed, Options{Fault: fault.Noisy, Size: 1, Load: mostLoad, Watch: 5 * time.Second}))
	}
}
