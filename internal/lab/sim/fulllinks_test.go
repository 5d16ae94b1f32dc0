//go:build long

package sim

import (
	"testing"
	"time"
)

// fillLinks has every site's link carry, for twelve seconds, three fifths of what it would need if it led every group.
func (s scene) fillLinks() {
	usual := s.cluster.uplinks[0].BytesPerSecond
	carry := func(bytesPerSecond int) {
		for _, uplink := range s.cluster.uplinks {
			uplink.BytesPerSecond = bytesPerSecond
		}
	}
	carry(int(0.6 * peakLoad * float64(usual)))
	s.pass(12 * time.Second)
	carry(usual)
	s.pass(8 * time.Second)
}

// While the leaders moved from site to site together, there were up to eleven elections, and waits of six to eight seconds.
func TestLeadersThatFillTwoLinksInTurnScatter(t *testing.T) {
	stage(t, setting{load: peakLoad}, func(s scene) {
		s.fillLinks()
		_, elections := s.timeline.changes()
		s.require(elections <= 2*len(s.cluster.groups), "there were %d elections", elections)
		s.require(s.load.longestWait() < 4500*time.Millisecond, "a payment waited %v", s.load.longestWait())
	})
}
