//go:build long || tooling

package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Printing the timeline must not change the run.
func TestASmallBurstPassesAndRepeats(t *testing.T) {
	o := Options{Fault: fault.Burst, Size: 0.25, Load: 0.4, Watch: time.Second}
	plain := Run(1, o)
	requirePass(t, plain)
	o.Timeline = io.Discard
	if again := Run(1, o); again.TraceHash != plain.TraceHash {
		t.Errorf("the seed gave trace %d and then %d", plain.TraceHash, again.TraceHash)
	}
}

// If the cluster could take the load, its capacity would limit nothing.
func TestALoadBeyondTheCapacityLeavesABacklog(t *testing.T) {
	for _, processors := range []bool{false, true} {
		r := newRun(1, Options{Fault: fault.Burst})
		c := drawCapacity(r.Rand, timedRate)
		c.processors = processors
		p := c.plan()
		p.coins = 20_000
		r.found(p, p.window)
		c.impose(r.cluster)
		l := newLoad(r)
		r.cluster.start()
		r.Run(p.warmUp)
		l.start(0.8 * c.rate)
		if r.Run(3 * time.Second); l.waiting > timedRate/4 {
			t.Errorf("%s: %d payments wait at 0.8 of the capacity", c.scarce(), l.waiting)
		}
		l.rate = 2 * c.rate
		if r.Run(3 * time.Second); l.waiting < timedRate {
			t.Errorf("%s: only %d payments wait after 3 s at twice the capacity", c.scarce(), l.waiting)
		}
		if r.Close(); len(r.result.Violations) > 0 {
			t.Error(strings.Join(r.result.Violations, "\n"))
		}
	}
}
