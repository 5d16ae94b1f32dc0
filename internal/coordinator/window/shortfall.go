package window

import (
	"math"
	"time"
)

// Queues in front of the log hide a leader that has become slow: its log is on time while payments wait. The
// shortfall is the time that is lost meanwhile, against nine tenths of the load that was usual before the wait began. Or it
// is against three quarters of the rating, if that is more: the load for which the operator says that the cluster was sized.
//
// Payments wait in two places. While they wait for a path that is full, what counts is how many start. A path that is
// silent adds nothing, since its leader is judged by its own followers. While they wait for this leader's
// processor, what counts is how many it takes in, so that copies and replays are no fault of its own.
//
// The rating may be wrong. So the successor of a leader that fell short is rated at a third as much,
// and the group returns to its rating only over minutes.
type shortfall struct {
	discount float64 // bytes a second that are taken off the rating
	lost     time.Duration
	blamed   Paths // that have held payments back while that time was lost

	received   int           // bytes, since the last batch
	emptied    bool          // at some moment since then, no more were waiting to be taken in
	crowdedFor time.Duration // since that was last so
}

// Received notes that payments of so many bytes have been taken in, whether or not they are new.
func (q *Queue[T]) Received(bytes int) { q.shortfall.received += bytes }

// Emptied notes that just now no payments are waiting for the processor to take them in.
func (q *Queue[T]) Emptied() { q.shortfall.emptied = true }

// Crowded returns for how long payments have been waiting for the processor without a break, if that is long enough to be a backlog.
func (q *Queue[T]) Crowded() time.Duration {
	if q.shortfall.crowdedFor <= longQueue {
		return 0
	}
	return q.shortfall.crowdedFor
}

// countShortfall takes the bytes that have started since the last batch. One pause of our own is no shortfall.
func (q *Queue[T]) countShortfall(started int, elapsed time.Duration, jammed Paths) {
	const memory = 100 * usualMemory
	s, elapsed := &q.shortfall, min(elapsed, longQueue/3)
	s.discount *= math.Exp(-float64(elapsed) / float64(memory))
	expected := max(0.75*(float64(q.config.RatedPerSecond)-s.discount), 0.9*q.mostUsual, 1)
	worth := func(bytes int) time.Duration {
		return time.Duration(min(float64(bytes)/expected, 1) * float64(time.Second))
	}
	switch {
	case jammed != 0:
		s.lost, s.blamed = s.lost+elapsed-worth(started), s.blamed|jammed
	case !s.emptied:
		s.lost, s.blamed = s.lost+elapsed-worth(s.received), s.blamed|Log
	case q.Holding(): // for a path that is silent, if only between two flights
		s.lost += min(elapsed-worth(started), 0)
	default:
		s.lost -= max(elapsed, worth(s.received))
	}
	if s.crowdedFor += elapsed; s.emptied {
		s.crowdedFor = 0
	}
	s.lost, s.received, s.emptied = min(max(s.lost, 0), 2*longQueue+q.excused()), 0, false
	if s.lost == 0 {
		s.blamed = 0
	}
}

// jammed returns the paths that have just held payments back, and have lately delivered some that met a queue.
// A new leader is still opening its windows, so it goes only by the paths that it has found full.
func (q *Queue[T]) jammed(now time.Duration) (paths Paths) {
	for at := range q.paths {
		p := &q.paths[at]
		if p.heldAt == now && now < p.queuedUntil && (p.full() || now-q.ledSince > usualMemory) {
			paths |= 1 << at
		}
	}
	return paths
}

// excused returns the further time that may be lost while all machines are short of cores, since any leader would lose it.
func (q *Queue[T]) excused() time.Duration { return 3 * q.path(Log).slowdown }

// Short returns the paths to blame if the group has fallen far short, and otherwise none.
func (q *Queue[T]) Short() Paths {
	if q.shortfall.lost <= longQueue+q.excused() {
		return 0
	}
	return q.shortfall.blamed
}

// Discount returns by how many bytes a second a successor would be expected to deliver less than the rating.
// It rises before the leader is blamed, so that it is in the log by then.
func (q *Queue[T]) Discount() int {
	if q.shortfall.lost > longQueue/2 {
		return (2*q.config.RatedPerSecond + int(q.shortfall.discount)) / 3
	}
	return int(q.shortfall.discount)
}
