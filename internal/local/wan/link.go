package wan

import (
	"sync"
	"time"
)

// queueLimit is how long the queue in front of a full link grows.
const queueLimit = 50 * time.Millisecond

// A link is a bottleneck that several connections share. Bytes leave it in the
// order in which they came, so a full link delays every connection on it, as the
// queue in a router does.
//
// A connection whose last bytes are more than queueLimit from leaving is not read
// until they are closer. That pushes back on its sender. It also makes the busy
// connections take turns, and so share the link equally.
type link struct {
	bytesPerSecond float64

	mu   sync.Mutex
	free time.Time // when the last of the queued bytes leave
}

// enqueue returns the time at which some more bytes will have left the link.
func (l *link) enqueue(now time.Time, bytes int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, now).Add(time.Duration(float64(bytes) / l.bytesPerSecond * float64(time.Second)))
	return l.free
}

// queued returns how long the bytes in the queue will take to leave.
func (l *link) queued(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.free.Sub(now)
}

// turnBytes is how much one connection may queue in its turn: a millisecond's
// worth, but at least one packet.
func (l *link) turnBytes() int { return max(int(l.bytesPerSecond/1000), leastReadBytes) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
