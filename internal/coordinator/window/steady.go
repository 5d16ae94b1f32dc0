package window

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A log whose quorum is slow, or whose connections are cold, says that its entries queue, though they would be as slow if there were fewer.
// A window would then only settle less. So the load that is expected of the group starts whatever the windows say, evenly, and
// with enough to spare to make up for a stall. Only two things hold it back: a queue on the leader's own link, and a path that is overdue.
//
// A group that has lately carried more than that has had its due, and any queue that it has built must drain. A new leader has carried nothing.
const (
	// The group may carry steadyGain times what is expected, and make up for lost time at catchUpGain times that load.
	steadyGain, catchUpGain = 1.2, 1.3
	// A path is overdue once a flight has taken slowestTrip longer than in an idle log.
	slowestTrip = timing.Failover / 2
	// These are the times in which what is presumed grows or shrinks by a factor of e.
	leapsIn, growsIn, disprovedIn, forgottenIn = 3 * timing.Tick, rateMemory, rateMemory / 4, 4 * rateMemory
	// idlePart of the rating is presumed of a group that is nearly idle. All of it would flood a link that has thinned before a heartbeat could show that.
	idlePart = 1.0 / 3
)

// presume renews how much of its rating the group is expected to carry, beyond what it has shown.
// A backlog beside a clear link raises it, quickly if the group was idle, and a queue on the link lowers it. One that is younger than a round trip may be a late heartbeat.
func (q *Queue[T]) presume(now time.Duration) {
	passed, rated := float64(now-q.takenAt), float64(q.config.RatedPerSecond)-q.shortfall.discount
	switch {
	case q.proof.queuedFor > timing.RoundTrip || q.linkMayBeTheLimit():
		q.presumed *= math.Exp(-passed / float64(disprovedIn))
	case q.holding:
		pace := growsIn
		if q.isNearlyIdle(q.before) {
			pace = leapsIn
		}
		if q.proof.short {
			q.presumed = min(max(q.presumed, q.usual)*math.Exp(min(passed, float64(timing.Tick))/float64(pace)), rated)
		}
	case q.isNearlyIdle(q.usual):
		q.presumed = max(q.presumed, rated*idlePart)
	default:
		q.presumed *= math.Exp(-passed / float64(forgottenIn))
	}
}

func (q *Queue[T]) isNearlyIdle(load float64) bool {
	return load*rateMemory.Seconds() < 2*float64(q.config.LeastBytes)
}

// steadyRoom returns how many bytes of the expected load may start now.
func (q *Queue[T]) steadyRoom(now time.Duration) int {
	expected, gain := max(q.usual, q.presumed), catchUpGain
	if q.proof.queued {
		expected, gain = q.usual, steadyGain
	}
	if q.linkMayBeTheLimit() || q.carried >= steadyGain*expected {
		return 0
	}
	return int(gain * expected * min(now-q.startedAt, 2*timing.Tick).Seconds())
}

// Arrears returns by how many bytes the group has lately carried less than its usual load. That is at most a second of it, as for a new leader.
// A load above the rating counts as the rating, since a group that was full has nothing to spare for making up.
func (q *Queue[T]) Arrears() int {
	due := q.usual
	if rated := float64(q.config.RatedPerSecond); rated > 0 {
		due = min(due, rated)
	}
	return int(max(due-q.carried, 0) * rateMemory.Seconds())
}

func (p *path) overdue(a aims, now time.Duration) bool {
	return p.flights > 0 && now-p.oldestAt > a.idle+slowestTrip
}

// mostFlying keeps a slow shard, once it is no longer overdue, from being sent its backlog at the pace of the whole group.
// Large payments touch more shards than usual ones, so it also goes by the part of the load that the path has had.
func (q *Queue[T]) mostFlying(at int) int {
	part := min(max(q.partOn(1), q.paths[at].launched/max(q.paths[0].launched, 1)), 1)
	if at == 0 {
		part = 1
	}
	return int(steadyGain * part * max(q.usual, q.presumed) * (q.conditions.IdleTrip + slowestTrip).Seconds())
}
