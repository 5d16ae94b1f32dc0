package window

import (
	"cmp"
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A slow flight may have lost a packet by chance, or have met a full link. A window must grow through the first, but in the second
// growth overflows the router, and TCP then stalls for long enough to have a sound leader evicted. Heartbeats tell the two apart.
// They go to every follower over a connection of their own, so only a queue on the leader's link delays them all.
// So does a want of cores, but that also makes the leader's own batches late.
type uplink struct {
	leastTrip time.Duration // of the heartbeats, of late
	late      time.Duration // the most that a batch has lately been
	queued    bool          // by the latest heartbeats
	fullUntil time.Duration
}

// A proof is an [uplink] that errs the other way. A slow follower delays its own heartbeats, and a slow
// leader delays some of everyone's. Only a queue delays even the quickest follower's, for long and without a break.
type proof struct {
	uplink
	queuedFor, provenUntil time.Duration
	short                  bool // the latest heartbeat took no longer than an idle trip, so there is not even a queue so old that it passes for the way
}

func (p *proof) watch(now, elapsed, late time.Duration, c Conditions) {
	c.FollowerTrip = cmp.Or(c.QuickestTrip, c.FollowerTrip)
	p.uplink.watch(now, elapsed, late, c)
	p.short = !p.queued && c.FollowerTrip-2*p.late <= c.IdleTrip+fullQueue
	if p.queuedFor += min(elapsed, timing.Tick); !p.queued {
		p.queuedFor = 0
	} else if p.queuedFor > fullMemory/2 {
		p.provenUntil = now + fullMemory
	}
}

// linkMayBeTheLimit reports whether the link has lately been proven full, or nothing is known of it.
func (q *Queue[T]) linkMayBeTheLimit() bool {
	return q.conditions.FollowerTrip == 0 || q.takenAt < q.proof.provenUntil
}

// isClear reports whether heartbeats have long shown no queue at all.
func (q *Queue[T]) isClear(u *uplink) bool {
	return q.conditions.FollowerTrip > 0 && q.takenAt > u.fullUntil+fullMemory
}

const (
	// fullQueue is more than the jitter of an idle link, and a quarter of what a usual router holds.
	fullQueue = 2 * leastQueue / 5
	// A link counts as full for fullGain times as long as it has had a queue, and at most
	// for fullMemory, which outlasts the lull after an overflow.
	fullGain, fullMemory = 12, timing.Failover
)

// watch takes the latest heartbeats' round trip, and how late this batch is. There is no queue if the followers' round trips among themselves are as long.
func (u *uplink) watch(now, elapsed, late time.Duration, c Conditions) {
	if c.FollowerTrip == 0 {
		return
	}
	u.leastTrip = min(cmp.Or(u.leastTrip, c.FollowerTrip), c.FollowerTrip)
	u.late = max(time.Duration(float64(u.late)*math.Exp(-elapsed.Seconds()/standsAfter.Seconds())), min(late, standsAfter))
	if u.queued = c.FollowerTrip-2*u.late > max(u.leastTrip+fullQueue, c.IdleTrip+fullQueue/2); u.queued {
		u.fullUntil = min(max(u.fullUntil, now)+fullGain*min(elapsed, timing.Tick), now+fullMemory)
	}
	u.leastTrip += time.Duration(float64(c.FollowerTrip-u.leastTrip) * min(elapsed.Seconds()/(3*usualMemory.Seconds()), 1)) // the way may have become longer
}
