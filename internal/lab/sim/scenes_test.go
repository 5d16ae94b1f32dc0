//go:build long

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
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
	load       float64
	shards     int
	rating     float64 // as a multiple of the capacity, if it is wrong; below zero for none
	quiet      bool    // the load begins at a fiftieth of its rate
	processors bool    // are scarce, and the links are not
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
			s := scene{T: t, run: r, capacity: capacity{rate: rate, layout: layout, processors: set.processors, validators: 8 * rate}}
			p := s.capacity.plan()
			if p.coins = 40_000; set.rating != 0 {
				p.ratedRate = int(max(set.rating, 0) * rate)
			}
			r.found(p, p.window)
			s.capacity.impose(r.cluster)
			s.load = newLoad(r)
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

// The group has shown nothing under this leader, so only its rating says that it could do more.
func TestALeaderThatBecameThinWhileItWasQuietIsReplaced(t *testing.T) {
	stage(t, setting{load: peakLoad, quiet: true}, func(s scene) {
		site := s.injector.sitesByLeaders()[0]
		uplink, thin := s.cluster.uplinks[site], fault.Full(fault.Thin)
		// Heartbeats have not shrunk with the rest, so the link is given room for those besides.
		quiet := float64(uplink.Carried) / s.Now().Seconds()
		narrowing, victims := s.injector.timed(thin, peakLoad*float64(uplink.BytesPerSecond)+quiet/thin.Capacity())
		narrowing.inject(s.injector, victims)
		s.pass(5 * time.Second)
		s.requireNoElection()
		s.load.rate = timedRate
		s.pass(10 * time.Second)
		s.require(s.cluster.leadersAt(site) == 0, "the thin site still leads %d groups", s.cluster.leadersAt(site))
		s.require(s.load.longestWait() < waitLimit, "a payment waited %v", s.load.longestWait())
	})
}

func TestTrap41ARatingThatIsFarTooHighCostsLittle(t *testing.T) {
	stage(t, setting{load: namedLoad, rating: 2.7}, func(s scene) {
		s.load.rate = fault.BurstFactor * timedRate
		s.pass(fault.BurstLength)
		s.load.rate = timedRate
		s.pass(burstBacklogLimit)
		evictions, elections := s.timeline.changes()
		s.require(evictions <= 2, "there were %d evictions", evictions)
		s.require(elections <= len(s.cluster.groups), "there were %d elections", elections)
	})
}

func TestAClusterThatIsRatedTooLowOrNotAtAllSettlesSteadily(t *testing.T) {
	for name, rating := range map[string]float64{"too low": 0.1, "not at all": -1} {
		t.Run(name, func(t *testing.T) {
			stage(t, setting{load: namedLoad, rating: rating}, func(s scene) {
				s.load.rate = fault.BurstFactor * timedRate
				s.pass(fault.BurstLength)
				s.load.rate = timedRate
				s.pass(burstBacklogLimit)
				s.requireNoElection()
				s.require(s.timeline.latest.p99 < calmWait, "the p99 is still %v", s.timeline.latest.p99)
			})
		})
	}
}

func TestAStalledShardEvictsNobodyAndDelaysOnlyItsOwnPayments(t *testing.T) {
	stage(t, setting{load: namedLoad, shards: 4}, func(s scene) {
		const stalled = 1
		owners, untouched, longest := s.plan.layout.Owners(), 0, time.Duration(0)
		s.load.settled = func(swap *protocol.Swap, wait time.Duration) {
			if !owners.Touches(swap, []uint16{stalled}) {
				untouched, longest = untouched+1, max(longest, wait)
			}
		}
		wake := pause.inject(s.injector, s.cluster.groups[s.plan.layout.Coordinators+stalled])
		s.pass(6 * time.Second)
		s.requireNoElection()
		s.require(untouched > timedRate && longest < calmWait, "%d payments that did not touch the shard settled, and one waited %v", untouched, longest)
		wake()
		s.pass(12 * time.Second)
		evictions, elections := s.timeline.changes()
		s.require(evictions == 0, "there were %d evictions", evictions)
		s.require(elections <= 1, "there were %d elections, where only the shard that woke may need one", elections)
	})
}
