package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// The traps are those of the design for failover; see journal/one-verdict.md.

func TestAnOverdueHeartbeatAddsToTheDebt(t *testing.T) {
	complains := func(silence time.Duration) time.Duration {
		s := newRig(1)
		leader := s.says[0]
		s.says[0] = nil
		s.pass(silence)
		s.says[0], s.trips[0], s.says[2].Complaint, s.says[3].Complaint = leader, 350*ms, term, term
		return s.until(time.Minute, Evict)
	}
	if alone, afterSilence := complains(0), complains(400*ms); afterSilence > alone-100*ms {
		t.Errorf("a late leader was evicted after %v, and after %v if it had been silent first", alone, afterSilence)
	}
}

func TestAComplaintOutlastsItsCause(t *testing.T) {
	s := newRig(1)
	s.says[0].Delay = time.Second
	for s.view.Own.Complaint == 0 {
		s.pass(10 * ms)
	}
	s.says[0].Delay = 0
	if s.pass(250 * ms); s.view.Own.Complaint != term {
		t.Error("it was withdrawn before the other followers could add theirs")
	}
	if s.pass(250 * ms); s.view.Own.Complaint != 0 {
		t.Error("it was never withdrawn")
	}
}

func TestFailoverTrap10LosingTheLeaderIsNoComplaint(t *testing.T) {
	s := newRig(1)
	s.says[0] = nil
	for _, h := range s.says[2:] {
		h.HasLeader = false
	}
	s.says[2].Complaint, s.says[3].Complaint = term, term
	if took := s.until(5*time.Second, Evict); took < 5*time.Second {
		t.Errorf("a silence of %v counted as the third complaint", took)
	}
}

func TestAnotherGroupsEvictionEndsALeaderThereThatHasSomeDebt(t *testing.T) {
	for _, c := range []struct {
		site      protocol.Site
		delay     time.Duration
		complains bool
	}{{0, 220 * ms, true}, {0, 100 * ms, false}, {2, 220 * ms, false}} {
		s := newRig(1)
		s.says[0].Delay = c.delay
		s.pass(2 * peers.HeartbeatInterval)
		s.EvictedElsewhere(c.site, false)
		if s.pass(10 * ms); (s.view.Own.Complaint != 0) != c.complains || s.blamed() {
			t.Errorf("%+v: our complaint is %d, and blamed is %t", c, s.view.Own.Complaint, s.blamed())
		}
	}
}

func TestOnlyAShardFollowsAnEvictionWithoutDebt(t *testing.T) {
	for _, follow := range []bool{false, true} {
		s := newRig(1)
		if s.EvictedElsewhere(0, follow); s.Status().Blames != follow {
			t.Errorf("it should have blamed the leader: %t", follow)
		}
	}
}

func TestOnlyAGroupWhoseLeaderCouldAnswerIsOnTime(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"its log stands still": func(s *rig) { s.says[0].Delay = time.Second },
		"its leader is silent": func(s *rig) { s.says[0] = nil; s.pass(electionTimeout) },
	} {
		s := newRig(1)
		before := s.OnTime()
		fault(s)
		if s.pass(20 * ms); !before || s.OnTime() {
			t.Errorf("%s: on time was %t, and is %t", name, before, s.OnTime())
		}
	}
}

func TestAPreferredSiteThatHearsNothingOfAShardIsNotHandedTheLead(t *testing.T) {
	s := newStandIn()
	s.says[1].Overdue = protocol.ShardSetOf(0)
	if took := s.until(time.Minute, HandOver); took < time.Minute {
		t.Errorf("it handed over after %v", took)
	}
}

func TestAFollowerThatLosesWhatItsLeaderLosesStandsLast(t *testing.T) {
	s := newRig(2)
	s.Unechoed()
	s.says[3].Unechoed, s.says[4].Unechoed = true, true
	s.says[0].Fitness, s.says[0].Successor = peers.Demoted, peers.FoundingID(3)
	if s.pass(20 * ms); !s.demoted(1) || s.demoted(3) {
		t.Errorf("the deaf site is demoted: %t, and a sound one: %t", s.demoted(1), s.demoted(3))
	}
}

func TestDelaysAddOnlyWhileTheLeadersEntriesAreHeldUpToo(t *testing.T) {
	for _, lacking := range []uint64{0, 6} {
		s := newRig(1)
		leader := s.says[0]
		leader.Delay, leader.Last.Index, s.trips[0] = 150*ms, lacking, 130*ms
		for range 3 {
			s.says[0] = leader
			s.pass(10 * ms)
			s.says[0] = nil
			s.pass(190 * ms)
		}
		if complains := s.view.Own.Complaint == term; complains != (lacking > 0) {
			t.Errorf("lacking %d entries, it complains: %v", lacking, complains)
		}
	}
}

func TestAReplicaIsCutOffJustAfterItHasLostAllItsPeers(t *testing.T) {
	s := newRig(1)
	s.says[0], s.says[2], s.says[3] = nil, nil, nil
	if s.pass(600 * ms); s.CutOff() {
		t.Error("it still hears one peer")
	}
	s.says[4] = nil
	for i, want := range []bool{false, true, true, false} {
		if s.pass(400 * ms); s.CutOff() != want {
			t.Errorf("after %d ms it is cut off: %v", 400*(i+1), !want)
		}
	}
}
