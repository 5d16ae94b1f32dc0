package client

import (
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/api"
)

// A payment that is told to try again first backs off for about an eighth of
// its age, within these bounds. They are short, so that a failover costs little
// more than its own length.
const (
	minBackOff = 30 * time.Millisecond
	maxBackOff = 500 * time.Millisecond
)

func backOff(age time.Duration) time.Duration {
	mean := min(max(age/8, minBackOff), maxBackOff)
	return mean/2 + rand.N(mean)
}

const (
	// maxRound is the longest that a backlog takes to go round once, and so to
	// drain after an outage.
	maxRound = 6 * time.Second
	// minRetriesPerSecond spares a small backlog from waiting for its round.
	minRetriesPerSecond = 1000
	// minSpare lets a backlog of any size go round in 24 s even while the cluster is slow.
	minSpare = 0.25
	// briefTrouble is as long as a failover, whose payments can still be on time.
	briefTrouble = 2 * time.Second
	// episodeGap is the quiet time after which refusals count as new trouble.
	episodeGap = time.Second
)

// A backlog paces the retries of the payments that were refused for one reason.
//
// Back-off alone cannot serve both a failover and a long outage: a million
// payments that each retry twice a second are a storm. So the whole backlog is
// retried once in each round, which lasts a quarter as long as the trouble has.
// Each reason has its own, so that a stalled shard holds up nothing else.
type backlog struct {
	waiting       queue
	began, latest time.Duration // the first and last refusals of this episode
	peak          int           // sets the pace, so that the backlog drains at an even rate
}

func (b *backlog) refused(now time.Duration) {
	if now-b.latest > episodeGap && len(b.waiting) == 0 {
		b.began, b.peak = now, 0
	}
	b.latest = now
}

// allowance returns how many retries may be sent for the time that has elapsed.
// spare, from 0 to 1, slows a backlog whose payments are late whatever we do.
func (b *backlog) allowance(elapsed time.Duration, spare float64) int {
	b.peak = max(b.peak, len(b.waiting))
	round := min(max((b.latest-b.began)/4, minBackOff), maxRound)
	perSecond := float64(b.peak) / round.Seconds()
	if b.latest-b.began > briefTrouble {
		perSecond *= max(spare, minSpare)
	}
	return 1 + int(max(perSecond, minRetriesPerSecond)*elapsed.Seconds())
}

// The cluster has room for all retries while payments take under easyWait, and
// for none once they take fullWait. It queues for a second before it refuses, so
// waiting for "overloaded" would let a backlog delay every other payment that long.
const (
	easyWait = 250 * time.Millisecond
	fullWait = 500 * time.Millisecond
	// gaugeAnswers is about how many answers the mean wait is taken over.
	gaugeAnswers = 256
	// overloadMemory is how long an answer of "overloaded" limits the room to overloadSpare.
	overloadMemory = 50 * time.Millisecond
	overloadSpare  = 0.25
)

// A gauge judges from the answers how much room the cluster has for retries.
type gauge struct {
	meanWait        time.Duration
	overloadedUntil time.Duration
}

func (g *gauge) observe(now, wait time.Duration, result Result) {
	switch {
	case result.Reason == api.Reason_REASON_OVERLOADED:
		g.overloadedUntil = now + overloadMemory
	case result.Confirmed(), result.Reason == api.Reason_REASON_UNAVAILABLE: // other answers may skip the queues
		g.meanWait += (wait - g.meanWait) / gaugeAnswers
	}
}

// spare returns the room for the backlog of one reason, from 0 to 1.
func (g *gauge) spare(now time.Duration, reason api.Reason) float64 {
	spare := min(max(float64(fullWait-g.meanWait)/float64(fullWait-easyWait), 0), 1)
	if now < g.overloadedUntil && reason != api.Reason_REASON_OVERLOADED {
		return min(spare, overloadSpare)
	}
	return spare
}
