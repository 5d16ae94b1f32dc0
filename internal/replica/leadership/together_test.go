package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
)

func TestABlamedLeaderGoesByTheRankingOnceFailuresAreForgotten(t *testing.T) {
	s := newRig(0)
	s.demote(1, s.view.Now)
	s.pass(demotionTime)
	s.Blame()
	if s.until(time.Second, HandOver); s.view.Own.Successor.Site() != 1 {
		t.Errorf("the successor is at site %s", s.view.Own.Successor.Site())
	}
}

func TestAStoppingLeaderWaitsAFixedTimeForASuccessorThatHasJustRestarted(t *testing.T) {
	for _, fitAfter := range []time.Duration{0, StopWait / 2} {
		s := newRig(0)
		s.view.Peers[1].RestartedAt, s.says[1].Fitness = s.view.Now-time.Second, peers.Reluctant
		s.view.Stopping, s.fitness = true, peers.Unable
		took := s.until(fitAfter, HandOver)
		s.says[1].Fitness = peers.Willing
		if requireAbout(t, "it handed over", took+s.until(time.Minute, HandOver), StopWait); s.view.Own.Successor.Site() != 1 {
			t.Errorf("the successor is at site %s", s.view.Own.Successor.Site())
		}
	}
}

func TestAStoppingLeaderWaitsForNoOtherRestart(t *testing.T) {
	s := newRig(0)
	s.view.Peers[1].RestartedAt, s.view.Peers[2].RestartedAt = s.view.Now-2*StopWait, s.view.Now
	s.view.Stopping, s.fitness = true, peers.Unable
	requireAbout(t, "it handed over", s.until(time.Minute, HandOver), 0)
}

// Each failure of the preferred site may leave another replica in the lead.
func TestAFollowerCountsTheHandBacksOfOthers(t *testing.T) {
	s := newRig(4)
	s.replaceLeader(1)
	s.says[1].Successor = peers.FoundingID(0)
	s.pass(peers.HeartbeatInterval)
	s.says[1].Successor = 0
	if s.replaceLeader(0); s.probation() != 2*steadyTime {
		t.Errorf("the probation is %v", s.probation())
	}
}
