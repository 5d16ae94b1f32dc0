//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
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
