package client

import (
	"math/rand/v2"
	"time"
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
func (b *backlog) allowance(elapsed time.Duration) int {
	b.peak = max(b.peak, len(b.waiting))
	round := min(max((b.latest-b.began)/4, minBackOff), maxRound)
	perSecond := max(float64(b.peak)/round.Seconds(), minRetriesPerSecond)
	return 1 + int(perSecond*elapsed.Seconds())
}
