package pace

import (
	"cmp"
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

	beganAt time.Duration // when the first part was last checked; zero until then
	took    time.Duration // from the time before
}

// Round returns how long the last whole round took, or how long the present one has taken if that is longer.
func (s *Sweep) Round() time.Duration { return max(s.took, s.at-cmp.Or(s.beganAt, s.at)) }

// Due yields the parts that are to be checked now, given how many there are, and how many items they hold in all.
func (s *Sweep) Due(now time.Duration, parts int, items int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		passed := min(max(now-s.at, 0), MaxSweepStep)
		s.at = now
		if parts == 0 {
			s.earned = 0
			return
		}
		each := Scale(int(items), timePerItem, shortestRound, longestRound) / time.Duration(parts)
		s.earned = min(max(s.earned, 0), each) + passed // so that no flipped bit makes it stop, or go on for ever
		for s.earned >= each {
			part := s.next % parts
			s.earned, s.next = s.earned-each, part+1
			if part == 0 {
				s.beganAt, s.took = now, now-cmp.Or(s.beganAt, now)
			}
			if !yield(part) {
				return
			}
		}
	}
}
