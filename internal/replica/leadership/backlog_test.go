package leadership

import (
	"cmp"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// passInBacklog is [rig.until], while payments queue.
func (s *rig) passInBacklog(limit time.Duration, action Action) (passed time.Duration) {
	for passed < limit {
		s.NoteBacklog(true)
		took := s.until(timing.Failover, action)
		if passed += took; took < timing.Failover {
			break
		}
	}
	return passed
}

func TestOnlyALeaderThatGainsOnABacklogMayBeLate(t *testing.T) {
	for name, c := range map[string]struct {
		rate           int
		backlog, stays bool
	}{
		"it gains on a backlog":        {1500, true, true},
		"it carries the usual load":    {1000, true, false},
		"no payments queue":            {1500, false, false},
		"the group was quiet till now": {50_000, true, true},
	} {
		s := newRig(1)
		s.says[0].Throughput = 1000
		s.pass(steadyTime)
		if s.says[0].Throughput = c.rate; c.backlog {
			s.NoteBacklog(true)
		}
		s.pass(300 * ms)
		s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 600*ms, term, term
		if stays := s.until(timing.Failover, Evict) == timing.Failover; stays != c.stays {
			t.Errorf("%s, and staying is %t", name, stays)
		}
	}
}

func TestAfterAStepFromIdleALeaderIsHeldToHalfOfItsBest(t *testing.T) {
	for rate, stays := range map[int]bool{700: true, 250: false} {
		s := newRig(1)
		s.says[0].Throughput = 1000
		s.passInBacklog(3*time.Second, Evict)
		s.says[0].Throughput, s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = rate, 600*ms, term, term
		if took := s.passInBacklog(3*time.Second, Evict); (took == 3*time.Second) != stays {
			t.Errorf("with a rate of %d it led for %v", rate, took)
		}
	}
}

func TestAStepFromIdleExcusesNoLaterFault(t *testing.T) {
	s := newRig(1)
	s.says[0].Throughput = 1000
	s.passInBacklog(2*time.Second, Evict)
	s.pass(timing.Settle)
	s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 600*ms, term, term
	requireAbout(t, "it was evicted", s.passInBacklog(time.Minute, Evict), 200*ms)
}

// Bug 6000. On noisy machines some payments queue in nearly every second.
func TestShortQueuesAfterAStepFromIdleExcuseNoFault(t *testing.T) {
	for after := 2 * time.Second; after < steadyTime; after += time.Second {
		s := newRig(1)
		s.says[0].Throughput = 1000
		for range after / time.Second {
			s.NoteBacklog(false)
			s.pass(time.Second)
		}
		s.NoteBacklog(false)
		s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 600*ms, term, term
		requireAbout(t, "it was evicted", s.until(time.Minute, Evict), 200*ms)
	}
}

// newLoaded returns the rig of a site in a group that has been working off a backlog.
func newLoaded(self protocol.Site) (s *rig, leader *peers.Heartbeat) {
	s = newRig(self)
	leader = cmp.Or(s.says[0], s.view.Own)
	leader.Throughput = 1000
	s.pass(steadyTime)
	leader.Throughput = 2000
	s.passInBacklog(3*time.Second, HandOver)
	return s, leader
}

func TestALoadedLeaderMakesWayOnlyForLastingBlameOrAShortfall(t *testing.T) {
	for name, c := range map[string]struct {
		fallsShort bool
		want       time.Duration
	}{"blame": {false, timing.Settle}, "a shortfall": {true, 0}} {
		s, _ := newLoaded(0)
		began := s.view.Now
		for !s.HandingOver() && s.view.Now < began+steadyTime {
			if s.Blame(); c.fallsShort {
				s.FallShort()
			}
			s.NoteBacklog(true)
			s.until(ms, HandOver)
		}
		requireAbout(t, name+" moved it", s.view.Now-began, c.want)
	}
}

func TestASuccessorInheritsTheSurplusWhileItsConnectionsAreCold(t *testing.T) {
	s, leader := newLoaded(1)
	leader.Leads, s.says[2].Leads, s.view.Leader = false, true, peers.FoundingID(2)
	for _, h := range []*peers.Heartbeat{leader, s.view.Own, s.says[2], s.says[3], s.says[4]} {
		h.Term++
	}
	if s.passInBacklog(timing.Settle, Evict); !s.Loaded() {
		t.Error("it has no time to warm them")
	}
	if s.passInBacklog(timing.Settle, Evict); s.Loaded() {
		t.Error("it carries nothing, and is still excused")
	}
}

func TestALeaderThatFailsAmidABacklogUsesUpItsSurplus(t *testing.T) {
	s := newRig(1)
	s.says[0].Throughput = 1000
	s.pass(steadyTime)
	s.says[0].Throughput = 2000
	s.passInBacklog(5*time.Second, Evict)
	s.says[0].Throughput, s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 250, 600*ms, term, term
	if took := s.passInBacklog(time.Minute, Evict); took < longestSurplus || took > 3*longestSurplus/2 {
		t.Errorf("it was evicted after %v", took)
	}
}

func TestNoGroupReturnsToThePreferredSiteAmidABacklog(t *testing.T) {
	s := newStandIn()
	if s.passInBacklog(2*steadyTime, HandOver); s.HandingOver() {
		t.Fatal("it handed over")
	}
	requireAbout(t, "it handed over", s.until(time.Minute, HandOver), timing.Settle-timing.Failover)
}

func TestAnOverloadOfAMinuteIsNotTakenForTheUsualLoad(t *testing.T) {
	s := newRig(1)
	s.says[0].Throughput = 1000
	s.pass(steadyTime)
	s.says[0].Throughput = 1260
	s.passInBacklog(time.Second, Evict)
	s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 600*ms, term, term
	if took := s.passInBacklog(time.Minute, Evict); took < time.Minute {
		t.Errorf("the leader was evicted after %v", took)
	}
}

func TestALoadedLeaderIsEvictedIfEveryHeartbeatIsLate(t *testing.T) {
	for trip, stays := range map[time.Duration]bool{240 * ms: true, 350 * ms: false} {
		s, _ := newLoaded(1)
		s.trips[0], s.says[2].Complaint, s.says[3].Complaint = trip, term, term
		if took := s.passInBacklog(time.Second, Evict); (took == time.Second) != stays {
			t.Errorf("with round trips of %v it led for %v", trip, took)
		}
	}
}
