//go:build long || tooling

package sender

import (
	"testing"
	"time"
)

// Bug 75. Each validator in turn gets no core for a while, and the others are prompt just then.
func TestPaymentsStayWithValidatorsThatAreAllShortOfCores(t *testing.T) {
	m := thinModel(100 << 20)
	for _, s := range m.sites {
		s.delay = 600 * time.Millisecond
	}
	m.run(3*time.Second, 2000, purchase)
	for turn := range 10 {
		s := m.sites[turn%2]
		s.deaf, s.silent = turn < 5, turn >= 5
		m.run(500*time.Millisecond, 2000, purchase)
		s.deaf, s.silent = false, false
		m.run(500*time.Millisecond, 2000, purchase)
	}
	if moved := m.counters.Moved.Load(); moved > 0 {
		t.Errorf("%d payments were sent twice", moved)
	}
	m.run(2*time.Second, 2000, purchase)
	m.sites[0].silent = true
	if m.run(1500*time.Millisecond, 2000, purchase); m.counters.Moved.Load() == 0 || m.sites[0].older(Never) != nil {
		t.Error("payments still wait at a validator that has vanished")
	}
}

// Bug 754.
func TestLongWaitsThatAreOverDelayNoFailover(t *testing.T) {
	for name, perSecond := range map[string]int{"idle": 0, "busy": 2000} {
		t.Run(name, func(t *testing.T) {
			m, late := newModel(), []byte{'l'}
			delayAll := func(by time.Duration) {
				for _, s := range m.sites {
					s.delay = by
				}
			}
			delayAll(3 * time.Second)
			m.run(12*time.Second, 2000, purchase)
			delayAll(0)
			m.run(3*time.Second, perSecond, purchase)
			m.sites[0].silent = true
			m.run(100*time.Millisecond, 2000, late)
			m.run(3*time.Second, 0)
			m.expectWithin(t, late, SilentAfter+2*roundTrip)
		})
	}
}

// Bug 1602. The home site is lost, and every payment waits a second, when another goes.
func TestASecondSiteThatIsLostDuringABacklogIsLeftWithinTwoSeconds(t *testing.T) {
	m, late := newModel(), []byte{'l'}
	for _, s := range m.sites {
		s.delay = time.Second - roundTrip
	}
	m.sites[0].silent = true
	m.run(6*time.Second, 2000, purchase)
	m.sites[1].silent = true
	m.run(3*time.Second, 2000, late)
	m.run(5*time.Second, 0)
	m.expectWithin(t, late, 2*time.Second)
}
