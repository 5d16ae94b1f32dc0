package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// afterRemovals returns a follower of a group that has lost some leaders in a row amid a backlog.
func afterRemovals(removals int) *rig {
	s := newRig(4)
	for i := range removals {
		s.NoteBacklog(true)
		s.replaceLeader(protocol.Site((i + 1) % 4))
	}
	return s
}

// complainsAfter stops the leader from reading, and returns how long we put up with that.
func (s *rig) complainsAfter() time.Duration {
	began, site := s.view.Now, s.view.Leader.Site()
	s.trips[site], s.says[site].Held, s.says[site].Delay = 2*time.Second, 2*time.Second-50*ms, 2*time.Second
	for s.view.Own.Complaint == 0 && s.view.Now-began < time.Minute {
		s.pass(10 * ms)
	}
	return s.view.Now - began
}

// Bug 6950.
func TestAmidABacklogEachLateLeaderAfterTheSecondIsKeptTwiceAsLong(t *testing.T) {
	for removals, want := range []time.Duration{200 * ms, 200 * ms, 4 * time.Second, 8 * time.Second, 16 * time.Second, 16 * time.Second} {
		s := afterRemovals(removals)
		requireAbout(t, "we complained", s.complainsAfter(), want-20*ms)
	}
}

func TestUnreadMessagesAreABacklogToo(t *testing.T) {
	s := newRig(4)
	s.replaceLeader(1)
	s.says[1].Backlog = time.Second
	s.pass(2 * peers.HeartbeatInterval)
	s.replaceLeader(2)
	requireAbout(t, "we complained", s.complainsAfter(), firstTenure-20*ms)
}

// Bug 6950.
func TestAmidABacklogBlameDoesNotMoveAThirdLeaderInItsTenure(t *testing.T) {
	s := newRig(0)
	for range 2 {
		s.NoteBacklog(true)
		s.view.Own.Term++
		for _, h := range s.says[1:] {
			h.Term, h.Blames, h.Wall = s.view.Own.Term, true, int64(2*meetingTime)
		}
		s.pass(peers.HeartbeatInterval)
	}
	requireAbout(t, "it made way", s.until(time.Minute, HandOver), firstTenure-20*ms)
}

func TestATenureEndsOnceTheGroupIsWell(t *testing.T) {
	for _, queues := range []bool{false, true} {
		s := afterRemovals(4)
		if queues {
			s.passInBacklog(timing.GiveUp, Evict)
		} else {
			s.pass(timing.GiveUp)
		}
		if took := s.complainsAfter(); took > timing.Failover != queues {
			t.Errorf("queueing is %t, and we complained after %v", queues, took)
		}
	}
}

func TestATenureDelaysNoElectionAfterASilence(t *testing.T) {
	stands := func(s *rig) time.Duration {
		s.says[s.view.Leader.Site()] = nil
		return s.until(time.Minute, Stand)
	}
	with := afterRemovals(2)
	without := afterRemovals(2)
	without.tenure, without.backlog = tenure{}, backlog{}
	if !with.inTenure() || stands(with) != stands(without) {
		t.Error("it has no tenure, or that made a difference")
	}
}
