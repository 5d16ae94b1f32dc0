package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func keeping(seconds, from int64) *protocol.Topology {
	topology := layout.Topology()
	topology.Retention = protocol.Retention{Seconds: seconds, From: from}
	return &topology
}

// Every clock is a year ahead. The first leader's log has no record of the time that it measured.
func TestALongerRetentionHoldsBeforeAndAcrossAFinalise(t *testing.T) {
	const short, long = 2 * windowSeconds, 4 * windowSeconds
	for _, level := range []release.Level{release.Base, release.Stamps} {
		s := newStage(t)
		in, from := s.coinAt(left), s.agreed
		leader := s.open(in)
		leader.SetTopology(keeping(short, from))
		p := leader.payment(coins{in}, coins{s.coinAt(right)})
		leader.submit(p)
		s.settle(leader)
		s.expect(p, protocol.Confirmed)
		runUntil := func(trueTime int64) {
			for s.settle(leader); from+int64(s.now/time.Second) < trueTime; s.settle(leader) {
				s.agreed = from + int64((year+s.now)/time.Second)
			}
		}
		elected := p.Expiry + short/2
		runUntil(elected)
		leader = leader.successor()
		leader.SetLevel(level)
		leader.SetTopology(keeping(long, from))
		runUntil(p.Expiry + long - short/4)
		leader.expectOutcome(p, protocol.Confirmed)
		runUntil(p.Expiry + long + elected - from + short/4)
		leader.expectOutcome(p, protocol.Pruned)
	}
}

// The period was set while every clock was a year ahead. The hosts' have been corrected since, and log time cannot be.
func TestARetentionThatIsDatedAheadPrunesNoOutcomeEarly(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	leader := s.open(in)
	p := leader.payment(coins{in}, coins{s.coinAt(right)})
	leader.submit(p)
	s.settle(leader)
	s.expect(p, protocol.Confirmed)
	s.lead = int64(year / time.Second)
	s.agreed += s.lead
	leader.SetTopology(keeping(2*windowSeconds, s.agreed))
	s.settle(leader)
	leader.expectOutcome(p, protocol.Confirmed)
}

// The period was set under two clocks that were a year ahead. Three leap as far, some time later.
func TestARetentionThatIsDatedAheadLetsNoLaterLeapPruneEarly(t *testing.T) {
	s := newStage(t)
	in, topology := s.coinAt(left), keeping(2*windowSeconds, s.agreed+int64(year/time.Second))
	leader := s.open(in)
	leader.SetLevel(release.Stamps)
	p := leader.payment(coins{in}, coins{s.coinAt(right)})
	leader.submit(p)
	s.settle(leader)
	s.expect(p, protocol.Confirmed)
	leader.SetTopology(topology)
	s.agreed++
	s.settle(leader)

	s.agreed += int64(year / time.Second)
	s.settle(leader)
	leader.expectOutcome(p, protocol.Confirmed)
	leader = leader.successor()
	leader.SetTopology(topology)
	s.agreed++
	s.settle(leader)
	leader.expectOutcome(p, protocol.Confirmed)
}

// The period may have been lengthened meanwhile.
func TestALeaderPrunesNothingForTheTimeThatItWasPaused(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	leader := s.open(in)
	leader.SetTopology(keeping(2*windowSeconds, s.agreed))
	p := leader.payment(coins{in}, coins{s.coinAt(right)})
	leader.submit(p)
	s.settle(leader)
	s.expect(p, protocol.Confirmed)
	s.now, s.agreed = s.now+time.Hour, s.agreed+3600
	s.settle(leader)
	leader.expectOutcome(p, protocol.Confirmed)
}

func TestAShortPauseDoesNotCountTowardsTheRetention(t *testing.T) {
	const seconds = 8
	s := newStage(t)
	in := s.coinAt(left)
	leader := s.open(in)
	leader.SetTopology(keeping(seconds/2, s.agreed))
	p := leader.payment(coins{in}, coins{s.coinAt(right)})
	s.agreed++
	p.Expiry = s.agreed
	leader.ends(p, protocol.Confirmed)
	s.now, s.agreed = s.now+seconds*time.Second, s.agreed+seconds
	leader.ends(leader.payment(coins{in}, nil), protocol.InputAbsent)
	leader.expectOutcome(p, protocol.Confirmed)
}
