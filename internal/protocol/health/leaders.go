package health

import (
	"slices"
	"time"
)

// restlessChanges is how many changes of leader within [maxDoubt] are more than a fault and its end explain.
const restlessChanges = 4

// LeaderChanges remembers when a replica's latest leaders took over. One report cannot otherwise tell
// a group that is well led from one whose leader never lasts.
type LeaderChanges struct {
	term uint64
	at   []time.Duration // oldest first
}

// Note takes the term of the replica's leader.
func (l *LeaderChanges) Note(now time.Duration, term uint64) {
	if l.term != 0 && term != l.term {
		l.at = append(l.at[len(l.at)-l.Recent(now):], now)
	}
	l.term = term
}

// Recent returns how many there were in the time that a cluster has to recover from a fault.
func (l *LeaderChanges) Recent(now time.Duration) int {
	older, _ := slices.BinarySearch(l.at, now-maxDoubt)
	return len(l.at) - older
}
