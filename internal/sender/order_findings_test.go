//go:build findings

package sender

import (
	"testing"
	"time"
)

// Bug 63. A burst leaves three seconds of work, so some payments are late in any order, and the client lets
// new ones pass. If the oldest went first, most would be late for a minute, but none would wait for five seconds.
func TestABacklogOfOverTwoSecondsGoesAheadOfNewPayments(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, allSites)
	m.luck = 80 * time.Millisecond
	m.run(3*time.Second, capacity*19/20, ordinary)
	m.run(3*time.Second, 2*capacity, ordinary)
	m.run(15*time.Second, capacity*19/20, ordinary)
	m.run(8*time.Second, 0)
	m.expectWithin(t, ordinary, 5*time.Second)
}
