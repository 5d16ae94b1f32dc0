package chaos

import (
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

// longAbsence stands for the half minute of [fault.Outage] and the minute of [fault.LateReturn].
// In a cluster as small as ours it is enough for payments to expire and for the log to move on.
const longAbsence = admissionWindowSeconds * time.Second

// recoveries has an episode for each of [fault.Recovery]. The load always has patient
// clients, and chains in which each payment waits for the one before.
var recoveries = []func(*script){(*script).burst, (*script).noisy, (*script).onePort, (*script).outage, (*script).lateReturn}

func (s *script) burst() { s.surge(fault.Burst, fault.BurstFactor, fault.BurstLength) }

// surge has a multiple of the rate come due for a time.
func (s *script) surge(kind fault.Kind, factor int, length time.Duration) {
	const step = 50 * time.Millisecond
	s.load.noteFault(string(kind))
	for range length / step {
		s.load.surge.Add(int64(float64((factor-1)*s.load.Rate) * step.Seconds()))
		sleep.For(s.ctx, step)
	}
	s.awaitAnswers()
}

func (s *script) noisy() {
	repair := s.begin(fault.Noisy, s.injector.Victim(fault.Noisy, 0))
	s.injector.Linger(s.ctx)
	s.holdFaults()
	repair()
}

// onePort strikes the site that leads the first coordinator.
func (s *script) onePort() {
	var site protocol.Site
	if leaders := s.leaders(); len(leaders) > 0 {
		site = leaders[0].Site
	}
	repair := s.begin(fault.OnePort, s.injector.Victim(fault.OnePort, site))
	s.holdFaults()
	repair()
}

func (s *script) outage() {
	// A few large payments make much of this load's traffic, so one second says little of what is usual.
	const measured = 10 * time.Second
	uncap, caps := s.injector.CapProviders(s.ctx, measured)
	defer uncap()
	s.say("each site's providers can send %v bytes a second", caps)
	s.load.history.Majority(check.Uncertain)
	repairs := s.beginAll([]fault.Kind{fault.Outage}, s.sites()[:fault.Outage.Sites()])
	s.load.withoutMajority(s.ctx, longAbsence)
	s.majorityReturns(repairs)
}

func (s *script) lateReturn() {
	sites, vanish := s.sites(), []fault.Kind{fault.Vanish}
	s.say("%s", fault.LateReturn)
	two := s.beginAll(vanish, sites[:2])
	sleep.For(s.ctx, longAbsence)
	s.load.history.Majority(check.Uncertain)
	third := s.beginAll(vanish, sites[2:3])
	s.load.withoutMajority(s.ctx, fault.ReturnAfter)
	s.majorityReturns(two)
	repairAll(third)
}
