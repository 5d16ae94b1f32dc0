package sender

import (
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
)

// backOff returns how long a payment that is told to try again first waits. The waits double
// only with every third refusal, so that a failover costs little more than its own length.
func backOff(random Random, refusals int) time.Duration {
	mean := timing.Backoff(timing.RoundTrip/3, 2*timing.Repeat, refusals/3)
	return mean/2 + upTo(random, mean)
}

const (
	// briefTrouble is how long refusals may last and still be taken for a failover's.
	// Its payments can yet be on time, so they do not wait for spare room.
	briefTrouble = 2 * time.Second
	// episodeGap is the quiet time after which refusals count as new trouble.
	episodeGap = time.Second
)

// A backlog holds the payments that are to be sent again for one reason, and its part of
// the [budget]. Each reason has its own, so that a stalled shard holds up no payment that met other trouble.
type backlog struct {
	reason        api.Reason
	waiting       byAge
	began, latest time.Duration // the first and last refusals of this episode
	refusedAt     time.Duration // the last by a validator, since a payment that is moved also counts as refused
	earned        float64       // retries, not yet used
	released      int           // retries so far
	added         int           // since the last tick
	perSecond     float64       // by which it may shrink if this episode lasts; see [drainTime]

	owed        int           // new payments that wait because it took their places; see [budget.takePlaces]
	heldTooLong bool          // so it takes no more in this episode
	settledAt   time.Duration // when one of its retries last had a final answer
}

func (b *backlog) size() int { return b.waiting.size + b.owed }

// inUse reports whether any payment is in the backlog, or is backing off before it joins.
func (b *backlog) inUse(now time.Duration) bool { return b.size() > 0 || now-b.latest <= episodeGap }

// lacksOnlyRoom reports whether its payments would settle in the place of new ones. Those of a failover do once it is over.
func (b *backlog) lacksOnlyRoom(now time.Duration) bool {
	switch b.reason {
	case api.Reason_REASON_OVERLOADED, api.Reason_REASON_RATE_LIMITED:
		return true
	case api.Reason_REASON_UNAVAILABLE:
		return b.settledAt > b.refusedAt && now-b.refusedAt > lateAfter
	}
	return false
}

func (b *backlog) noteRefusal(now time.Duration) {
	if !b.inUse(now) {
		b.began, b.perSecond, b.heldTooLong = now, 0, false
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
		b.settledAt = now
		earns += g.spare(now) * (retryEarnsMost - anyEarns)
	}
	switch {
	case retry && g.rationed && b.lacksOnlyRoom(now):
		// Another retry adds no load, but takes the turn of a newer payment that is late in any case.
		// It must still be earned, so payments that are always refused keep out no others.
		earns = earnsAfterFailover
	case b.owed == 0 || now > g.overloadedUntil+lateAfter:
		earns = max(earns, b.policy().leastEarned(now <= g.overloadedUntil+episodeGap))
	default: // a backlog that takes new payments' places is moving already. More copies would only have more refused, old and new alike.
		earns = fullEarns
	}
	b.earned += share * earns
}

// allowance returns how many earned retries may be sent for the time that has elapsed.
// Answers come in lumps, so what one tick may not use is kept for about a round trip.
func (b *backlog) allowance(elapsed time.Duration) int {
	sent := int(min(b.earned, b.policy().mostSent(b.added, b.perSecond*elapsed.Seconds())))
	b.earned, b.added = min(b.earned-float64(sent), max(b.perSecond*timing.RoundTrip.Seconds(), 1)), 0
	return sent
}

// add queues a payment whose back-off has ended.
func (b *backlog) add(p *Payment) {
	b.added++
	p.backlog = b
	b.waiting.add(p)
}

// absorb takes in the new payments that have waited for it, and takes no more places. Sent all at once, they would only be refused.
func (b *backlog) absorb(fresh *queue) {
	for ; b.owed > 0 && fresh.peek() != nil; b.owed-- {
		b.add(fresh.peek())
		fresh.drop()
	}
	b.owed, b.added, b.heldTooLong = 0, 0, true
}

// release passes up to n payments to send. One that is close to its deadline is left for its alarm to end, if another can have its turn.
func (b *backlog) release(now time.Duration, n int, send drain) {
	policy := b.policy()
	b.waiting.oldest(b.waiting.size-2, func(q *queue, limit int) int {
		for p := q.peek(); p != nil && limit > 0 && policy.givesUp(p.deadline-now); p = q.peek() {
			q.drop()
			limit--
		}
		return limit
	})
	newest := policy.newestFirst(b.released+n) - policy.newestFirst(b.released)
	b.released += n
	if b.owed > 0 || b.onlyWaits(now) { // in the first case, those that wait behind it are newer still
		newest = 0
	}
	left := b.waiting.oldest(n-newest+b.waiting.newest(newest, send), send)
	b.owed = max(b.owed-left, 0)
}

// onlyWaits reports whether all its payments are late already, and none is being refused. Each
// then gets its turn, so to send the newest first would only make the longest wait longer.
func (b *backlog) onlyWaits(now time.Duration) bool {
	cohorts := b.waiting.cohorts
	return now-b.refusedAt > episodeGap && len(cohorts) > 0 && now-cohorts[len(cohorts)-1].born > briefTrouble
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
	standing           time.Duration // follows the waits' excess over lateAfter, but too slowly for a failover's to show
	answers            int           // how many are in the mean
	observedAt         time.Duration
	overloadedUntil    time.Duration
	rationed           bool // new payments have long waited for credit, or for the window
	sparse             bool // we are sending far less than has lately been settled, so no long wait is of our making
}

func (g *gauge) observe(now, wait time.Duration, result api.Result, retry bool) {
	switch {
	case result.Reason == api.Reason_REASON_OVERLOADED && retry:
		g.overloadedUntil = now + overloadMemory
	case result.Confirmed(): // other answers may skip the queues
		g.answers = min(g.answers+1, gaugeAnswers)
		g.meanWait += (wait - g.meanWait) / time.Duration(g.answers)
		step, standing := standingStep(min(now-g.observedAt, tolerance)), g.standingAt(now)
		g.standing = min(max(wait-lateAfter, standing-step, 0), standing+step, Probation/4)
		forgotten := min(float64(now-g.observedAt)/float64(pathMemory), 1)
		g.shortest += time.Duration(forgotten * float64(g.meanWait-g.shortest))
		g.observedAt = now
		if g.meanWait < g.shortest || g.answers < gaugeAnswers {
			g.shortest = g.meanWait
		}
	}
}

// patience returns how much longer than usual a validator may lag or be silent, and keep its payments. While all payments wait
// long, cores are probably short everywhere. Each validator then falls behind in turn, and copies would only make that worse.
func (g *gauge) patience(now time.Duration) time.Duration { return 2 * g.standingAt(now) }

// standingAt counts a time without answers as one without long waits.
func (g *gauge) standingAt(now time.Duration) time.Duration {
	return max(g.standing-standingStep(max(now-g.observedAt-tolerance, 0)), 0)
}

func standingStep(elapsed time.Duration) time.Duration { return elapsed / 5 * 2 }

// spare returns the room for retries, from 0 to 1.
func (g *gauge) spare(now time.Duration) float64 {
	if now < g.overloadedUntil {
		return 0
	}
	if g.sparse {
		return 1
	}
	return max(1-float64(g.meanWait-g.shortest)/float64(fullQueue), 0)
}
