package dispatch

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A new leader needs all that is unanswered. After an overload that would fill its link, so that it is replaced, and the next is sent still more.
// So it gets at once only what a failover leaves at the usual rate, oldest first, which includes the payments in doubt.
// The rest is owed. It follows at the usual rate, and faster as the leader answers.
//
// New payments and repeats take their turn among what is owed, and there is no credit while that is long. So no run of elections lets the unanswered ones grow.

const (
	// atOnceTime is how much a candidate is sent at once, and how much may be owed, as a time at the usual rate.
	atOnceTime = 3 * timing.Failover / 4
	// answerGain is how many bytes may follow for each that is answered. It is above 1 in case the usual rate is far too low.
	answerGain = 2
	// rateMemory is the time in which a rate of answers is forgotten by a factor of e. It outlasts a failover.
	rateMemory = timing.Settle
)

// Limits give the least that counts as the usual rate. Either may be zero.
type Limits struct {
	RatedPerSecond      int // payments that the whole cluster was sized for
	LeastBytesPerSecond int // from this validator to one coordinator
}

// SetLimits is called before the first step, if at all.
func (d *Dispatcher) SetLimits(l Limits) { d.limits = l }

// A backlog is what one home's present leader has yet to be sent.
type backlog struct {
	owed      []*call // oldest first
	bytes     int     // of those, when they became owed
	most      int     // bytes that may be owed
	allowance int     // bytes that may be sent

	rate     float64 // bytes a second that have lately been answered
	answered int     // bytes, since pacedAt
	pacedAt  time.Duration
}

// usualRate returns the bytes a second that a home has lately answered, or this validator's part of the rating when two sites are lost.
func (d *Dispatcher) usualRate(h *home) float64 {
	known := d.known.Load()
	rated := d.limits.RatedPerSecond * protocol.UsualSwapBytes / max(len(known.groups)*len(known.Validators)*protocol.Majority, 1)
	return max(h.backlog.rate, float64(max(rated, cmp.Or(d.limits.LeastBytesPerSecond, 2*fullFrameBytes))))
}

// resendPayments begins to send a new leader all that is unanswered. If its predecessor never got all of that, it has half as much at once.
func (d *Dispatcher) resendPayments(group uint16) {
	known := d.known.Load()
	if int(group) >= len(known.groups) {
		return
	}
	h := known.groups[group]
	b := &h.backlog
	b.most = int(d.usualRate(h) * atOnceTime.Seconds())
	if b.allowance = b.most; len(b.owed) > 0 {
		b.allowance /= 2
	}
	for _, c := range d.calls {
		if slices.ContainsFunc(c.timers, func(t timers) bool { return t.home == h && t.owed == 0 }) {
			for i := range c.unanswered {
				if known.home(&c.swaps[i].Ref) == h {
					h.owe(c, i)
				}
			}
		}
	}
	d.sendOwed(d.env.Now(), h)
}

// sendInTurn sends a payment at once, unless others are owed.
func (d *Dispatcher) sendInTurn(now time.Duration, h *home, c *call, i int) {
	if len(h.backlog.owed) > 0 && !c.hurried {
		h.owe(c, i)
	} else {
		d.frame(now, h, c, i)
	}
}

// owe has a payment wait for its turn to be sent.
func (h *home) owe(c *call, i int) {
	b, t, bytes := &h.backlog, c.timersAt(h), c.swaps[i].Bytes()
	if t.owed == 0 {
		b.owed = slices.Insert(b.owed, sort.Search(len(b.owed), func(at int) bool { return b.owed[at].since() > c.since() }), c)
	}
	t.owed, b.bytes = t.owed+bytes, b.bytes+bytes
}

// sendOwed sends as many calls as the allowance covers.
func (d *Dispatcher) sendOwed(now time.Duration, h *home) {
	b, known := &h.backlog, d.known.Load()
	for len(b.owed) > 0 && (b.allowance > 0 || b.owed[0].left == 0) {
		c := b.owed[0]
		t := c.timersAt(h)
		b.owed[0], b.owed, b.bytes, t.owed = nil, b.owed[1:], b.bytes-t.owed, 0
		for i := range c.unanswered {
			if known.home(&c.swaps[i].Ref) == h {
				b.allowance -= c.swaps[i].Bytes()
				d.frame(now, h, c, i)
			}
		}
	}
}

// noteAnswer takes the size of a payment that the group has answered.
func (b *backlog) noteAnswer(bytes int) {
	b.answered, b.allowance = b.answered+bytes, b.allowance+answerGain*bytes
}

// paceBacklog renews the rate of answers, and allows for the time that has passed.
func (d *Dispatcher) paceBacklog(now time.Duration, h *home) {
	b := &h.backlog
	passed := now - b.pacedAt
	b.rate += (float64(b.answered) - b.rate*passed.Seconds()) / max(passed, rateMemory).Seconds()
	b.answered, b.pacedAt = 0, now
	b.allowance = min(b.allowance+int(d.usualRate(h)*min(passed, 2*timing.Tick).Seconds()), b.most)
}

// room returns how many more bytes may be owed.
func (b *backlog) room() int64 {
	if len(b.owed) == 0 {
		return protocol.MaxSent
	}
	return int64(b.most - b.bytes)
}
