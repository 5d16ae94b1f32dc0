package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// While payments queue at a coordinator, the windows send all that the links and cores will take. The leader is then late at every dip
// in those, its full link loses packets, and its callers wait. None of that shows that a successor would do better, and a change adds to the backlog.
// A faulty leader causes a backlog too, but it carries less than the usual load.
//
// So during a backlog each replica adds up what the group carries beyond the usual. While there is such a surplus the leader is loaded,
// and no lateness, loss or passing blame ends its term. Silence does, and so does a log that stands still, a slow machine, or [history.FallShort].
//
// After a step from idle there is no usual load. A group that keeps its queues short has shown that it can carry the new one. One that does not is held to half of its best.
type backlog struct {
	until, longUntil time.Duration
	usual            float64 // bytes of log a second
	surplus          float64 // bytes; a successor inherits them
	recent           float64 // bytes a second, over about a second
	at               time.Duration

	steppedAt time.Duration // when the load rose from idle, or zero once the group has carried it
	best      float64       // the most that recent has been since

	shortUntil time.Duration // see [history.FallShort]

	// The usual load is that of the last calm second but one, since a backlog shows only a while after the load has risen.
	lastCalm, calmBytes, calmTime float64
}

const (
	// usualMargin is by how much the log's rate varies under a steady load.
	usualMargin = 1.1
	// A rate of over mostSurge times the usual is no backlog of that load, but a new load, as after a quiet spell.
	mostSurge = 4
	// The surplus is at most longestSurplus of the usual load, which bounds how much later a leader that then fails is evicted.
	longestSurplus = timing.Failover
	// A load that has queued for about lastingLoad becomes the usual one. An overload of a minute, and its backlog, are over sooner.
	lastingLoad = 4 * demotionTime
)

// sample is told, at each tick, how many bytes a second the leader applies. A new leader's connections are cold, so it uses up no surplus.
func (b *backlog) sample(now time.Duration, rate float64, newLeader bool) {
	passed := min(now-b.at, suspectAfter).Seconds()
	b.at, b.recent = now, b.recent+(rate-b.recent)*passed/timing.Failover.Seconds()
	if b.steppedAt != 0 && now >= b.longUntil && (now >= b.until || now-b.steppedAt > timing.GiveUp) {
		b.usual = max(b.recent, rate) // the first may still be rising
		b.steppedAt, b.lastCalm, b.calmBytes, b.calmTime, b.surplus = 0, b.usual, 0, 0, 0
	}
	switch b.best = max(b.best, b.recent); {
	case now >= b.until:
		b.learn(rate, passed)
		return
	case b.steppedAt == 0 && rate > mostSurge*b.usual:
		b.steppedAt, b.best, b.usual = now, 0, 0
	case b.steppedAt == 0:
		b.usual += (rate - b.usual) * passed / lastingLoad.Seconds()
	case now < max(b.longUntil, b.steppedAt+timing.Failover+timing.Repeat): // no queue can be known to be long any sooner
		b.usual = b.best / 2 * min(1+float64(now-b.steppedAt)/float64(lastingLoad), 2)
	default:
		b.usual, b.surplus = 0, 0
	}
	if gain := (rate - usualMargin*b.usual) * passed; gain > 0 || !newLeader {
		b.surplus = min(max(b.surplus+gain, 0), b.usual*longestSurplus.Seconds())
	}
}

// learn takes the rate of some seconds in which no payments queued.
func (b *backlog) learn(rate, seconds float64) {
	if b.surplus, b.calmBytes, b.calmTime = 0, b.calmBytes+rate*seconds, b.calmTime+seconds; b.calmTime >= timing.Failover.Seconds() {
		b.usual, b.lastCalm, b.calmBytes, b.calmTime = b.lastCalm, b.calmBytes/b.calmTime, 0, 0
	}
}

// NoteBacklog says that payments queue at some coordinator, and whether they have waited long.
func (s *history) NoteBacklog(long bool) {
	s.look()
	if s.backlog.until = s.view.Now + timing.Settle; long {
		s.backlog.longUntil = s.backlog.until
	}
}

// FallShort says that the leader's link carries far less than the cluster is rated for. It may have become thin
// while it was quiet, and so carry more than usual. Only a coordinator can tell.
func (s *history) FallShort() {
	s.look()
	s.backlog.shortUntil = s.view.Now + electionTimeout
}

// Loaded reports whether the load explains whatever is said against the leader.
func (s *history) Loaded() bool { return s.backlog.surplus > 0 && s.view.Now >= s.backlog.shortUntil }
