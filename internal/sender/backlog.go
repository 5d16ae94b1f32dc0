package sender

import (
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

func backOff(random Random, age time.Duration) time.Duration {
	mean := min(max(age/8, minBackOff), maxBackOff)
	return mean/2 + upTo(random, mean)
}

const (
	// briefTrouble is how long refusals may last and still be taken for a failover's.
	// Its payments can yet be on time, so they do not wait for spare room.
	briefTrouble = 2 * time.Second
	// episodeGap is the quiet time after which refusals count as new trouble.
	episodeGap = time.Second
	// keptRetries is how many of a tick's retries the front of a backlog leaves for the
	// rest. Its payments may be refused for as long as a shard is away.
	keptRetries = 4
)

// A backlog holds the payments that are to be sent again for one reason, and its part of
// the [budget]. Each reason has its own, so that a stalled shard holds up nothing else.
type backlog struct {
	reason         api.Reason
	front, waiting queue         // those in front go first
	began, latest  time.Duration // the first and last refusals of this episode
	earned         float64       // retries, not yet used
	peak, added    int           // its greatest size in this episode, and what has come since the last tick
}

func (b *backlog) size() int { return len(b.front) + len(b.waiting) }

// inUse reports whether any payment is in the backlog, or is backing off before it joins.
func (b *backlog) inUse(now time.Duration) bool { return b.size() > 0 || now-b.latest <= episodeGap }

func (b *backlog) noteRefusal(now time.Duration) {
	if !b.inUse(now) {
		b.began, b.peak = now, 0
	}
	b.latest = now
}

// policy returns the rules for this episode, which is taken for a failover until it has lasted too long.
func (b *backlog) policy() retryPolicy {
	if b.latest-b.began <= briefTrouble {
		return failover{}
	}
	return outage{}
}

// earn adds a share of what a final answer is worth, if the answer is to one of its own retries or to a first try.
func (b *backlog) earn(now time.Duration, share float64, retry bool, g *gauge) {
	earns := anyEarns
	if retry {
		earns += g.spare(now) * (retryEarnsMost - anyEarns)
	}
	b.earned += share * max(earns, b.policy().leastEarned(now <= g.overloadedUntil+episodeGap))
}

// allowance returns how many earned retries may be sent for the time that has elapsed.
func (b *backlog) allowance(elapsed time.Duration) int {
	b.peak = max(b.peak, b.size())
	b.earned = min(b.earned, b.policy().mostSent(b.added, b.peak, elapsed))
	earned := int(b.earned)
	b.earned, b.added = b.earned-float64(earned), 0
	return earned
}

// add queues a payment whose back-off has ended. One whose retry was refused
// too goes to the front, or bad luck could starve it.
func (b *backlog) add(now time.Duration, p *Payment) {
	b.added++
	p.backlog = b
	switch {
	case b.tooLate(now, p):
	case p.refusals > 1:
		b.front = append(b.front, p)
	default:
		b.waiting = append(b.waiting, p)
	}
}

// tooLate reports whether a payment is best left for its alarm to end, so that another has its turn.
func (b *backlog) tooLate(now time.Duration, p *Payment) bool {
	return len(b.waiting) > 1 && b.policy().givesUp(p.deadline-now)
}

// release passes up to n payments to send, which returns what is left of its limit.
func (b *backlog) release(now time.Duration, n int, send func(q *queue, limit int) int) {
	kept := min(keptRetries, n/2, len(b.waiting))
	n = kept + send(&b.front, n-kept)
	for p := b.waiting.peek(); p != nil && b.tooLate(now, p); p = b.waiting.peek() {
		b.waiting.drop()
	}
	older := max(len(b.waiting)-b.policy().newestFirst(n), 0)
	newest := b.waiting[older:]
	n = send(&newest, n)
	b.waiting = append(b.waiting[:older], newest...)
	send(&b.waiting, n)
}

const (
	// fullQueue is how much longer than their shortest the waits may grow before there is no
	// room for retries. Waiting for "overloaded" would let a backlog delay every other payment.
	fullQueue = 300 * time.Millisecond
	// pathMemory is about how long it takes for a longer wait to be put down to a longer path.
	pathMemory = 15 * time.Second
	// gaugeAnswers is about how many answers the mean wait is taken over.
	gaugeAnswers = 256
	// overloadMemory is how long there is no room after a retry is refused as "overloaded".
	// Only retries count: they go to any site, and a first try only to the home site.
	overloadMemory = 50 * time.Millisecond
)

// A gauge judges from the answers how much room the cluster has for retries.
type gauge struct {
	meanWait, shortest time.Duration // shortest is the least mean of late
	answers            int           // how many are in the mean
	observedAt         time.Duration
	overloadedUntil    time.Duration
}

func (g *gauge) observe(now, wait time.Duration, result api.Result, retry bool) {
	switch {
	case result.Reason == api.Reason_REASON_OVERLOADED && retry:
		g.overloadedUntil = now + overloadMemory
	case result.Confirmed(): // other answers may skip the queues
		g.answers = min(g.answers+1, gaugeAnswers)
		g.meanWait += (wait - g.meanWait) / time.Duration(g.answers)
		forgotten := min(float64(now-g.observedAt)/float64(pathMemory), 1)
		g.shortest += time.Duration(forgotten * float64(g.meanWait-g.shortest))
		g.observedAt = now
		if g.meanWait < g.shortest || g.answers < gaugeAnswers {
			g.shortest = g.meanWait
		}
	}
}

// spare returns the room for retries, from 0 to 1.
func (g *gauge) spare(now time.Duration) float64 {
	if now < g.overloadedUntil {
		return 0
	}
	return max(1-float64(g.meanWait-g.shortest)/float64(fullQueue), 0)
}
