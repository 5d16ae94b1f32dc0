//go:build long && findings

package sim

import (
	"testing"
	"time"
)

// Bug 93. The links stay full for longer than a new leader has its entries passed on.
func TestLinksThatStayFullCostNoGroupASecondLeader(t *testing.T) {
	stage(t, setting{load: peakLoad}, func(s scene) {
		for _, uplink := range s.cluster.uplinks {
			uplink.BytesPerSecond = int(0.6 * peakLoad * float64(uplink.BytesPerSecond))
		}
		s.pass(40 * time.Second)
		evictions, _ := s.timeline.changes()
		s.require(evictions <= s.plan.layout.Shards, "there were %d evictions", evictions)
	})
}
