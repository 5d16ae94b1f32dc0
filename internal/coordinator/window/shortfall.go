package window

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A queue in front of the log hides a leader that became slow while it had little to do, or whose processor takes payments in too
// slowly: its log is on time while they wait. The shortfall is the time that is lost meanwhile, against three quarters of
// the usual load, or of as much of the rating as is offered. A path that is silent adds nothing, since its leader is judged by its own followers.
//
// The rating may be wrong, or all sites may be as slow. So a third as much is expected of the successor
// of a leader that fell short, and the group returns to its full expectation only over minutes.
type shortfall struct {
	discount float64 // see [Legacy]
	offered  float64 // bytes a second, over about [offeredMemory]
	before   float64 // the usual load when payments last began to wait
	lost     time.Duration
	blamed   Paths // that have held payments back while that time was lost

	received int  // bytes, since the last batch
	emptied  bool // at some moment since then, no more were waiting to be taken in
}

const (
	// offeredMemory is over a batch interval.
	offeredMemory = timing.Tick
	// burstLoss is about what is lost in a burst of one second, if the group can carry a third of it.
	burstLoss = timing.Failover / 2
)

// Received notes that payments of so many bytes have been taken in. Copies count too, since they are no fault of the leader's.
func (q *Queue[T]) Received(bytes int) { q.shortfall.received += bytes }

// utmost returns the most that a leader could be held to, in bytes a second, if none had fallen short.
func (q *Queue[T]) utmost() float64 { return max(float64(q.config.RatedPerSecond), q.usual) }

// crowded reports whether payments have waited for the processor ever since the last batch.
func (q *Queue[T]) crowded() bool { return q.conditions.Crowded > 0 && !q.shortfall.emptied }

// expected returns what this leader is held to. One that cannot read all that it is offered, or has little credit left to give, does not know how much that is.
func (q *Queue[T]) expected() float64 {
	most := max(q.utmost()-q.shortfall.discount, 0)
	if q.crowded() || q.bytes > q.Expected()/4 {
		return most
	}
	return min(most, max(q.shortfall.offered, q.usual))
}

// countShortfall is told the paths that hold payments back, and have a queue. One pause of our own is no shortfall.
func (q *Queue[T]) countShortfall(elapsed time.Duration, jammed Paths) {
	s, expected := &q.shortfall, q.expected()
	s.offered *= math.Exp(-float64(elapsed) / float64(offeredMemory))
	elapsed = min(elapsed, 2*timing.Tick)
	s.discount *= math.Exp(-float64(elapsed) / float64(20*usualMemory))
	enough := 0.75 * max(expected, 1)
	if jammed == 0 && q.crowded() {
		enough = max(enough, min(s.before, expected))
	}
	worth := func(bytes int) time.Duration {
		return time.Duration(min(float64(bytes)/enough, 1) * float64(time.Second))
	}
	switch {
	case jammed != 0:
		s.lost, s.blamed = s.lost+elapsed-worth(q.started), s.blamed|jammed
	case !s.emptied:
		s.lost, s.blamed = s.lost+elapsed-worth(s.received), s.blamed|Log
	case q.holding: // for a path that is silent, or whose window is growing
		s.lost += min(elapsed-worth(q.started), 0)
	default:
		s.lost -= max(elapsed, worth(s.received))
	}
	if s.lost, s.received, s.emptied = min(max(s.lost, 0), 2*q.mayLose()), 0, false; s.lost == 0 {
		s.blamed = 0
	}
}

// Forgive notes that a path has a new leader, which must not be blamed for the last. Nor is it blamed before its followers have had
// time to judge it, since they send the groups to different sites if a second leader is slow too.
func (q *Queue[T]) Forgive(now time.Duration, on Paths) {
	q.path(on).clearAt = now + 2*timing.Settle
	switch s := &q.shortfall; {
	case s.lost > q.mayLose()/3 && q.path(Log).jammed(q.aims(0), now): // our own log shares whatever ailed it, so we go too
		s.lost, s.blamed = 2*q.mayLose(), Log
	case s.blamed&on != 0:
		s.lost, s.blamed = 0, 0
	}
}

// mayLose returns the shortfall that is put up with. It grows while all machines are slow, since any leader would lose that time.
func (q *Queue[T]) mayLose() time.Duration {
	if q.mayBeABurst() {
		return burstLoss + 5*q.conditions.IdleTrip
	}
	return max(standsAfter, 5*q.conditions.IdleTrip)
}

// mayBeABurst reports whether the leader delivers more than it usually did, and its backlog is only some seconds of that load.
// A hand-over would then add half a second to every wait, for a load that may be over by the time that it is done.
func (q *Queue[T]) mayBeABurst() bool {
	return q.carried > q.shortfall.before && !q.leaps()
}

// leaps reports whether the backlog dwarfs the load from before it, so that only the rating says what the group can do.
func (q *Queue[T]) leaps() bool {
	return float64(q.Bytes()) >= q.shortfall.before*usualMemory.Seconds()
}

// Short returns the paths to blame if the group has fallen far short, and otherwise none.
func (q *Queue[T]) Short() Paths {
	if q.shortfall.lost <= q.mayLose() {
		return 0
	}
	return q.shortfall.blamed
}

// nextDiscount rises before the leader is blamed, so that it is in the log by then.
func (q *Queue[T]) nextDiscount() int {
	if q.shortfall.lost > q.mayLose()/2 {
		return int(q.utmost() - q.expected()/3)
	}
	return int(q.shortfall.discount)
}
