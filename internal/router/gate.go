package router

import (
	"math"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/overload"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// fairStay is how long a payment may await its answer, on average, before its
	// group counts as crowded. It takes less even by way of relays.
	fairStay = 450 * time.Millisecond
	// paceMemory is about the time over which the rate of answers is taken.
	paceMemory = 750 * time.Millisecond
	// outageAfter is the time without an answer that shows a group to be away, not busy.
	outageAfter = time.Second
	// leastRoom is a number of payments, from all validators, that is never a crowd.
	leastRoom = 1 << 13
)

// A gate keeps the queue for one coordinator group short under lasting overload.
// In a long one everything is old enough to be sent again, and that work crowds
// out new work.
//
// It is here because a validator sees the whole queue, whether that is in a link,
// the coordinator or a shard, and can refuse before it has paid for signatures.
type gate struct {
	served    int     // since watchedAt
	perSecond float64 // served, of late
	watchedAt time.Duration
	heardAt   time.Duration // when the group last answered anything, however late
	judge     overload.Judge

	shed atomic.Uint64 // the bits of a float64
}

// count notes an answer, unless it is one that took no work.
func (g *gate) count(answer protocol.Answer) {
	if answer != protocol.Overloaded && answer != protocol.Unavailable {
		g.served++
	}
}

// watch sets the part of new payments to refuse. Those that wait for a stalled
// shard or an absent group are no sign of overload, and have bounds of their own.
func (g *gate) watch(now time.Duration, waiting, validators int, stalled bool) {
	elapsed := now - g.watchedAt
	g.perSecond += (float64(g.served) - g.perSecond*elapsed.Seconds()) / max(elapsed, paceMemory).Seconds()
	g.served, g.watchedAt = 0, now

	// By Little's law, this many wait when each stays for fairStay.
	room := max(g.perSecond*fairStay.Seconds(), leastRoom/float64(validators))
	crowded := float64(waiting) > room && !stalled && now-g.heardAt < outageAfter
	fit := 1.0
	if g.judge.Overloaded(now, crowded, waiting) {
		fit = room / float64(waiting)
	}
	// By the cube, twice the load lengthens the stay by a quarter. A steeper law
	// would shut out the far sites, whose stays are a round trip longer.
	g.shed.Store(math.Float64bits(1 - fit*fit*fit))
}

func (g *gate) shedding() float64 { return math.Float64frombits(g.shed.Load()) }

// Shed returns the part of a coordinator group's payments, from 0 to 1, for which
// it has no room. Any goroutine may call it.
func (r *Router) Shed(group uint16) float64 { return r.homes[group].gate.shedding() }
