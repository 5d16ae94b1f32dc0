package window

import (
	"cmp"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A slow flight may have lost a packet by chance, or have met a full link. A window must grow through the first, but in the second
// growth overflows the router, and TCP then stalls for long enough to have a sound leader evicted. Heartbeats tell the two apart.
// They go to every follower over a connection of their own, so only a queue on the leader's link delays them all.
type uplink struct {
	leastTrip time.Duration // of the heartbeats, of late
	fullUntil time.Duration
}

const (
	// fullQueue is more than the jitter of an idle link, and a quarter of what a usual router holds.
	fullQueue = 2 * leastQueue / 5
	// fullMemory outlasts the lull that follows an overflow.
	fullMemory = timing.Failover
)

// watch takes the latest heartbeats' round trip. It shows no queue if the followers' among themselves are as long.
func (u *uplink) watch(now, elapsed time.Duration, c Conditions) {
	if c.FollowerTrip == 0 {
		return
	}
	u.leastTrip = min(cmp.Or(u.leastTrip, c.FollowerTrip), c.FollowerTrip)
	if c.FollowerTrip > max(u.leastTrip+fullQueue, c.IdleTrip) {
		u.fullUntil = now + fullMemory
	}
	u.leastTrip += time.Duration(float64(c.FollowerTrip-u.leastTrip) * min(elapsed.Seconds()/(3*usualMemory.Seconds()), 1)) // the way may have become longer
}
