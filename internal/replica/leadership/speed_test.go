package leadership

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// newSpeedRig returns a replica that has long been as quick as any, beside peers of the given speeds.
func newSpeedRig(self protocol.Site, speeds [protocol.Sites]int) *rig {
	s := newRig(self)
	for site, h := range s.says {
		if h != nil {
			h.Speed = speeds[site]
		}
	}
	s.view.Load = env.Load{Speed: 100}
	s.until(time.Second, HandOver)
	return s
}

func TestASlowLeaderHandsOverToTheFirstFollowerThatIsQuicker(t *testing.T) {
	s := newSpeedRig(0, [...]int{0, 71, 100, 100, 100})
	s.view.Load = env.Load{Speed: 50, Busy: 0.5}
	requireAbout(t, "it handed over", s.until(time.Minute, HandOver), peers.CalmInterval)
	if s.view.Own.Successor != peers.FoundingID(2) {
		t.Errorf("the successor is at site %s", s.view.Own.Successor.Site())
	}
}

func TestALeaderStaysUnlessItIsBothSlowAndBusy(t *testing.T) {
	for name, c := range map[string]struct {
		load  env.Load
		peers [protocol.Sites]int
	}{
		"it is only full":                 {env.Load{Speed: 80, Busy: 1}, [...]int{0, 100, 100, 100, 100}},
		"it has little to do":             {env.Load{Speed: 50, Busy: 0.2}, [...]int{0, 100, 100, 100, 100}},
		"most are as slow":                {env.Load{Speed: 50, Busy: 1}, [...]int{0, 50, 50, 100, 100}},
		"its peers are of an old release": {env.Load{Speed: 50, Busy: 1}, [protocol.Sites]int{}},
		"it does not know its speed":      {env.Load{Busy: 1}, [...]int{0, 100, 100, 100, 100}},
	} {
		s := newSpeedRig(0, c.peers)
		if s.view.Load = c.load; s.until(time.Minute, HandOver) < time.Minute {
			t.Errorf("%s, and it handed over", name)
		}
	}
}

func TestASlowFollowerIsReluctantUntilItHasBeenQuickForAWhile(t *testing.T) {
	s := newSpeedRig(1, [...]int{100, 0, 100, 100, 100})
	for _, phase := range []struct {
		speed float64
		lasts time.Duration
		want  peers.Fitness
	}{{50, 300 * ms, peers.Willing}, {50, time.Minute, peers.Reluctant}, {100, time.Second, peers.Reluctant}, {100, 2 * time.Second, peers.Willing}} {
		s.view.Load = env.Load{Speed: phase.speed, Busy: 0.2}
		if s.until(phase.lasts, Stand); s.view.Own.Fitness != phase.want {
			t.Errorf("after %v at a speed of %v its fitness is %d", phase.lasts, phase.speed, s.view.Own.Fitness)
		}
	}
}

func TestAFollowerThatBecomesSlowAsItsLeaderVanishesLetsTheOthersStandFirst(t *testing.T) {
	s := newSpeedRig(1, [...]int{100, 0, 100, 100, 100})
	s.says[0], s.view.Load = nil, env.Load{Speed: 50, Busy: 0.2}
	requireAbout(t, "it stood", s.until(time.Minute, Stand), 4*electionTimeout)
}

// A coordinator's follower has a tenth of its leader's work.
func TestASlowFollowerLetsTheOthersStandFirstHoweverLittleItHasToDo(t *testing.T) {
	for speed, turn := range map[float64]time.Duration{50: 4, 80: 1} {
		s := newSpeedRig(1, [...]int{100, 0, 100, 100, 100})
		s.says[0], s.view.Load = nil, env.Load{Speed: speed, Busy: 0.05}
		requireAbout(t, "it stood", s.until(time.Minute, Stand), turn*electionTimeout)
	}
}

func TestAFollowerWatchesForStopsOnceItsLeaderFallsSilent(t *testing.T) {
	s := newSpeedRig(1, [...]int{100, 0, 100, 100, 100})
	s.says[0] = nil
	s.pass(suspectAfter)
	if _, due := s.Step(s.fitness); due > s.view.Now+watchInterval {
		t.Errorf("it sleeps for %v", due-s.view.Now)
	}
	s.view.Load.Stopped = 0.5
	requireAbout(t, "it stood", suspectAfter+s.until(time.Minute, Stand), 4*electionTimeout)
}

func TestAReplicaThatWasSlowAsTheLeaderGoesOnTellingThatSpeed(t *testing.T) {
	s := newSpeedRig(0, [...]int{0, 100, 100, 100, 100})
	s.view.Load = env.Load{Speed: 50, Busy: 0.5}
	s.until(time.Minute, HandOver)
	s.view.Own.Leads, s.view.Load = false, env.Load{Speed: 100, Busy: 0.2}
	if s.until(demotionTime-time.Second, HandOver); s.view.Own.Speed != 50 {
		t.Errorf("it already tells a speed of %d", s.view.Own.Speed)
	}
	if s.until(steadyTime, HandOver); s.view.Own.Speed < 90 {
		t.Errorf("it still tells a speed of %d", s.view.Own.Speed)
	}
}

func TestAReplicaThatStayedSlowAsAFollowerTellsItsTrueSpeedOnceItIsWell(t *testing.T) {
	s := newSpeedRig(0, [...]int{0, 100, 100, 100, 100})
	s.view.Load = env.Load{Speed: 50, Busy: 0.5}
	s.until(time.Minute, HandOver)
	s.view.Own.Leads = false
	s.until(5*time.Second, HandOver)
	s.view.Load.Speed = 100
	if s.until(steadyTime, HandOver); s.view.Own.Speed < 90 {
		t.Errorf("it still tells a speed of %d", s.view.Own.Speed)
	}
}

func TestAReplicaOnAFullMachineOutpacesNobody(t *testing.T) {
	s := newSpeedRig(1, [...]int{50, 0, 100, 100, 100})
	s.view.Load.MachineFull = true
	if s.until(time.Second, Stand); s.view.Own.Speed != 0 {
		t.Errorf("it tells a speed of %d", s.view.Own.Speed)
	}
}

func TestOneLongStallMakesNoReplicaSlow(t *testing.T) {
	s := newSpeedRig(1, [...]int{100, 0, 100, 100, 100})
	s.view.Now += 2 * time.Second
	s.view.Load = env.Load{Speed: 10, Busy: 0.2} // as the meter has it for a while afterwards
	if s.until(800*ms, Stand); s.view.Own.Slow {
		t.Error("it says that it is slow")
	}
}

func TestOnlyAFullLeaderMakesWayForWhatItsHostTakes(t *testing.T) {
	for busy, want := range map[float64]time.Duration{0.5: time.Minute, 1: peers.CalmInterval} {
		s := newSpeedRig(0, [...]int{0, 100, 100, 100, 100})
		s.view.Load = env.Load{Speed: 100, Stolen: 0.375, Busy: busy}
		requireAbout(t, "it handed over", s.until(time.Minute, HandOver), want)
	}
}

func TestNobodyWaitsForACandidateThatHasWithdrawn(t *testing.T) {
	s := newRig(2)
	s.says[0] = nil
	s.pass(electionTimeout)
	s.HearPreVote(&s.view.Peers[1], term+1, storage.Position{})
	s.says[1].Fitness = peers.Reluctant
	requireAbout(t, "it stood", s.until(time.Minute, Stand), 0)
}
