package transport

import (
	"sync/atomic"
	"time"
)

// More stripes help a link whose windows are small. On a path that is full they only fight, and take the router's room from the heartbeats.
// So a link that overflows a queue halves the stripes that it may use, and takes one more back at each look that finds no queue.
const (
	// The queue overflows if a look finds that leastResent packets, and one in overflowShare, were sent again.
	leastResent, overflowShare = 8, 20
	// fewestStripes lets a link go on while one mends a loss.
	fewestStripes = 2
)

// A narrowing is how many stripes a link may use. Its zero value allows all.
type narrowing struct {
	most atomic.Int32

	// Only the transport's watcher uses these. They sum up one look.
	stripes, queued int
	packets         packets
	leastTrip       time.Duration
}

// limit returns how many of so many stripes may be used.
func (n *narrowing) limit(stripes int) int {
	if most := int(n.most.Load()); most > 0 {
		return min(stripes, most)
	}
	return stripes
}

// note takes the reading of each stripe in use, oldest first, and its counts at the last look. It reports whether the stripe meets a queue.
// One that was opened behind a queue cannot tell that by itself.
func (n *narrowing) note(r reading, before packets) (queued bool) {
	if n.stripes++; n.stripes == 1 || r.leastTrip < n.leastTrip {
		n.leastTrip = r.leastTrip
	}
	n.packets.sent += r.packets.sent - before.sent
	n.packets.resent += r.packets.resent - before.resent
	if queued = r.roundTrip > n.leastTrip*3/2+longPath; queued {
		n.queued++
	}
	return queued
}

// judge ends a look at a link that may have so many stripes.
func (n *narrowing) judge(maxStripes int) {
	switch most := n.limit(maxStripes); {
	case 2*n.queued <= n.stripes:
		n.most.Store(int32(min(most+1, maxStripes)))
	case n.packets.resent >= leastResent && overflowShare*n.packets.resent > n.packets.sent:
		n.most.Store(int32(max(min(most, n.stripes)/2, fewestStripes)))
	}
	n.stripes, n.queued, n.packets = 0, 0, packets{}
}
