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
	// minSpare is the least part of its pace that a backlog keeps while the cluster
	// is slow, so that one of any size still goes round in 24 s.
	minSpare = 0.25
	// briefTrouble is how long refusals may last and still be taken for a failover's.
	// Its payments can yet be on time, so they are retried at full pace.
	briefTrouble = 2 * time.Second
	// episodeGap is the quiet time after which refusals count as new trouble.
	episodeGap = time.Second
	// lastChance is how long before its deadline a payment is last retried in an
	// overload. A later copy would take room, and be answered too late.
	lastChance = time.Second
	// keptRetries is how many of a tick's retries the front of a backlog leaves for the
	// rest. Its payments may be refused for as long as a shard is away.
	keptRetries = 4
)

// A backlog paces the retries of the payments that were refused for one reason.
// Each reason has its own, so that a stalled shard holds up nothing else.
//
// Back-off alone cannot serve both a failover and a long outage: a million
// payments that each retry twice a second are a storm. So the whole backlog is
// retried once in each round, which lasts a quarter as long as the trouble has.
//
// Retries would feed an overload, so the backlog for that reason has no rounds.
// Instead it earns retries from final answers, which show that there is room.
type backlog struct {
	overload       bool          // its reason is "overloaded"
	front, waiting queue         // those in front go first; only an overload has any
	began, latest  time.Duration // the first and last refusals of this episode
	peak           int           // sets the pace, so that the backlog drains at an even rate
	earned         float64       // retries, not yet used
}

func (b *backlog) noteRefusal(now time.Duration) {
	if now-b.latest > episodeGap && len(b.front)+len(b.waiting) == 0 {
		b.began, b.peak = now, 0
	}
	b.latest = now
}

// brief reports whether this episode is still short enough to be a failover.
func (b *backlog) brief() bool { return b.latest-b.began <= briefTrouble }

// What a final answer earns an overload's backlog, in retries.
const (
	// The answer to any payment earns a little, so that old payments keep a share of a full cluster.
	anyEarns = 0.25
	// While the overload may still be a failover's, any payment makes room for one.
	anyEarnsAtFirst = 1
	// The answer to a retry earns more than one while the cluster has room, so the
	// backlog speeds up, and less than one when it has none.
	retryEarnsLeast, retryEarnsMost = 0.75, 1.5
)

func (b *backlog) earn(retry bool, spare float64) {
	switch {
	case retry:
		b.earned += retryEarnsLeast + spare*(retryEarnsMost-retryEarnsLeast)
	case b.brief():
		b.earned += anyEarnsAtFirst
	default:
		b.earned += anyEarns
	}
}

// allowance returns how many retries may be sent for the time that has elapsed.
// Once the trouble is no longer brief its payments are late anyway, so they get
// only the cluster's spare room, which is from 0 to 1.
func (b *backlog) allowance(elapsed time.Duration, spare float64) int {
	least := 1 + int(minRetriesPerSecond*elapsed.Seconds())
	if b.overload {
		earned := int(b.earned)
		b.earned -= float64(earned)
		return least + earned
	}
	b.peak = max(b.peak, len(b.waiting))
	round := min(max((b.latest-b.began)/4, minBackOff), maxRound)
	perSecond := float64(b.peak) / round.Seconds()
	if !b.brief() {
		perSecond *= max(spare, minSpare)
	}
	return max(least, 1+int(perSecond*elapsed.Seconds()))
}

// add queues a payment whose back-off has ended. In an overload, one whose retry
// was refused too goes to the front, or bad luck could starve it.
func (b *backlog) add(now time.Duration, p *payment) {
	switch {
	case b.tooLate(now, p):
	case b.overload && p.refusals > 1:
		b.front = append(b.front, p)
	default:
		b.waiting = append(b.waiting, p)
	}
}

// tooLate reports whether a payment is best left for its alarm to end.
func (b *backlog) tooLate(now time.Duration, p *payment) bool {
	return b.overload && !b.brief() && p.deadline < now+lastChance
}

// release passes up to n payments to send, which returns what is left of its limit.
//
// In a lasting overload not all can settle. The newest get a quarter of the room,
// so that they need not wait for the whole backlog, and the oldest the rest,
// so that none waits for ever.
func (b *backlog) release(now time.Duration, n int, send func(q *queue, limit int) int) {
	kept := min(keptRetries, n/2, len(b.waiting))
	n = kept + send(&b.front, n-kept)
	for p := b.waiting.peek(); p != nil && b.tooLate(now, p); p = b.waiting.peek() {
		b.waiting.drop()
	}
	if b.overload && !b.brief() {
		older := max(len(b.waiting)-n/4, 0)
		newest := b.waiting[older:]
		n = send(&newest, n)
		b.waiting = append(b.waiting[:older], newest...)
	}
	send(&b.waiting, n)
}

// The cluster has room for all retries while payments take under easyWait, and
// for none once they take fullWait. It queues for a second before it refuses, so
// waiting for "overloaded" would let a backlog delay every other payment that long.
const (
	easyWait = 250 * time.Millisecond
	fullWait = 500 * time.Millisecond
	// gaugeAnswers is about how many answers the mean wait is taken over.
	gaugeAnswers = 256
	// overloadMemory is how long there is no room after a retry is refused as "overloaded".
	// Only retries count: they go to any site, and a first try only to the home site.
	overloadMemory = 50 * time.Millisecond
)

// A gauge judges from the answers how much room the cluster has for retries.
type gauge struct {
	meanWait        time.Duration
	overloadedUntil time.Duration
}

func (g *gauge) observe(now, wait time.Duration, result Result, retry bool) {
	switch {
	case result.Reason == api.Reason_REASON_OVERLOADED && retry:
		g.overloadedUntil = now + overloadMemory
	case result.Confirmed(), result.Reason == api.Reason_REASON_UNAVAILABLE: // other answers may skip the queues
		g.meanWait += (wait - g.meanWait) / gaugeAnswers
	}
}

// spare returns the room for retries, from 0 to 1.
func (g *gauge) spare(now time.Duration) float64 {
	if now < g.overloadedUntil {
		return 0
	}
	return min(max(float64(fullWait-g.meanWait)/float64(fullWait-easyWait), 0), 1)
}
