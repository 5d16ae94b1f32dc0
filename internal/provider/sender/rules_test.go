package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// Each test here fails without one rule of routing that no larger scene depends on.

// homeShare offers payments for a time, and returns the part of them that went to the first validator.
func (m *model) homeShare(d time.Duration) float64 {
	const perSecond = 5000
	before := m.sites[0].received + m.sites[0].queued()
	m.run(d, perSecond, ordinary)
	return float64(m.sites[0].received+m.sites[0].queued()-before) / (perSecond * d.Seconds())
}

// queued returns how many copies have been sent to a site, and not read.
func (s *modelSite) queued() uint64 { return s.first + uint64(len(s.copies)) - s.received }

func TestNewPaymentsLeaveAValidatorAsSoonAsItsHeartbeatIsOverdue(t *testing.T) {
	m := newModel()
	m.sites[0].batches = make(modelLink, 1000) // or the link fills first
	m.sites[0].link = m.sites[0].batches
	m.homeShare(time.Second)
	m.sites[0].silent = true
	m.homeShare(api.HeartbeatInterval + 2*tolerance + TickInterval)
	if share := m.homeShare(SilentAfter - api.HeartbeatInterval - 3*tolerance); share > 0.05 {
		t.Errorf("it still got %.2f of them", share)
	}
}

// If all providers left a validator at the same lag, they would all come back at once too.
func TestAValidatorsShareFallsByDegreesAsItsLagGrows(t *testing.T) {
	m := newModel()
	m.sites[0].delay, m.probeUntil = 5*tolerance/4, Never
	m.homeShare(2 * time.Second)
	if share := m.homeShare(5 * time.Second); share < 0.5 || share > 0.9 {
		t.Errorf("it got %.2f of the payments", share)
	}
}

// Its answers are as quick as any, but none is final, so nothing shows that it can settle a payment.
func TestAValidatorThatFailedIsUsedAgainOnlyOnceAProbeSettlesThere(t *testing.T) {
	m := newModel()
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	m.sites[0].record.fail(m.clock)
	m.homeShare(Probation)
	if share := m.homeShare(time.Second); share > 0.01 {
		t.Errorf("it got %.2f of the payments", share)
	}
}

// All five have failed, and no payment is confirmed or late, so there are no probes. The two that refuse are never busy.
func TestRetriesLeaveValidatorsThatRefuseThoughThereAreNoProbes(t *testing.T) {
	m := newModel()
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" || site == "b" {
			return unavailable
		}
		return api.Reason_REASON_EXPIRED
	}
	for _, s := range m.sites {
		s.record.fail(m.clock)
	}
	m.run(time.Second, 1000, ordinary)
	before := m.sites[0].received + m.sites[1].received
	m.run(2*time.Second, 1000, ordinary)
	if got := m.sites[0].received + m.sites[1].received - before; got > 100 {
		t.Errorf("they got %d of 2000 payments", got)
	}
}

func TestAValidatorThatRefusesIsWorseThanThoseWithLongQueues(t *testing.T) {
	m := newModel()
	m.now = m.clock
	for _, s := range m.sites[:3] {
		s.Heard(m.now)
		s.unanswered, s.record.probes = 1000, []*Payment{{settledAt: m.now - 2*time.Second}}
	}
	for _, s := range m.sites[3:] {
		s.Heard(m.now)
		s.record.fail(m.now)
	}
	m.measure()
	if s := m.anywhere(); s == nil || s.record.failing || s.unanswered == 0 {
		t.Errorf("a retry goes to %+v", s)
	}
}

func TestOneLateProbeCountsForLittleHoweverLate(t *testing.T) {
	v, probe := NewValidator(true), &Payment{probe: true}
	lagAfter := func(late time.Duration) time.Duration {
		v.probes = append(v.probes, probe)
		v.answered(late, probe, api.Result{Reason: settled})
		v.measure(late)
		return v.lag
	}
	if lag := lagAfter(time.Minute); lag > lateAfter {
		t.Errorf("the lag is %v, which has payments moved", lag)
	}
}

