//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// These still fail; see journal/open-defects.md.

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
		evictions, _ := s.timeline.changes()
		s.require(evictions <= 2, "there were %d evictions", evictions)
	})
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
		evictions, _ := s.timeline.changes()
		s.require(evictions == 0, "there were %d evictions", evictions)
	})
}
