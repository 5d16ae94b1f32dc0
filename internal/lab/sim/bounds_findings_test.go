//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 335.
func TestALastingLoadThatOnlyTheRatingAllowsCostsNoLeader(t *testing.T) {
	stage(t, setting{load: namedLoad, rating: 2.7, quiet: true}, func(s scene) {
		s.load.rate = 2 * s.capacity.rate
		s.pass(5 * time.Second)
		s.load.stop()
		s.pass(burstBacklogLimit)
		s.requireNoElection()
	})
}

// Bug 750. Each seed ends the fault at another moment of the round of sites.
func TestGroupsMeetInTimeAfterMinutesOfBlame(t *testing.T) {
	for seed := range uint64(25) {
		var faulty protocol.SiteSet
		d := newBlamingDrama(t, seed, &faulty)
		faulty = everySite
		d.World.Run(time.Duration(70+seed) * time.Second)
		faulty = protocol.SetOf(0, 2) // which are named one after the other
		d.expectLargePayments()
	}
}

// Bug 69.
func TestPaymentsThatCameDueInAnOutageAreAnsweredInTime(t *testing.T) {
	if r := Run(1, Options{Fault: fault.Outage, Size: mostSize, Load: peakLoad, Watch: time.Second}).Recovery; r.Backlog > patience {
		t.Errorf("the backlog lasted %v", r.Backlog)
	}
}
