package sender

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// tail returns the wait of the slowest 1% of the payments that were made in a span of time.
func (m *model) tail(from, to time.Duration) time.Duration {
	var waits []time.Duration
	for _, r := range m.results[ordinary[0]] {
		if born := r.at - r.wait; born >= from && born < to {
			waits = append(waits, r.wait)
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

// expectPromptFrom checks the tail of each second from a moment on.
func (m *model) expectPromptFrom(t *testing.T, from, to time.Duration) {
	t.Helper()
	for second := from; second < to; second += time.Second {
		if tail := m.tail(second, second+time.Second); tail > lateAfter {
			t.Errorf("in second %v the slowest 1%% waited %v", (second - from).Seconds(), tail)
		}
	}
}

func (m *model) lastSite() string { return m.results[0][len(m.results[0])-1].Site }

func TestSlowValidatorIsLeftUntilItIsQuickAgain(t *testing.T) {
	for _, delay := range []time.Duration{160 * time.Millisecond, 600 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			m := newModel()
			m.run(time.Second, 5000, ordinary)
			began := m.clock
			m.sites[0].delay = delay
			m.run(12*time.Second, 5000, ordinary)
			ended := m.clock
			m.sites[0].delay = 0
			m.run(3*time.Second, 5000, ordinary)
			m.run(time.Second, 0)
			m.expectWithin(t, ordinary, time.Second)
			m.expectPromptFrom(t, began+2*time.Second, ended)
			if site, copies := m.lastSite(), m.copiesPerPayment(); site != "a" || copies > 1.06 {
				t.Errorf("ended at site %s, after %.3f copies of each payment", site, copies)
			}
		})
	}
}

func TestValidatorThatKeepsFallingSilentCostsOneDelay(t *testing.T) {
	m := newModel()
	m.run(time.Second, 5000, ordinary)
	began := m.clock
	for range 4 {
		m.sites[0].silent = true
		m.run(1300*time.Millisecond, 5000, ordinary)
		m.sites[0].silent = false
		m.run(3700*time.Millisecond, 5000, ordinary)
	}
	ended := m.clock
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 700*time.Millisecond)
	m.expectPromptFrom(t, began+time.Second, ended)
}

// A validator that refuses at once is never busy, and so would otherwise draw every retry.
func TestSitesThatCannotReachALeaderGetOnlyProbes(t *testing.T) {
	m := newModel()
	m.judge = func(site string, _ []byte) api.Reason {
		if site == "a" || site == "b" {
			return unavailable
		}
		return settled
	}
	m.run(time.Second, 5000, ordinary)
	began, before := m.clock, m.sites[0].received+m.sites[1].received
	m.run(10*time.Second, 5000, ordinary)
	ended := m.clock
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 500*time.Millisecond)
	m.expectPromptFrom(t, began, ended)
	if got := m.sites[0].received + m.sites[1].received - before; got > 2*uint64(11*time.Second/probeInterval) {
		t.Errorf("they got %d payments", got)
	}
}

func TestLonePaymentLeavesAValidatorThatNeverAnswersIt(t *testing.T) {
	m := newModel()
	m.sites[0].delay = time.Hour
	m.pay(ordinary, Never)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, lateAfter+2*roundTrip)
}

func TestLoadOfALostValidatorIsSharedByAll(t *testing.T) {
	m := newModel()
	neighbour := m.addValidator("a")
	m.run(time.Second, 10_000, ordinary)
	m.sites[0].silent = true
	m.run(time.Second, 10_000, ordinary)
	before := neighbour.received
	m.run(5*time.Second, 10_000, ordinary)
	if share := float64(neighbour.received-before) / 50_000; share < 0.5 || share > 0.65 {
		t.Errorf("its neighbour took %.2f of the payments, and took half before", share)
	}
}

// After an election the validators beside the new leader answer well before the rest.
func TestQuickestSiteDoesNotDrawEveryPayment(t *testing.T) {
	m := newModel()
	for _, s := range m.sites {
		if s.site != "c" {
			s.delay = 400 * time.Millisecond
		}
	}
	m.run(5*time.Second, 5000, ordinary)
	m.run(time.Second, 0)
	m.worst(t, ordinary)
	if got, copies := m.sites[2].received, m.copiesPerPayment(); got > 2500 || copies > 1.02 {
		t.Errorf("it got %d of 25000 payments, and each was sent %.3f times", got, copies)
	}
}

func TestProbeThatStraddlesALeadersDeathMovesNothing(t *testing.T) {
	m := newModel()
	m.sites[0].delay = 40 * time.Millisecond
	m.probeUntil = m.clock + time.Hour
	m.run(time.Second, 10_000, ordinary)
	for !slices.ContainsFunc(m.sites[0].record.probes, func(p *Payment) bool { return p.settledAt != Never }) {
		m.run(TickInterval, 10_000, ordinary)
	}
	working := m.judge
	m.judge = func(string, []byte) api.Reason { return 0 }
	m.run(800*time.Millisecond, 10_000, ordinary)
	m.judge = working
	m.run(time.Second, 10_000, ordinary)
	if moved := m.counters.Moved.Load(); moved > 0 {
		t.Errorf("%d payments were sent twice", moved)
	}
}

func TestPaymentsThatAreNearlyOutOfTimeMoveSooner(t *testing.T) {
	m := newModel()
	m.sites[0].delay = time.Hour
	recovered := m.clock + 1200*time.Millisecond
	m.judge = func(string, []byte) api.Reason {
		if m.clock < recovered {
			return 0
		}
		return settled
	}
	m.run(3*time.Second, 5000, ordinary)
	m.run(time.Second, 0)
	m.expectWithin(t, ordinary, 1500*time.Millisecond)
}

// Its heartbeats still come, and no probe settles anywhere.
func TestPaymentsLeaveACloggedWayBeforeThereIsALeader(t *testing.T) {
	m := thinModel(100 << 20)
	m.run(2*time.Second, 5000, purchase)
	m.sites[0].deaf = true
	m.judge = func(string, []byte) api.Reason { return 0 }
	if m.run(600*time.Millisecond, 5000, purchase); m.sites[0].older(m.clock-2*lateAfter) != nil || m.counters.Moved.Load() > 1200 {
		t.Errorf("%d payments were moved, of about 1000 that it could have had", m.counters.Moved.Load())
	}
}

func TestSpareStreamsAreWarmedThoughWaitsAreLongEnoughForProbes(t *testing.T) {
	m := thinModel(100 << 20)
	for _, s := range m.sites {
		s.delay = lateAfter
	}
	if m.run(3*time.Second, 20_000, purchase); !m.sites[1].padded {
		t.Error("the first was not padded")
	}
}

// A leader that was about to go has answered an old probe through one validator only.
func TestTheLastToAnswerAnOldProbeKeepsItsPayments(t *testing.T) {
	m := newModel()
	m.judge = func(string, []byte) api.Reason { return 0 }
	probe := &Payment{probe: true, settledAt: m.clock}
	for _, s := range m.sites[:4] {
		s.record.probes = []*Payment{probe}
	}
	m.run(800*time.Millisecond, 1000, ordinary)
	for _, s := range slices.Backward(m.sites[:4]) {
		s.record.answered(m.clock, probe, api.Result{Reason: settled})
		m.run(50*time.Millisecond, 1000, ordinary)
	}
	if moved := m.counters.Moved.Load(); moved > 0 {
		t.Errorf("%d payments were sent twice", moved)
	}
}
