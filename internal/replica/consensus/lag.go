package consensus

import "time"

// A lag is the leader's measure of how long a follower takes to apply what has been committed.
type lag struct{ awaited, reached commitMark }

// A commitMark is the leader's commit index at one time. Its index is 0 if there is none.
type commitMark struct {
	index uint64
	at    time.Duration
}

// hear takes the index that the follower has applied.
func (l *lag) hear(now time.Duration, commit, applied uint64) {
	if applied >= l.awaited.index {
		l.reached, l.awaited = l.awaited, commitMark{commit, now}
	}
}

// covers reports whether an applied index is known to cover all that had been committed at some time.
func (l *lag) covers(applied uint64, at time.Duration) bool {
	return l.reached.index > 0 && l.reached.index <= applied && l.reached.at >= at
}
