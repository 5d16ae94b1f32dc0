package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// queueBytes bounds what waits in each lane to one peer.
var queueBytes = [protocol.Lanes]int{
	protocol.Urgent:  1 << 20,
	protocol.Ordered: 2 * protocol.MaxFrameBytes,
	protocol.Loose:   2 * protocol.MaxFrameBytes,
	protocol.Bulk:    2 * protocol.MaxFrameBytes,
}

const (
	// frameCostBytes is charged for each frame besides its length, so that the
	// bounds hold for tiny frames too.
	frameCostBytes = 64
	// staleAfter is how long frames wait for a link to open. By then their
	// senders have sent them again or given up.
	staleAfter = time.Second
)

// A queue holds one lane's frames until its sender has written them.
type queue struct {
	ready    chan struct{} // holds a token when the sender should look
	draining atomic.Bool   // a link is open; written with mu held

	mu         sync.Mutex
	frames     [][]byte
	bytes      int       // of frames
	takenBytes int       // of the frames being written
	oldest     time.Time // when frames[0] came, unless draining
}

func newQueue() *queue { return &queue{ready: make(chan struct{}, 1)} }

// push adds a frame, unless the queue would then hold more than limitBytes.
func (q *queue) push(frame []byte, limitBytes int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.dropStale()
	cost := len(frame) + frameCostBytes
	if q.takenBytes+q.bytes+cost > limitBytes {
		return false
	}
	if len(q.frames) == 0 {
		if !q.isDraining() {
			q.oldest = time.Now()
		}
		q.signal()
	}
	q.frames, q.bytes = append(q.frames, frame), q.bytes+cost
	return true
}

// take returns all that is queued, in exchange for the result of the last take.
func (q *queue) take(written [][]byte) [][]byte {
	clear(written)
	q.mu.Lock()
	defer q.mu.Unlock()
	frames := q.frames
	q.frames, q.bytes, q.takenBytes = written[:0], 0, q.bytes
	return frames
}

func (q *queue) signal() { nudge(q.ready) }

// nudge leaves a token in a channel, unless one is there already.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (q *queue) isDraining() bool { return q.draining.Load() }

// setDraining records that a link has opened or broken. What was queued behind
// a broken one has already waited too long.
func (q *queue) setDraining(draining bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if draining {
		q.dropStale()
	} else {
		q.frames, q.bytes, q.takenBytes = nil, 0, 0
	}
	q.draining.Store(draining)
}

// hasFresh reports whether any frame is worth opening a link for.
func (q *queue) hasFresh() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.dropStale()
	return len(q.frames) > 0
}

func (q *queue) dropStale() {
	if !q.isDraining() && len(q.frames) > 0 && time.Since(q.oldest) > staleAfter {
		q.frames, q.bytes = nil, 0
	}
}
