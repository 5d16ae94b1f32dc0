//go:build long

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// A scene is a whole cluster under a steady load, with scarce links, to which a test does one thing.
type scene struct {
	*testing.T
	*run
	capacity capacity
	load     *load
	timeline *timeline
}

// A setting has the load's share of the capacity, and what else differs from a recovery run.
type setting struct {
	load   float64
	shards int
	rating float64 // as a multiple of the capacity, if it is wrong
	quiet  bool    // the load begins at a fiftieth of its rate
}

// stage plays a scene with one coordinator and with two.
func stage(t *testing.T, set setting, play func(s scene)) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		t.Run(fmt.Sprint(coordinators, "-coordinators"), func(t *testing.T) {
			t.Parallel()
			var printed strings.Builder
			r, rate := newRun(1, Options{Fault: "scene", Timeline: &printed}), timedRate/set.load
			defer r.Close()
			r.result.Recovery = &Recovery{Load: set.load}
			layout := protocol.Layout{Validators: 1, Coordinators: coordinators, Shards: max(set.shards, 2), PartBits: 6}
			s := scene{T: t, run: r, capacity: capacity{rate: rate, layout: layout, validators: 8 * rate}}
			p := s.capacity.plan()
			if p.coins = 40_000; set.rating > 0 {
				p.ratedRate = int(set.rating * rate)
			}
			script{r}.found(p, p.window)
			s.capacity.impose(r.cluster)
			s.load = newLoad(newProvider(r))
			s.timeline = newTimeline(s.load)
			r.cluster.start()
			s.pass(p.warmUp)
			if s.load.start(timedRate); set.quiet {
				s.load.rate /= 50
			}
			s.pass(5 * time.Second)
			s.timeline.start()
			play(s)
			s.require(s.load.waiting < timedRate/2 && s.load.unconfirmed == 0 && !s.load.exhausted,
				"at the end %d payments wait, and %d were not confirmed", s.load.waiting, s.load.unconfirmed)
			s.require(len(r.result.Violations) == 0, "%s", strings.Join(r.result.Violations, "\n"))
			t.Log("\n", printed.String())
		})
	}
}

func (s scene) pass(d time.Duration) { s.World.Run(d) }

func (s scene) require(holds bool, format string, args ...any) {
	s.Helper()
	if !holds {
		s.Errorf(format, args...)
	}
}

func (s scene) requireNoElection() {
	s.Helper()
	evictions, elections := s.timeline.changes()
	s.require(evictions+elections == 0, "there were %d evictions and %d elections", evictions, elections)
}

func TestALeaderThatDrainsABacklogStays(t *testing.T) {
	stage(t, setting{load: namedLoad}, func(s scene) {
		for range int(1.2 * s.capacity.rate) { // what the leaders' link carries in 1.2 s
			s.load.pay()
		}
		s.pass(5 * time.Second)
		s.require(s.load.longestWait() > time.Second, "the backlog caused a wait of only %v", s.load.longestWait())
		s.requireNoElection()
	})
}

func TestALeaderThatCarriesMoreThanUsualIsNotEvictedForItsQueue(t *testing.T) {
	stage(t, setting{load: namedLoad}, func(s scene) {
		s.load.rate = 1.2 * s.capacity.rate
		s.pass(3 * time.Second)
		s.load.rate = timedRate
		s.pass(5 * time.Second)
		s.require(s.load.longestWait() > 500*time.Millisecond, "the queue caused a wait of only %v", s.load.longestWait())
		s.requireNoElection()
	})
}

func TestLinksThatAllBecomeSlowCauseNoElection(t *testing.T) {
	stage(t, setting{load: peakLoad}, func(s scene) {
		between := world.Links(func(from, to protocol.Node) bool { return from.Site != to.Site })
		heal := s.Delay(between, 150*time.Millisecond)
		s.pass(12 * time.Second)
		heal()
		s.pass(3 * time.Second)
		s.requireNoElection()
		s.require(s.load.longestWait() < waitLimit, "a payment waited %v", s.load.longestWait())
	})
}
