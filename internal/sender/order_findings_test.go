//go:build findings

package sender

import (
	"testing"
	"time"
)

// Bug 63. A burst leaves a second and a half of work, and afterwards the cluster has little
// to spare. If the oldest always went first, no payment would wait for much over two seconds.
func TestALongBacklogOfRefusedPaymentsGoesAheadOfNewOnes(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, allSites)
	m.luck = 80 * time.Millisecond
	m.run(3*time.Second, capacity*19/20, ordinary)
	m.run(1500*time.Millisecond, 2*capacity, ordinary)
	m.run(15*time.Second, capacity*19/20, ordinary)
	m.run(5*time.Second, 0)
	m.expectWithin(t, ordinary, 3*time.Second)
}
