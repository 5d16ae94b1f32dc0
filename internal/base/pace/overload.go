package pace

import "time"

const (
	// overloadAfter is how long a queue may go on growing while its wait is too long. A failover's or a burst's stops sooner.
	overloadAfter = 1200 * time.Millisecond
	// A queue counts as growing unless it shrinks so fast that it would be gone in drainedIn.
	drainedIn = time.Minute
	// overloadMemory is how long a verdict outlasts the need for refusals. If a brief lull ended it, the queue would grow unchecked until the next.
	overloadMemory = 2 * time.Second
)

// An Overload tells a queue that is overloaded from one that has a backlog, which is better worked off in order.
// A queue is overloaded if its wait has been too long for over a second, and it is still no shorter than it has been.
// Its owner then refuses enough to keep the wait short. The zero value has seen no overload.
type Overload struct {
	lateSince, watchedAt time.Duration
	peak                 float64 // the most that has waited since the wait became too long, or 0 if it is not
	until                time.Duration
}

// Watch takes the wait in a queue, and the amount in it in any unit, and reports whether it is overloaded.
// A wait is too long beyond harmless, and an overloaded queue is kept to a wait of short.
func (o *Overload) Watch(now, wait time.Duration, amount float64, short, harmless time.Duration) bool {
	passed := now - o.watchedAt
	o.watchedAt = now
	switch {
	case now < o.until && wait > short:
		o.until = now + overloadMemory
	case now < o.until, wait <= harmless:
		o.peak = 0
	case o.peak == 0 || passed > overloadMemory:
		o.lateSince, o.peak = now, amount
	default:
		if o.peak -= o.peak * float64(passed) / float64(drainedIn); amount >= o.peak && now-o.lateSince >= overloadAfter {
			o.until = now + overloadMemory
		}
		o.peak = max(o.peak, amount)
	}
	return now < o.until
}
