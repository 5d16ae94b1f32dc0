package pace

import (
	"iter"
	"time"
)

const (
	// A round of a [Sweep] takes timePerItem for each item, but at least shortestRound and at most longestRound.
	// That leaves two of the ten minutes in which damage must be found for a machine that is busy.
	timePerItem   = 10 * time.Microsecond
	shortestRound = 20 * time.Second
	longestRound  = 8 * time.Minute
	// MaxSweepStep is the longest that a caller should let pass between calls of [Sweep.Due]. Time beyond
	// that is not made up for, so that a process that has been held up is not held up further.
	MaxSweepStep = time.Second
)

// A Sweep spreads a check of something large, one part after another, evenly over time.
type Sweep struct {
	next   int
	at     time.Duration
	earned time.Duration // towards the next part
}

// Due yields the parts that are to be checked now, given how many there are, and how many items they hold in all.
func (s *Sweep) Due(now time.Duration, parts int, items int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		s.earned, s.at = s.earned+min(now-s.at, MaxSweepStep), now
		if parts == 0 {
			s.earned = 0
			return
		}
		each := Scale(int(items), timePerItem, shortestRound, longestRound) / time.Duration(parts)
		for s.earned >= each {
			part := s.next % parts
			s.earned, s.next = s.earned-each, part+1
			if !yield(part) {
				return
			}
		}
	}
}
