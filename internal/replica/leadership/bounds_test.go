package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/peers"
)

// The tests in this file are about the rules that lengthen a failover, and must not do so without need.

// complainsOfAThirdLeader reports whether a slow leader gets our complaint in the promised time, if two have just failed.
func complainsOfAThirdLeader(meanwhile func(*rig)) bool {
	s := newRig(4)
	s.replaceLeader(1)
	s.replaceLeader(2)
	meanwhile(s)
	s.says[2].Delay = time.Second
	s.pass(5*time.Second - timing.Failover)
	return s.view.Own.Complaint != 0
}

// Bug 1344.
func TestALeaderThatCrashedExcusesNoSlowSuccessor(t *testing.T) {
	for name, fate := range map[string]func(*rig){
		"has restarted": func(s *rig) { s.says[0].Stamp.Life++ },
		"stays away":    func(s *rig) { s.says[0] = nil },
	} {
		if !complainsOfAThirdLeader(fate) {
			t.Errorf("the first leader %s, and the third is excused", name)
		}
	}
}

// standsAfterSlowLinks returns how long we put up with a silent leader, some time after round trips of two seconds.
func standsAfterSlowLinks(calm time.Duration) time.Duration {
	s := newRig(1)
	quick := s.trips
	for site, h := range s.says {
		if h != nil {
			s.trips[site], h.MajorityTrip = 2*time.Second, maxSlack
		}
	}
	s.pass(time.Second)
	s.trips = quick
	s.pass(calm)
	s.says[0] = nil
	return s.until(time.Minute, Stand)
}

// Bug 1345.
func TestSlowLinksThatAreLongOverDelayNoFailover(t *testing.T) {
	requireAbout(t, "it stood", standsAfterSlowLinks(steadyTime+time.Second), electionTimeout)
}

// Bug 1341.
func TestAReplicaThatIsMostlyStoppedMeasuresItsRoundTrips(t *testing.T) {
	const stall = 700 * ms
	s := newRig(1)
	for site := range s.trips {
		s.trips[site] = stall
	}
	for range 3 {
		s.view.Now += stall
		s.pass(peers.HeartbeatInterval / 2)
	}
	if s.view.Own.MajorityTrip <= suitedTrip {
		t.Errorf("it calls for %v", s.view.Own.MajorityTrip)
	}
}

// Bug 1345.
func TestSlowLinksThatAreJustOverDelayNoFailover(t *testing.T) {
	if took := standsAfterSlowLinks(5 * time.Second); took > timing.Failover {
		t.Errorf("it stood after %v", took)
	}
}

func afterTwoFreezes() *rig {
	s := newRig(1)
	quick := s.trips
	for range 2 {
		for site, h := range s.says {
			if h != nil {
				s.trips[site], h.MajorityTrip = 2*time.Second, maxSlack
			}
		}
		s.pass(time.Second)
		s.trips = quick
		s.pass(steadyTime - time.Second)
	}
	return s
}

func TestLinksThatKeepFreezingAreAllowedForInBetween(t *testing.T) {
	if afterTwoFreezes().Slack() == 0 {
		t.Error("the next freeze would cost a leader")
	}
}
