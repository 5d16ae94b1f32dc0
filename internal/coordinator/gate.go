package coordinator

import "time"

const (
	// fairStay is how long a payment may be at work, on average, before the leader
	// counts as crowded. Its two rounds take less even by way of relays.
	fairStay = 450 * time.Millisecond
	// crowdPatience lets the backlog of a failover be worked off, not refused.
	crowdPatience = 2 * time.Second
	// gateRound is the time over which the rate of outcomes is taken.
	gateRound = 250 * time.Millisecond
	// leastRoom is a number of payments that the gate always lets be at work.
	leastRoom = 1 << 13
)

// A gate keeps the leader's queue short under lasting overload. In a long one
// everything is old enough to be sent again, and that work crowds out new work.
// By Little's law, the payments at work divided by the rate at which they leave
// is how long each stays.
type gate struct {
	left      int     // payments, in this round
	perSecond float64 // smoothed over the last few
	roundAt   time.Duration
	easyAt    time.Duration // when the leader was last not crowded
	refusedAt time.Duration
	room      int // zero while the gate is open
}

// admits reports whether one more payment may join those at work.
func (g *gate) admits(now time.Duration, atWork int) bool {
	if g.room != 0 && atWork >= g.room {
		g.refusedAt = now
		return false
	}
	return true
}

// watch ends a round if one is due. Payments that wait for a stalled shard are
// no sign of overload, and have a bound of their own.
func (g *gate) watch(now time.Duration, atWork int, stalled bool) {
	if now-g.roundAt < gateRound {
		return
	}
	g.perSecond += (float64(g.left)/(now-g.roundAt).Seconds() - g.perSecond) / 3
	g.left, g.roundAt = 0, now
	room := max(int(g.perSecond*fairStay.Seconds()), leastRoom)
	if stalled || atWork <= room && now-g.refusedAt > 2*gateRound {
		g.easyAt = now
	}
	if g.room = 0; now-g.easyAt > crowdPatience {
		g.room = room
	}
}
