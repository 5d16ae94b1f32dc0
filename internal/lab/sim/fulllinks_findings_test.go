//go:build long && findings

package sim

import "testing"

// Bug 93. No site is worse than any other, and yet each shard loses two leaders in a row.
func TestFullLinksEverywhereCostNoGroupASecondLeader(t *testing.T) {
	stage(t, setting{load: peakLoad}, func(s scene) {
		s.fillLinks()
		evictions, _ := s.timeline.changes()
		s.require(evictions <= s.plan.layout.Shards, "there were %d evictions", evictions)
	})
}
