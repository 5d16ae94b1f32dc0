package pace

import "time"

// A Least is the least of the times that have been added of late. The zero value has none, and gives zero.
type Least struct {
	latest, before time.Duration // in the span that began at since, and in the one before it
	since          time.Duration
}

// NewLeast returns one to which a time was added at a given moment.
func NewLeast(at, d time.Duration) Least { return Least{d, d, at} }

// Get returns it.
func (l *Least) Get() time.Duration { return min(l.latest, l.before) }

// Add takes a time, which is remembered for one to two spans.
func (l *Least) Add(now, d, span time.Duration) {
	if l.latest == 0 {
		*l = NewLeast(now, d)
	} else if now-l.since > span {
		*l = Least{d, l.latest, now}
	}
	l.latest = min(l.latest, d)
}
