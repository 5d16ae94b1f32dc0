//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Bug 75. The stops leave the busiest leader hardly more processor time than the load needs, so in about one run in five a payment
// waits too long. Any change shifts which. So the seeds with one coordinator and scarce processors are tried until one fails.
func TestNoisyHostsWithScarceProcessorsCostNoLeader(t *testing.T) {
	o := Options{Fault: fault.Noisy, Size: 1, Load: mostLoad, Watch: 5 * time.Second}
	for seed := uint64(1); seed <= 400 && !t.Failed(); seed++ {
		r := newRun(seed, o)
		c := newRecovery(r).capacity
		if r.Close(); c.processors && c.layout.Coordinators == 1 {
			requirePass(t, Run(seed, o))
		}
	}
}
