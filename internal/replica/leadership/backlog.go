package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// While payments queue at a coordinator, the windows send all that the links and cores will take. Every dip in those then makes
// a queue in some log, and its leader late. A faulty leader causes a backlog too, but it carries less than the usual load.
//
// So during a backlog each replica adds up what the leader carries beyond the usual. A leader that has such a surplus is working
// the backlog off, and may be late while its log moves. No leader returns to the preferred site meanwhile, since any change would add to the backlog.
type backlog struct {
	until   time.Duration
	usual   float64 // bytes of log a second, or zero if the group has shown nothing at a load like this
	surplus float64 // bytes
	at      time.Duration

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

// sample is told, at each tick, how many bytes a second the leader applies.
func (b *backlog) sample(now time.Duration, rate float64) {
	passed := min(now-b.at, suspectAfter).Seconds()
	switch b.at = now; {
	case now >= b.until:
		if b.surplus, b.calmBytes, b.calmTime = 0, b.calmBytes+rate*passed, b.calmTime+passed; b.calmTime >= timing.Failover.Seconds() {
			b.usual, b.lastCalm, b.calmBytes, b.calmTime = b.lastCalm, b.calmBytes/b.calmTime, 0, 0
		}
	case rate > mostSurge*b.usual:
		b.usual, b.surplus = 0, 0
	default:
		b.usual += (rate - b.usual) * passed / lastingLoad.Seconds()
		b.surplus = min(max(b.surplus+(rate-usualMargin*b.usual)*passed, 0), b.usual*longestSurplus.Seconds())
	}
}

// NoteBacklog says that payments queue at some coordinator.
func (s *history) NoteBacklog() {
	s.look()
	s.backlog.until = s.view.Now + timing.Settle
}
