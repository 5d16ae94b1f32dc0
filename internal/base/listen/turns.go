package listen

import (
	"sync"
	"time"
)

// turns lets connections go ahead at intervals, in the order in which they came. One that is closed meanwhile uses no turn.
//
// The ticker starts afresh with each queue, so nobody looks at it when it is overdue. That can crash the race detector; see journal/ci.md.
type turns struct {
	interval time.Duration
	ticker   *time.Ticker

	mu      sync.Mutex
	waiting int
	last    time.Time // when a turn was last taken
}

func newTurns(interval time.Duration) *turns {
	return &turns{interval: interval, ticker: time.NewTicker(interval), last: time.Now()}
}

// await reports whether the connection's turn came before it was closed.
func (t *turns) await(c *Conn) (came bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if came = t.waiting == 0 && time.Since(t.last) >= t.interval; !came {
		if t.waiting++; t.waiting == 1 {
			t.ticker.Reset(t.interval)
		}
		t.mu.Unlock()
		came = await(c, t.ticker.C)
		t.mu.Lock()
		t.waiting--
	}
	if came {
		t.last = time.Now()
	}
	return came
}
