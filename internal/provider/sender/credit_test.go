//go:build long || tooling

package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// ration offers each of the payments so many times in a tick, while every validator gives credit for a few.
func (m *model) ration(d time.Duration, creditPerTick, perTick int, payments ...[]byte) {
	for end := m.clock + d; m.clock < end; m.clock += TickInterval {
		for range perTick {
			for _, raw := range payments {
				m.pay(raw, Never)
			}
		}
		for _, s := range m.sites {
			m.serve(s)
			s.credit = s.carried + uint64(creditPerTick)
		}
		m.Tick(m.clock)
	}
}

// Twice what there is credit for comes due for twenty seconds, and the cluster's queues are full from then on. Halfway a change of
// leader has everything refused for three seconds. That takes validators no time, so they give credit for all that waits (bug 6501).
func TestRefusedPaymentsGoBeforeNewerOnesThatWaitForCredit(t *testing.T) {
	m := newModel()
	m.ration(time.Second, 4, 8, ordinary)
	for _, s := range m.sites {
		s.delay = 700 * time.Millisecond
	}
	m.ration(10*time.Second, 4, 40, ordinary)
	m.judge = func(string, []byte) api.Reason { return api.Reason_REASON_OVERLOADED }
	m.ration(3*time.Second, 40, 40, ordinary)
	copies := 0
	m.judge = func(string, []byte) api.Reason {
		if copies++; copies%20 == 0 {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	m.ration(7*time.Second, 4, 40, ordinary)
	m.ration(60*time.Second, 4, 8, ordinary)
	m.ration(20*time.Second, 4, 0)
	m.expectWithin(t, ordinary, 29*time.Second) // strictly in order it would be 26 s
}

// Old payments that are always refused, as those of a stuck coordinator are, do not take all the credit.
func TestPaymentsThatAreAlwaysRefusedLeaveCreditToNewerOnes(t *testing.T) {
	m := newModel()
	m.judge = func(_ string, raw []byte) api.Reason {
		if raw[0] == unlucky[0] {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	m.ration(10*time.Second, 4, 10, ordinary, ordinary, ordinary, unlucky)
	before := len(m.results[ordinary[0]])
	m.ration(10*time.Second, 4, 10, ordinary, ordinary, ordinary, unlucky)
	const credit = 5 * 4 * int(10*time.Second/TickInterval)
	if got := len(m.results[ordinary[0]]) - before; got < credit*2/5 {
		t.Errorf("%d payments settled, with credit for %d", got, credit)
	}
}
