package sender

import (
	"cmp"
	"slices"
	"time"
)

// byAge holds payments in the order in which they were handed over, to within [stallAfter].
type byAge struct {
	cohorts []cohort // oldest first
	size    int      // counting finished payments that have yet to be dropped
}

type cohort struct {
	born time.Duration
	queue
}

func (a *byAge) add(p *Payment) {
	born := p.born.Truncate(stallAfter)
	at, found := slices.BinarySearchFunc(a.cohorts, born, func(c cohort, born time.Duration) int { return cmp.Compare(c.born, born) })
	if !found {
		a.cohorts = slices.Insert(a.cohorts, at, cohort{born: born})
	}
	a.cohorts[at].queue, a.size = append(a.cohorts[at].queue, p), a.size+1
}

// A drain takes up to limit payments from the front of a queue, and returns what is left of the limit.
type drain func(q *queue, limit int) int

// oldest drains cohorts from the old end, until one is not emptied. It returns what is left of the limit.
func (a *byAge) oldest(limit int, take drain) int {
	for len(a.cohorts) > 0 && a.empties(&a.cohorts[0].queue, &limit, take) {
		a.cohorts[0], a.cohorts = cohort{}, a.cohorts[1:]
	}
	return limit
}

// newest does the same from the other end.
func (a *byAge) newest(limit int, take drain) int {
	for last := len(a.cohorts) - 1; last >= 0 && a.empties(&a.cohorts[last].queue, &limit, take); last-- {
		a.cohorts = slices.Delete(a.cohorts, last, last+1)
	}
	return limit
}

func (a *byAge) empties(q *queue, limit *int, take drain) bool {
	before := len(*q)
	*limit = take(q, *limit)
	a.size -= before - len(*q)
	return len(*q) == 0
}
