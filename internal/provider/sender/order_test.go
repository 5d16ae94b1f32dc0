//go:build long || tooling

package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// A burst is refused in part, and afterwards the cluster has little to spare. What was
// refused is under a second's work, so nothing need be late.
func TestRefusedPaymentsGoAheadOfNewOnes(t *testing.T) {
	const capacity = 10_000
	m := newModel()
	m.limit(capacity, allSites)
	m.luck = 80 * time.Millisecond
	m.run(3*time.Second, capacity*19/20, ordinary)
	m.run(700*time.Millisecond, 2*capacity, ordinary)
	m.run(15*time.Second, capacity*19/20, ordinary)
	m.run(2*time.Second, 0)
	m.expectWithin(t, ordinary, 2*time.Second)
}

func TestNewPaymentsWaitOnlyOnceForThoseThatAreAlwaysRefused(t *testing.T) {
	m := newModel()
	m.judge = func(_ string, raw []byte) api.Reason {
		if raw[0] == unlucky[0] {
			return api.Reason_REASON_OVERLOADED
		}
		return settled
	}
	m.run(10*time.Second, 5000, ordinary, unlucky)
	m.run(2*time.Second, 0)
	for _, r := range m.results[ordinary[0]] {
		if r.wait > longestHold+2*roundTrip || r.wait > 2*roundTrip && r.at > time.Minute+4*time.Second {
			t.Fatalf("a payment that was never refused waited %v, until %v after the first refusal", r.wait, r.at-time.Minute)
		}
	}
}

// A burst leaves a second and a half of work, and afterwards the cluster has little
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

// A burst leaves three seconds of work, so some payments are late in any order. If new ones passed them, they would wait for 15 s (bug 63).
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
