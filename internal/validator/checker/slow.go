package checker

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A checker that is slow, and not very slow, answers before the copies do, since they began later. So a validator also times
// the one in use, and avoids it if another's pings are clearly quicker. It stays if several sites are slow alike: moving their work about would only fill the links.

const (
	// timedPeriod is the time over which a checker's answers are averaged. In its second slow period in a row, the others' pings are fresh.
	timedPeriod = 2 * timing.Repeat
	// A slow checker is avoided for leastAvoided, which doubles each time that it is soon slow again.
	leastAvoided, longestAvoided = 2 * timing.Settle, 16 * timing.Settle
	// usualWork is about what a request takes beyond a ping.
	usualWork = patience / 5
)

// A timer measures the checker in use.
type timer struct {
	of      *candidate
	since   time.Duration
	sum     time.Duration
	answers int
	slow    bool // the last period was
}

// slow reports whether the checker in use has just been.
func (c *Client) slow(now time.Duration) bool {
	return c.timer.slow && c.timer.of == c.current && now-c.timer.since < 2*timedPeriod
}

// timed takes how long the checker in use took over a request.
func (c *Client) timed(now, took time.Duration) {
	t, k := &c.timer, c.current
	if t.of != k {
		*t = timer{of: k, since: now}
	}
	if t.sum, t.answers = t.sum+took, t.answers+1; now-t.since < timedPeriod {
		return
	}
	mean, wasSlow := t.sum/time.Duration(t.answers), c.slow(now)
	if *t = (timer{of: k, since: now, slow: mean > k.trip+patience}); !t.slow {
		return
	}
	c.wake = 0
	quicker := func(other *candidate) bool {
		return other != k && other.heard && !other.late && now >= max(other.avoidedUntil, other.doubtedUntil) && (other.pingTook+usualWork)*5/4 < mean
	}
	if wasSlow && !c.slowElsewhere() && slices.ContainsFunc(c.candidates, quicker) {
		if now-k.avoidedUntil > longestAvoided {
			k.avoided = 0
		}
		k.avoidedUntil, k.avoided = now+timing.Backoff(leastAvoided, longestAvoided, k.avoided), k.avoided+1
		c.current = c.bestOf(quicker, nil)
	}
}

// slowElsewhere reports whether checkers keep pings waiting at two sites besides that of the one in use.
func (c *Client) slowElsewhere() bool {
	slow := map[protocol.Site]bool{}
	for _, k := range c.candidates {
		if k.node.Site != c.current.node.Site && (k.late || k.pingTook > k.quickest+patience/2) {
			slow[k.node.Site] = true
		}
	}
	return len(slow) >= 2
}
