//go:build long || tooling

package story

import (
	"testing"
	"time"
)

// Two sites are lost just as the last leaders restart, so every group needs their votes.
func TestDoubtEndsSoonAfterLeadersStopDying(t *testing.T) {
	const length = 24 * time.Second
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 12; clusterSeed++ {
		r := newGatheredCluster(t)
		doubt := r.doubtBeside(func() {
			r.killEachLeader(600*time.Millisecond, length)
			for _, host := range r.Hosts() {
				if site := host.Node.Site; site == 2 || site == 3 {
					host.Kill()
				}
			}
		})
		if t.Log(doubt); doubt > 30*time.Second {
			t.Errorf("with seed %d a payment waited %v", clusterSeed, doubt)
		}
	}
}
