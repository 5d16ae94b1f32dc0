package coordinator

import (
	"time"

	"kestrel.example/kestrel/internal/overload"
)

const (
	// fairStay is how long a payment may be at work, on average, before the leader
	// counts as crowded. Its two rounds take less even by way of relays.
	fairStay = 450 * time.Millisecond
	// paceMemory is about the time over which the rate of outcomes is taken.
	paceMemory = 750 * time.Millisecond
	// leastRoom is a number of payments at work that never counts as a crowd.
	leastRoom = 1 << 13
)

// A gate keeps the leader's queue short under lasting overload. In a long one
// everything is old enough to be sent again, and that work crowds out new work.
//
// It refuses nothing itself, since what reaches it has had its signatures checked.
// It tells the validators what part to refuse before they pay for that.
type gate struct {
	mostRoom int // well below the bound at which the leader itself must refuse

	left      int     // payments, since watchedAt
	perSecond float64 // at which they have been leaving
	watchedAt time.Duration
	judge     overload.Judge

	shedPercent uint8
}

// watch sets shedPercent. Payments that wait for a stalled shard are no sign of
// overload, and have a bound of their own.
func (g *gate) watch(now time.Duration, atWork int, stalled bool) {
	elapsed := now - g.watchedAt
	g.perSecond += (float64(g.left) - g.perSecond*elapsed.Seconds()) / max(elapsed, paceMemory).Seconds()
	g.left, g.watchedAt, g.shedPercent = 0, now, 0

	// By Little's law, this many are at work when each stays for fairStay.
	room := min(max(g.perSecond*fairStay.Seconds(), leastRoom), float64(g.mostRoom))
	if g.judge.Overloaded(now, !stalled && float64(atWork) > room, atWork) {
		// By the cube, twice the load lengthens the stay by a quarter. A steeper law
		// would swing, as the validators' response takes a round trip to be felt.
		fit := room / float64(atWork)
		g.shedPercent = uint8(100 * (1 - fit*fit*fit))
	}
}
