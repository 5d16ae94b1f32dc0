//go:build long

package sim

import (
	"slices"
	"testing"
	"time"
)

func rob(n *node) { n.Rob(20*time.Millisecond, 40*time.Millisecond) }

func TestARobbedLeaderGoesWithinASecondAndStaysAway(t *testing.T) {
	stage(t, setting{load: namedLoad, processors: true}, func(s scene) {
		group := s.cluster.groups[0]
		robbed := group[slices.IndexFunc(group, (*node).leads)]
		rob(robbed)
		s.pass(time.Second)
		s.require(!robbed.leads(), "it still leads")
		s.require(!s.RunUntil(20*time.Second, robbed.leads), "it leads again at %v", s.Now())
		_, elections := s.timeline.changes()
		s.require(elections == 1, "there were %d elections", elections)
	})
}

func TestRobbingEveryReplicaMovesNoLeader(t *testing.T) {
	stage(t, setting{load: namedLoad / 2, processors: true}, func(s scene) {
		for _, n := range slices.Concat(s.cluster.groups...) {
			s.After(s.Between(0, 40*time.Millisecond), func() { rob(n) })
		}
		s.pass(10 * time.Second)
		s.requireNoElection()
	})
}
