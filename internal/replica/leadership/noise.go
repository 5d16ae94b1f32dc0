package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// On hosts whose cores are shared or scarce, every replica is stopped now and then, each at its own moments. A leader that has just
// been stopped has a queue to work off, and is then far slower than any follower. But a successor would fare no better.
//
// So a replica that keeps being stopped allows its leader more, and has the windows expect longer round trips. Its noise is
// the longest of its recent stalls. One stall alone is no noise, and it ends when there has been none for steadyTime.
type noise struct{ peak, peakAt, until time.Duration }

// noiseWeight is how many times the noise a leader may be late. It may be stopped again before its queue has gone.
const noiseWeight = 3

func (n *noise) at(now time.Duration) time.Duration {
	if now >= n.until {
		return 0
	}
	return max(n.peak-(now-n.peakAt)/(demotionTime/electionTimeout), 0)
}

// add takes a stall. One that is long enough to be an outage says nothing of the next seconds.
func (n *noise) add(stall, now time.Duration) {
	if stall >= timing.Failover {
		return
	}
	if now >= n.until {
		n.peak = 0
	} else if stall = min(stall, electionTimeout); stall > n.at(now) {
		n.peak, n.peakAt = stall, now
	}
	n.until = now + steadyTime
}
