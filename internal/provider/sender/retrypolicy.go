package sender

import (
	"math"
	"time"
)

// A retryPolicy says how fast, and in what order, a [backlog] is worked off.
type retryPolicy interface {
	// leastEarned is how many retries any final answer earns, however little room there is.
	leastEarned(overloadedOfLate bool) float64
	// mostSent bounds the earned retries of one tick, given how many payments
	// joined the backlog during it, and by how many a lasting backlog may shrink in it.
	mostSent(added int, drained float64) float64
	// givesUp reports whether a payment with so much time left should yield its turn.
	givesUp(timeLeft time.Duration) bool
	// newestFirst is how many of n retries go to the newest payments. The oldest get the rest.
	newestFirst(n int) int
}

// failover is the policy for brief trouble. Every payment can still be on time, so all
// are sent, oldest first, without waiting for spare room.
type failover struct{}

// earnsAfterFailover sends a backlog faster than any cluster could take it.
const earnsAfterFailover = 4

func (failover) leastEarned(overloadedOfLate bool) float64 {
	if overloadedOfLate {
		return 1
	}
	return earnsAfterFailover
}

func (failover) mostSent(int, float64) float64 { return math.Inf(1) }
func (failover) givesUp(time.Duration) bool    { return false }
func (failover) newestFirst(int) int           { return 0 }

// outage is the policy for lasting trouble, in which not all payments can settle. The newest
// get a quarter of the room, so that they need not wait for the whole backlog, and the oldest
// get the rest, so that none waits for ever.
type outage struct{}

const (
	// A lasting backlog is worked off no faster than in drainTime, or than at twice the rate of new
	// payments if that is faster. Its payments are late already, and every provider has one.
	drainTime = 5 * time.Second
	// lastChance is how long before its deadline a payment is last retried from a
	// lasting backlog. A later copy would take room, and be answered too late.
	lastChance = time.Second
)

func (outage) mostSent(added int, drained float64) float64 {
	return max(float64(added)+drained, 1) // less than one could never be sent
}

func (outage) leastEarned(bool) float64            { return 0 }
func (outage) givesUp(timeLeft time.Duration) bool { return timeLeft < lastChance }
func (outage) newestFirst(n int) int               { return n / 4 }