func TestAValidatorWhoseConnectionBrokeIsOnProbationAndThenTrusted(t *testing.T) {
	m := newModel()
	m.homeShare(time.Second)
	old := m.sites[0]
	old.delay = time.Hour // so that it is left owing probes
	m.homeShare(2 * lateAfter)
	m.Handle(m.clock, Event{Ended: old.Stream})
	m.sites[0] = newModelSite("a", true)
	m.sites[0].record = old.record
	m.Handle(m.clock, Event{Opened: m.sites[0].Stream})
	m.homeShare(Probation / 2)
	during := m.homeShare(Probation / 4)
	m.homeShare(Probation / 2)
	if after := m.homeShare(time.Second); during > 0.01 || after < 0.99 {
		t.Errorf("it got %.2f of the payments during its probation, and %.2f after", during, after)
	}
}

func TestAnOldLagDoesNotNarrowTheChoiceWhenHomeFails(t *testing.T) {
	m := newModel()
	m.sites[1].record.fail(m.clock)
	m.sites[1].record.average = 2 * lateAfter
	m.homeShare(2 * Probation)
	m.sites[0].silent = true
	m.homeShare(SilentAfter + 2*TickInterval)
	if got := m.sites[1].received; got < 100 {
		t.Errorf("a site that failed long ago took %d payments", got)
	}
}

func TestProbesAreFewAndSmall(t *testing.T) {
	for name, c := range map[string]struct {
		validators int
		payment    []byte
		mostCopies uint64
	}{
		"among a hundred validators": {100, ordinary, uint64(2 * time.Second / TickInterval)},
		"of large payments":          {5, make([]byte, 2*maxProbeBytes), 0},
	} {
		m := newModel()
		for len(m.sites) < c.validators {
			m.addValidator("b")
		}
		m.probeUntil = Never
		m.run(2*time.Second, 200, c.payment)
		if extra := m.counters.Copies.Load() - 400; extra > c.mostCopies {
			t.Errorf("%s, probes took %d copies", name, extra)
		}
	}
}

func TestAPaymentThatOneValidatorCannotPlaceGoesToAnotherAtOnce(t *testing.T) {
	m := newModel()
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" {
			return unavailable
		}
		return settled
	}
	m.run(TickInterval, 200_000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 2*roundTrip+4*TickInterval)
}

// While the sender was away, nothing was read from any stream. The readers then catch up one by one.
func TestTheSendersOwnStallIsNotHeldAgainstValidators(t *testing.T) {
	m := newModel()
	m.homeShare(time.Second)
	m.clock += 2 * SilentAfter
	m.sites[0].silent = true
	m.run(TickInterval, 0)
	m.sites[0].silent = false
	if share := m.homeShare(time.Second); share < 0.99 || m.counters.Moved.Load() > 0 {
		t.Errorf("home then got %.2f of the payments, and %d were moved", share, m.counters.Moved.Load())
	}
}

type hungUpLink struct {
	modelLink
	hungUp bool
}

func (l *hungUpLink) HangUp() { l.hungUp = true }

func TestOnlyAStreamThatIsSilentOrNeverAnswersIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		harm  func(*modelSite)
		after time.Duration
		tick  time.Duration // of the sender, if it is always late
	}{
		"silent":                    {harm: func(s *modelSite) { s.silent = true }, after: Probation},
		"silent, and we are slow":   {harm: func(s *modelSite) { s.silent = true }, after: Probation, tick: 2 * stallAfter},
		"heard, but never answered": {harm: func(s *modelSite) { s.delay = time.Hour }, after: overdueAfter},
	} {
		m := newModel()
		link := &hungUpLink{modelLink: m.sites[0].batches}
		m.sites[0].link = link
		m.run(TickInterval, 200, ordinary)
		c.harm(m.sites[0])
		began := m.clock
		for !link.hungUp && m.clock < began+time.Minute {
			m.clock += c.tick
			m.run(TickInterval, 0)
		}
		if took := m.clock - began; (took - c.after).Abs() > time.Second {
			t.Errorf("%s: it was hung up after %v", name, took)
		}
	}
}

