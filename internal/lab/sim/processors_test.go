//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 908.
func TestABacklogForTheProcessorCostsNoLeader(t *testing.T) {
	requirePass(t, Run(257152286418299, Options{}))
}

// Bug 1343. The leader still takes in two thirds of the load, and its log is on time.
func TestALeaderThatLosesHalfItsProcessorIsReplaced(t *testing.T) {
	stage(t, setting{load: peakLoad, processors: true}, func(s scene) {
		group := s.cluster.groups[0]
		leader := group[slices.IndexFunc(group, (*node).leads)]
		leader.Processor.BytesPerSecond /= 2
		s.pass(5 * time.Second)
		s.require(!leader.leads(), "it still leads")
		s.pass(10 * time.Second)
		s.require(s.load.longestWait() < waitLimit, "a payment waited %v", s.load.longestWait())
	})
}

// Bug 640.
func TestTheBacklogOfAReturnGoesThoughProcessorsAreBusy(t *testing.T) {
	stage(t, setting{load: mostLoad, processors: true, quiet: true}, func(s scene) {
		preferred := s.injector.sitesByLeaders()[:1]
		wake := pause.inject(s.injector, s.cluster.at(preferred))
		s.pass(2 * time.Second)
		wake()
		for s.load.rate < timedRate {
			s.pass(time.Second)
			s.load.rate = min(2*s.load.rate, timedRate)
		}
		s.require(s.RunUntil(time.Minute, func() bool { return s.cluster.leadersAt(preferred[0]) > 0 }), "no leader returned")
		s.pass(3 * time.Second)
		s.load.longest = 0
		s.require(s.load.longestWait() < calmWait, "three seconds later, a payment has waited %v", s.load.longestWait())
	})
}

// Bug 1341.
func TestThreeTimesWhatTheProcessorsCarryCostsNoLeader(t *testing.T) {
	stage(t, setting{load: mostLoad, processors: true}, func(s scene) {
		const length = 4 * time.Second
		settled := 0.0
		s.load.rate, s.load.settled = 3*s.capacity.rate, func(*protocol.Swap, time.Duration) { settled++ }
		s.pass(length)
		share := settled / length.Seconds() / s.capacity.rate
		s.require(share > 0.8, "the cluster settled %.2f of what it can", share)
		s.load.stop()
		s.pass(15 * time.Second)
		s.requireNoElection()
	})
}
