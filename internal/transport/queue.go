package transport

import (
	"slices"
	"sync"
	"time"
)

// frameCostBytes is charged for each frame besides its length, so that the
// bounds hold for tiny frames too.
const frameCostBytes = 64

// A queue holds one lane's frames until its sender takes them. It is bounded in
// bytes and in time: a frame that has waited too long is dropped, since whoever
// sent it has by then sent it again or given up.
type queue struct {
	limitBytes int
	limitWait  time.Duration
	ready      chan struct{} // holds a token when the sender should look

	mu     sync.Mutex
	frames []queued // oldest first, from head
	head   int
	bytes  int
}

type queued struct {
	frame []byte
	sum   uint32
	since time.Time
}

func newQueue(limitBytes int, limitWait time.Duration) *queue {
	return &queue{limitBytes: limitBytes, limitWait: limitWait, ready: make(chan struct{}, 1)}
}

// push adds a frame, unless the queue is full.
func (q *queue) push(frame []byte, now time.Time) bool {
	sum := sumOf(frame)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(now.Add(-q.limitWait))
	cost := len(frame) + frameCostBytes
	if q.bytes+cost > q.limitBytes {
		return false
	}
	if q.head > len(q.frames)/2 {
		kept := copy(q.frames, q.frames[q.head:])
		clear(q.frames[kept:])
		q.frames, q.head = q.frames[:kept], 0
	}
	q.frames, q.bytes = append(q.frames, queued{frame, sum, now}), q.bytes+cost
	nudge(q.ready)
	return true
}

// putBack returns frames that were taken to the head of the queue, unless it has no room for them.
func (q *queue) putBack(frames []queued) {
	q.mu.Lock()
	defer q.mu.Unlock()
	cost := len(frames) * frameCostBytes
	for _, f := range frames {
		cost += len(f.frame)
	}
	if q.bytes+cost <= q.limitBytes {
		q.frames, q.bytes = slices.Insert(q.frames, q.head, frames...), q.bytes+cost
	}
}

// take moves frames to dst, oldest first, until it has about one write's worth.
func (q *queue) take(dst []queued) []queued {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(time.Now().Add(-q.limitWait))
	for before := q.bytes; q.bytes > 0 && before-q.bytes < maxPieceBytes; {
		dst = append(dst, q.pop())
	}
	if q.bytes > 0 {
		nudge(q.ready)
	}
	return dst
}

// waitingBytes returns how much is queued and not yet stale.
func (q *queue) waitingBytes() int { return q.dropBefore(time.Now().Add(-q.limitWait)) }

// holds reports whether any frame that is not yet stale passes a test.
func (q *queue) holds(test func(frame []byte) bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(time.Now().Add(-q.limitWait))
	return slices.ContainsFunc(q.frames[q.head:], func(f queued) bool { return test(f.frame) })
}

// dropBefore drops the frames that came before a time, and returns the bytes left.
func (q *queue) dropBefore(t time.Time) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.expire(t)
	return q.bytes
}

func (q *queue) expire(before time.Time) {
	for q.bytes > 0 && q.frames[q.head].since.Before(before) {
		q.pop()
	}
}

func (q *queue) pop() queued {
	oldest := q.frames[q.head]
	q.frames[q.head] = queued{}
	q.head, q.bytes = q.head+1, q.bytes-len(oldest.frame)-frameCostBytes
	return oldest
}

// nudge leaves a token in a channel, unless one is there already.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
