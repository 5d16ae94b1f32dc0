//go:build long && findings

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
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

// Bug 2062. One site vanishes, and another loses frames of one size. Any change to the cluster may alter what this seed does.
func TestLeadsDoNotKeepReturningToASiteThatLosesOneSizeOfFrame(t *testing.T) {
	requirePass(t, Run(82445550, Options{Level: release.Guards}))
}

// Bug 2560. Hosts stop for a quarter of a second now and then, and the links are two thirds full. Any change to the cluster may alter what this seed does.
func TestNoisyHostsBuildNoLongBacklog(t *testing.T) {
	requirePass(t, Run(2540002649, Options{}))
}
