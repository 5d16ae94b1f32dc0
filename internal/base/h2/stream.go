package h2

import (
	"context"
	"io"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// A stream is one request and its response. The connection's lock guards it.
type stream struct {
	conn   *conn
	id     uint32
	ctx    context.Context
	cancel context.CancelFunc

	readBy, writeBy time.Time
	failure         error // is set once it is no longer open

	readable           sync.Cond
	unread             chunks
	open               int   // what the peer may still send
	received, expected int64 // the latter is -1 if it is not known
	whole              bool  // the request has all come
	readError          error

	writable   sync.Cond
	sendWindow int64
	response   response
}

func (c *conn) newStream(id uint32) *stream {
	s := &stream{conn: c, id: id, open: c.WideWindowBytes, sendWindow: c.out.streamWindow}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	s.readable.L, s.writable.L, s.response = &c.mu, &c.mu, response{stream: s, header: http.Header{}}
	return s
}

func (s *stream) run(handler http.Handler, r *http.Request) {
	defer func() {
		c, cause := s.conn, recover()
		if cause != nil {
			c.Log.Error("a call has panicked", "cause", cause, "stack", string(debug.Stack()))
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.handlers--
		s.reset(http2.ErrCodeInternal, errReset) // unless it has ended well
		c.flushSoon()
	}()
	handler.ServeHTTP(&s.response, r)
	s.response.Finish()
}

// end closes the stream, without telling the peer.
func (s *stream) end(why error) {
	if s.failure != nil {
		return
	}
	s.failure = why
	delete(s.conn.streams, s.id)
	s.failReads(why)
	s.cancel()
	if _, waits := s.conn.out.waiting[s]; waits {
		delete(s.conn.out.waiting, s)
		s.writable.Signal()
		s.conn.out.wake()
	}
	s.conn.noteIdle()
}

func (s *stream) reset(code http2.ErrCode, why error) {
	if s.failure == nil {
		_ = s.conn.out.framer.WriteRSTStream(s.id, code)
		s.end(why)
	}
}

// failReads drops what is unread, and whatever comes later.
func (s *stream) failReads(why error) {
	if s.readError == nil {
		s.conn.window.unread -= s.unread.bytes
		s.readError, s.unread = why, chunks{}
		s.readable.Broadcast()
		s.conn.renewWindow()
	}
}

func (s *stream) keep(data []byte) {
	if s.readError == nil {
		s.unread.add(data)
		s.conn.window.unread += len(data)
		s.readable.Signal()
	}
}

func (s *stream) noteWhole() error {
	if s.expected >= 0 && s.received != s.expected {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.whole = true
	s.readable.Broadcast()
	return nil
}

// A body is a stream as [http.Request.Body].
type body stream

func (b *body) Read(p []byte) (int, error) {
	s, c := (*stream)(b), b.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.unread.bytes == 0 && !s.whole && s.readError == nil {
		s.readable.Wait()
	}
	if s.readError != nil {
		return 0, s.readError
	} else if s.unread.bytes == 0 {
		return 0, io.EOF
	}
	n := s.unread.take(p)
	c.window.unread -= n
	c.renewWindow()
	s.renewWindow()
	c.flushSoon()
	return n, nil
}

func (b *body) Close() error {
	c := b.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	(*stream)(b).failReads(errBodyClosed)
	c.flushSoon()
	return nil
}

// chunks is a queue of bytes, which holds little more memory than it has bytes.
type chunks struct {
	list  [][]byte
	from  int // in the first
	bytes int
}

const smallChunkBytes, largeChunkBytes = 512, 16 << 10

var largeChunks = sync.Pool{New: func() any { return new([largeChunkBytes]byte) }}

func (q *chunks) add(data []byte) {
	for q.bytes += len(data); len(data) > 0; {
		if n := len(q.list); n == 0 || len(q.list[n-1]) == cap(q.list[n-1]) {
			if len(data) > largeChunkBytes/4 {
				q.list = append(q.list, largeChunks.Get().(*[largeChunkBytes]byte)[:0])
			} else {
				q.list = append(q.list, make([]byte, 0, max(len(data), smallChunkBytes)))
			}
		}
		last := &q.list[len(q.list)-1]
		n := min(len(data), cap(*last)-len(*last))
		*last, data = append(*last, data[:n]...), data[n:]
	}
}

func (q *chunks) take(p []byte) (taken int) {
	for taken < len(p) && len(q.list) > 0 {
		first := q.list[0]
		n := copy(p[taken:], first[q.from:])
		if taken, q.from = taken+n, q.from+n; q.from < len(first) {
			break
		}
		if q.list[0], q.list, q.from = nil, q.list[1:], 0; cap(first) == largeChunkBytes {
			largeChunks.Put((*[largeChunkBytes]byte)(first[:largeChunkBytes]))
		}
	}
	q.bytes -= taken
	return taken
}
