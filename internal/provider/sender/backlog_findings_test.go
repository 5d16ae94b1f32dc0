//go:build findings

package sender

import (
	"testing"
	"time"
)

// Bug 754. All payments have waited a second, until the moment at which the home site is lost.
func TestASiteThatIsLostJustAfterABacklogIsLeftInTime(t *testing.T) {
	m, late := newModel(), []byte{'l'}
	delayAll := func(by time.Duration) {
		for _, s := range m.sites {
			s.delay = by
		}
	}
	m.run(4*time.Second, 2000, purchase)
	delayAll(time.Second)
	m.run(4*time.Second, 2000, purchase)
	delayAll(0)
	m.sites[0].silent = true
	m.run(100*time.Millisecond, 2000, late)
	m.run(5*time.Second, 0)
	m.expectWithin(t, late, SilentAfter+2*roundTrip)
}
