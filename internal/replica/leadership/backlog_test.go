package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// passInBacklog is [rig.until], while payments queue.
func (s *rig) passInBacklog(limit time.Duration, action Action) (passed time.Duration) {
	for passed < limit {
		s.NoteBacklog()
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
		"the group was quiet till now": {50_000, true, false},
	} {
		s := newRig(1)
		s.says[0].Throughput = 1000
		s.pass(steadyTime)
		if s.says[0].Throughput = c.rate; c.backlog {
			s.NoteBacklog()
		}
		s.pass(300 * ms)
		s.says[0].Delay, s.says[2].Complaint, s.says[3].Complaint = 600*ms, term, term
		if stays := s.until(timing.Failover, Evict) == timing.Failover; stays != c.stays {
			t.Errorf("%s, and staying is %t", name, stays)
		}
	}
}

func TestTheStartOfALoadIsNotTakenForTheUsualOne(t *testing.T) {
	for calm := 100 * ms; calm < time.Second; calm += 100 * ms {
		s := newRig(1)
		s.says[0].Throughput = 1000
		s.pass(calm)
		if s.passInBacklog(time.Second, Evict); s.backlog.surplus > 0 {
			t.Errorf("a backlog %v after a step from idle excuses the leader", calm)
		}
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
