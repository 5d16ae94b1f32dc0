// Package logqueue keeps the reader of a node's log from holding the node up.
//
// A write to a full pipe blocks, and one collector may read the pipes of all five sites. So lines go
// through a bounded queue. When it is full, the oldest are dropped and counted, since the newest say why a node has stopped.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes holds several thousand lines.
	maxQueuedBytes = 1 << 20
	// writeWait is how long a line that finds the queue empty is waited for. So while the reader keeps up,
	// a line is out before any panic that follows it. While the reader is behind, nobody waits.
	writeWait = 2 * time.Millisecond
	// stalledAfter is how long [Queue.Flush] waits for the reader to take one more line.
	stalledAfter = time.Second
)

// A Queue is a writer that takes one line in each call. Any goroutine may use it.
type Queue struct {
	out              io.Writer
	written, dropped atomic.Uint64 // lines

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	emptied chan struct{} // is closed when all is written, and is nil from then until the next line
}

// New returns a queue that writes to out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

// Write queues a line. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	if emptied := q.add(bytes.Clone(line)); emptied != nil {
		go q.drain()
		select {
		case <-emptied:
		case <-time.After(writeWait):
		}
	}
	return len(line), nil
}

// add returns a channel only if no goroutine is draining the queue, in which case the caller must start one.
func (q *Queue) add(line []byte) (emptied <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 && q.bytes+len(line) > maxQueuedBytes {
		q.pop()
		q.dropped.Add(1)
	}
	q.lines, q.bytes = append(q.lines, line), q.bytes+len(line)
	if q.emptied != nil {
		return nil
	}
	q.emptied = make(chan struct{})
	return q.emptied
}

func (q *Queue) pop() []byte {
	line := q.lines[0]
	q.lines[0] = nil
	q.lines, q.bytes = q.lines[1:], q.bytes-len(line)
	return line
}

func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.pop()
		q.mu.Unlock()
		if _, err := q.out.Write(line); err != nil {
			q.dropped.Add(1)
		} else {
			q.written.Add(1)
		}
		q.mu.Lock()
	}
	close(q.emptied)
	q.emptied = nil
}

// Flush waits until every line is written, or the reader has stalled.
func (q *Queue) Flush() {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	for moving := emptied != nil; moving; {
		before := q.written.Load()
		select {
		case <-emptied:
			return
		case <-time.After(stalledAfter):
			moving = q.written.Load() > before
		}
	}
}

// Dropped returns how many lines found no room, or could not be written.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }
