package leadership

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A new leader is sent the whole backlog at once. Until it has worked that off it is late, and its callers wait in vain, just as if it were faulty.
// To replace it adds to the backlog, and throws away what it has read. At most two sites are faulty, so two leaders in a row may be removed at once.
// Amid a backlog each later one has a tenure, in which it is neither evicted for lateness nor moved by blame. That doubles with each removal,
// until the group is well: a leader has settled, and no payment queues for long. Silence ends a term as ever.
type tenure struct {
	removals int  // leaders that have failed since the group was well
	queued   bool // there has been a backlog since the first of them
}

const (
	freeRemovals = protocol.Sites - protocol.Majority
	firstTenure  = 2 * timing.Settle
	// longestTenure bounds how long a third fault goes unanswered.
	longestTenure = 4 * firstTenure
)

// sample is told whether work now queues, and whether the group is well.
func (t *tenure) sample(queues, well bool) {
	if t.queued = t.queued || queues; well || t.removals == 0 {
		*t = tenure{}
	} else if !t.queued { // only removals amid a backlog double it
		t.removals = min(t.removals, freeRemovals)
	}
}

// length returns the present leader's tenure, which may be none.
func (t tenure) length() time.Duration {
	if !t.queued || t.removals < freeRemovals {
		return 0
	}
	return timing.Backoff(firstTenure, longestTenure, t.removals-freeRemovals)
}

// inTenure reports whether the leader, who may be ourselves, stays though it is late or blamed.
func (s *history) inTenure() bool { return s.view.Now-s.patience.changedAt < s.tenure.length() }