func TestPaymentsStayWhereTheyAreWhenNoValidatorIsBetter(t *testing.T) {
	m := newModel()
	m.homeShare(time.Second)
	for _, s := range m.sites {
		s.silent = true
	}
	if m.homeShare(time.Second); m.counters.Moved.Load() > 0 {
		t.Errorf("%d payments were given up, with nowhere to go", m.counters.Moved.Load())
	}
}

// lateAtHome returns a model in which one payment has waited at home for a time, where the lag is a second.
func lateAtHome(wait time.Duration) (*model, *Stream) {
	m := newModel()
	m.sites[0].delay = time.Hour
	m.pay(ordinary, Never)
	m.run(TickInterval, 0)
	m.sites[0].record.lag, m.sites[0].copies[0].sent = time.Second, m.clock-wait
	return m, m.sites[0].Stream
}

func TestALatePaymentStaysAtASlowValidatorOnceTheBudgetIsSpent(t *testing.T) {
	m, home := lateAtHome(time.Second)
	m.budget.borrowed = 1e9
	if m.watch(home); m.counters.Moved.Load() > 0 {
		t.Error("it was given up, though no copy can be sent yet")
	}
}

func TestAFullLinkKeepsNoPaymentAtASlowValidatorForEver(t *testing.T) {
	m, home := lateAtHome(2 * Probation)
	m.window.room = 0
	if m.watch(home); m.counters.Moved.Load() == 0 {
		t.Error("it was not moved")
	}
}

// A validator gives both of these without asking any group.
func TestNeitherARefusalNorAnInvalidPaymentShowsThatAValidatorWorks(t *testing.T) {
	v, probe := NewValidator(true), &Payment{probe: true, settledAt: Never}
	v.fail(0)
	v.average, v.probes = lateAfter, []*Payment{probe}
	v.answered(0, probe, api.Result{Reason: api.Reason_REASON_OVERLOADED})
	v.answered(0, new(Payment), api.Result{Reason: api.Reason_REASON_BAD_SIGNATURE})
	if !v.failing || v.average != lateAfter {
		t.Errorf("it is failing: %t, and its average lag is %v", v.failing, v.average)
	}
}

func TestProbesAreRarerOnAFullLink(t *testing.T) {
	m := thinModel(1000 * len(purchase))
	m.probeUntil = Never
	m.run(time.Second, 20_000, purchase)
	probes := 0
	for range 5 * time.Second / TickInterval {
		before := m.nextProbe
		m.budget.gauge.meanWait = 0 // which would space them out too
		if m.run(TickInterval, 0); m.nextProbe != before {
			probes++
		}
	}
	if probes > 25 {
		t.Errorf("%d probes in five seconds", probes)
	}
}

// A copy would be verified twice, by validators that are short of cores.
func TestPaymentsStayAtTheSlowestValidatorWhileMostHaveQueues(t *testing.T) {
	m := newModel()
	for i, delay := range []time.Duration{900, 0, 400, 400, 500} {
		m.sites[i].delay = delay * time.Millisecond
	}
	m.run(5*time.Second, 1000, ordinary)
	before := m.counters.Moved.Load()
	for range 10 {
		m.sites[2].delay, m.sites[0].delay = m.sites[0].delay, m.sites[2].delay
		m.run(2*time.Second, 1000, ordinary)
	}
	if moved := m.counters.Moved.Load() - before; moved > 0 {
		t.Errorf("%d payments were moved", moved)
	}
}

func TestTheProbationOfAValidatorThatWasAwayBeginsWhenItReturns(t *testing.T) {
	m := newModel()
	m.homeShare(time.Second)
	old := m.sites[0]
	old.silent = true
	m.Handle(m.clock, Event{Ended: old.Stream})
	m.homeShare(2 * Probation)
	m.sites[0] = newModelSite("a", true)
	m.sites[0].record = old.record
	m.Handle(m.clock, Event{Opened: m.sites[0].Stream})
	if share := m.homeShare(Probation / 2); share > 0.05 {
		t.Errorf("it got %.2f of the payments", share)
	}
}
