package intake

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// While a stream's payments have to wait, its caller is given credit for only a little more than is being served. The rest then wait
// at the provider, oldest first, and need not be refused and sent again. Credit gains a caller nothing: the fair queue decides who is served.

// creditTime is how much of a flow's service may be waiting or on its way. It is more than a round trip and a batch interval.
const creditTime = timing.Repeat

// leastCreditBytes is what a stream may send beyond that, so that its credit can grow. A client has many streams, so it is little.
const leastCreditBytes = 8 * ordinaryBytes

// promptGain times as much is allowed to a stream whose payments have long been served promptly.
const promptGain = 3

// A credit is one stream's.
type credit struct {
	received  uint64 // payments, in all
	queued    int
	served    float64 // payments, forgotten over creditTime
	servedAt  time.Time
	itemBytes int       // in its latest job
	heldAt    time.Time // when any last had to wait
	slowAt    time.Time // and when any last had for long
	told      bool      // the caller has been given credit
}

func (c *credit) servedBy(now time.Time) float64 {
	return c.served * math.Exp(-max(now.Sub(c.servedAt), 0).Seconds()/creditTime.Seconds())
}

func (c *credit) serve(j *Job, now time.Time) {
	c.served, c.servedAt = c.servedBy(now)+float64(j.To-j.From), now
	c.itemBytes = j.bytes / max(j.To-j.From, 1)
}

func (q *Queue) noteReceived(f *Flow, n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	f.credit.received += uint64(n)
}

// CreditOf returns how many payments a stream may have carried in all, or 0 if there is no bound.
func (q *Queue) CreditOf(f *Flow, now time.Time) uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	c := &f.credit
	// A stream that has been given less than it wants has no queue here, so the want of room at the coordinators counts too.
	if c.told = now.Sub(c.heldAt) < timing.Failover || now.Sub(q.shortAt) < creditTime; !c.told {
		return 0
	}
	served := c.servedBy(now)
	if f.waited(now) > harmlessWait {
		c.slowAt = now
	} else if now.Sub(c.slowAt) > timing.Settle { // so that a slow caller's credit does not shrink with what it has had time to send
		served *= promptGain
	}
	room := int(served) + max(leastCreditBytes/max(c.itemBytes, ordinaryBytes), 1)
	return max(c.received+uint64(room), uint64(c.queued)+1) - uint64(c.queued)
}
