package window

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A queue in front of the log hides a leader whose link became thin while it had little to do: its log is on time while payments wait.
// The shortfall is the time that is lost while that link is full, against three quarters of as much of the rating as is offered. Nothing else adds to it,
// so neither an overload nor a want of cores moves a leader.
//
// The rating may be wrong, or all links may be as thin. So a third as much is expected of the successor
// of a leader that fell short, and the group returns to its full expectation only over minutes.
type shortfall struct {
	discount float64 // see [Legacy]
	offered  float64 // bytes a second, over about a tick
	lost     time.Duration
}

// burstLoss is more than is lost over a burst of one second, if the link carries a third of it.
const burstLoss = timing.GiveUp

// owed returns the bytes a second that this leader is held to. One that has little credit left to give does not know how much is offered.
func (q *Queue[T]) owed() float64 {
	most := max(float64(q.Expected())-q.shortfall.discount, 1)
	if q.bytes > q.Expected()/4 {
		return most
	}
	return min(most, max(q.shortfall.offered, q.usual, 1))
}

// countShortfall is called for each batch. One pause of our own is no shortfall.
func (q *Queue[T]) countShortfall(now time.Duration) {
	s, owed, elapsed := &q.shortfall, q.owed(), min(now-q.takenAt, 2*timing.Tick)
	s.offered *= math.Exp(-float64(now-q.takenAt) / float64(timing.Tick))
	s.discount *= math.Exp(-float64(elapsed) / float64(20*usualMemory))
	if q.holding && now < q.uplink.fullUntil && q.silent(now) == 0 {
		s.lost += elapsed - time.Duration(min(float64(q.started)/(0.75*owed), 1)*float64(time.Second))
	} else {
		s.lost -= elapsed
	}
	s.lost = min(max(s.lost, 0), 2*q.mayLose())
}

// mayLose returns the shortfall that is put up with. It grows while all links are long, since any leader would lose that time.
// One that was not quiet may only have a burst, and is evicted if it cannot carry the usual load.
func (q *Queue[T]) mayLose() time.Duration {
	if !q.leaps() {
		return burstLoss
	}
	return max(standsAfter, 5*q.conditions.IdleTrip)
}

// Short reports whether the leader's link has fallen far short, so that it should make way.
func (q *Queue[T]) Short() bool { return q.shortfall.lost > q.mayLose() }

// nextDiscount rises before the leader makes way, so that it is in the log by then.
func (q *Queue[T]) nextDiscount() int {
	if q.shortfall.lost > q.mayLose()/2 {
		return int(float64(q.Expected()) - q.owed()/3)
	}
	return int(q.shortfall.discount)
}
