package h2

import (
	"bytes"
	"runtime"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// fullBytes is how much may wait to be written before handlers wait too.
	fullBytes = 32 << 10
	// maxUnwrittenBytes leaves room beyond that for what cannot wait, such as replies to pings.
	maxUnwrittenBytes = 4 * fullBytes
	// keptBytes bounds the buffer that a connection keeps between writes.
	keptBytes = 4 << 10
)

// An output holds a connection's frames until they are written. Its framer therefore cannot fail.
type output struct {
	framer  *http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer // of headers

	unwritten, spare *bytes.Buffer
	writing          bool            // somebody has undertaken to write all that is unwritten
	waiting          map[*stream]int // for room, with how many bytes of data each wants
	renewed          time.Time       // the socket's deadline

	window       int64 // what the peer will take, on all streams together
	streamWindow int64 // and on a new one
}

// Write takes a frame.
func (o *output) Write(frame []byte) (int, error) { return o.unwritten.Write(frame) }

// allow adds to one of the peer's windows.
func allow(window *int64, bytes int64) error {
	if *window += bytes; *window > maxWindowBytes {
		return errFlowControl
	}
	return nil
}

// roomFor returns how many of some bytes of data a stream may send now, out of the connection's window, and whether it need not wait.
func (o *output) roomFor(s *stream, wanted int, window int64) (int, bool) {
	n := int(max(min(int64(wanted), window, s.sendWindow), 0))
	return n, o.unwritten.Len() < fullBytes && (n > 0 || wanted == 0)
}

// wake shares out the room among the handlers that wait, and wakes only those that get some. One small frame could else wake hundreds.
// It must follow whatever makes room, or keeps a handler from using its share: a change of a window, a write, and a stream's end.
func (o *output) wake() {
	window := o.window
	for s, wanted := range o.waiting {
		if n, ready := o.roomFor(s, wanted, window); ready {
			window -= int64(n)
			s.writable.Signal()
		}
	}
}

// flushSoon has the frames written by another goroutine.
func (c *conn) flushSoon() {
	if o := &c.out; o.unwritten.Len() > 0 && !o.writing && !c.closed {
		o.writing = true
		go func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.write()
		}()
	}
}

// flush has the frames written, by the caller if nobody else is writing. It releases the lock meanwhile.
func (c *conn) flush() {
	if o := &c.out; o.unwritten.Len() > 0 && !o.writing && !c.closed {
		o.writing = true
		c.write()
	}
}

// write makes one write, and leaves any further one to another goroutine.
func (c *conn) write() {
	o := &c.out
	if c.handlers > 1 { // answers come in batches, so the others may be about to add theirs
		c.mu.Unlock()
		runtime.Gosched()
		c.mu.Lock()
	}
	frames := o.unwritten
	if o.unwritten, o.spare = o.spare, nil; o.unwritten == nil {
		o.unwritten = new(bytes.Buffer)
	}
	o.wake()
	c.mu.Unlock()
	if now := time.Now(); now.Sub(o.renewed) > c.Silence/16 { // not at each write, since it is not free
		o.renewed = now
		_ = c.socket.SetWriteDeadline(now.Add(c.Silence)) // if that fails, so does the write
	}
	_, err := c.socket.Write(frames.Bytes())
	c.mu.Lock()
	if frames.Reset(); frames.Cap() <= keptBytes {
		o.spare = frames
	}
	if o.writing = false; err != nil {
		c.close()
	}
	c.flushSoon()
}
