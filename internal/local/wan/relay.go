package wan

import (
	"context"
	"net"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// windowBytes bounds what is on its way in one direction of a connection.
	windowBytes = 8 << 20
	// giveUpAfter is how long a cut may hold a connection's bytes before they are
	// lost with it, as when a node's kernel gives up on a silent peer.
	giveUpAfter = 2500 * time.Millisecond
	// forgetAfter ends a connection that a cut still holds, so that a cut of hours
	// does not use up file descriptors. Both ends have given up on it long before.
	forgetAfter = time.Minute
	// socketBytes is the kernel's buffer for what a sender has written and the shaper
	// has not read. It is small so that a full link soon pushes back on the sender.
	socketBytes = 128 << 10

	// Bytes are read into slabs and written from there. A connection's first slab
	// is small, since most carry only a handshake.
	firstSlabBytes = 4 << 10
	slabBytes      = 64 << 10
	leastReadBytes = 1500
)

var slabs = sync.Pool{New: func() any { return new([slabBytes]byte) }}

// A relay is one connection through the shaper.
type relay struct {
	shaper   *Shaper
	from, to protocol.Node // the dialler and the listener
	ctx      context.Context
	end      context.CancelFunc
}

// run connects the dialler to an address and returns when the connection has ended.
func (r *relay) run(dialler net.Conn, address string) {
	var reading sync.WaitGroup
	defer reading.Wait()
	defer r.end()
	out, back := newPipe(r, path{r.from, r.to}), newPipe(r, path{r.to, r.from})
	reading.Go(func() { out.fill(dialler) })
	for _, p := range []path{out.path, back.path} { // TCP's own handshake
		if !r.shaper.awaitPath(r.ctx, p, 0) {
			return
		}
		due, _, _ := r.shaper.schedule(p, 0)
		time.Sleep(time.Until(due))
	}
	listener, err := new(net.Dialer).DialContext(r.ctx, "tcp", address)
	if err != nil {
		return
	}
	defer listener.Close()
	out.connect(listener)
	back.connect(dialler)
	reading.Go(func() { back.fill(listener) })
	<-r.ctx.Done()
}

// A pipe is one direction of a relay. It has no goroutine for writing: a timer
// runs flush when the oldest chunk is due.
type pipe struct {
	*relay
	path  path
	timer *time.Timer

	mu       sync.Mutex
	room     *sync.Cond // bytes has fallen, or the relay has ended
	sink     net.Conn
	chunks   []chunk
	bytes    int
	flushing bool // or about to be, or there is no sink yet
}

// A chunk is the result of one read. One without bytes is the end of the stream.
type chunk struct {
	bytes []byte
	due   time.Time
	slab  *[slabBytes]byte // set if no later chunk uses it
}

func newPipe(r *relay, way path) *pipe {
	p := &pipe{relay: r, path: way, flushing: true}
	p.room = sync.NewCond(&p.mu)
	p.timer = time.AfterFunc(time.Hour, p.flush)
	p.timer.Stop()
	context.AfterFunc(r.ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.room.Signal()
	})
	return p
}

func (p *pipe) connect(sink net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sink = sink
	p.timer.Reset(0)
}

// schedule sends bytes along a path. It returns when they arrive, when the sender
// may send more, and the most that it may then send.
func (s *Shaper) schedule(p path, bytes int) (due, next time.Time, turnBytes int) {
	leaves, delay, turnBytes := s.rules.Load().send(p, time.Now(), bytes)
	return leaves.Add(delay + s.network.delay(p.from.Site, p.to.Site, bytes)), leaves.Add(-queueLimit), turnBytes
}

// fill reads from source until it ends. It reads nothing while its last bytes are
// being lost, or are waiting for a place in a link's queue.
func (p *pipe) fill(source net.Conn) {
	if tcp, ok := source.(*net.TCPConn); ok {
		tcp.SetReadBuffer(socketBytes)
	}
	var slab *[slabBytes]byte
	sent := p.shaper.counter(p.path)
	for free, turnBytes := make([]byte, firstSlabBytes), slabBytes; ; {
		n, _ := source.Read(free[:min(len(free), turnBytes)]) // whatever the error, the stream has ended
		if !p.shaper.awaitPath(p.ctx, p.path, n) {
			p.end()
			return
		}
		sent.Add(int64(n))
		c := chunk{bytes: free[:n]}
		var next time.Time
		c.due, next, turnBytes = p.shaper.schedule(p.path, n)
		// A read into the end of a slab must not make a large packet look small.
		if free = free[n:]; len(free) < leastReadBytes {
			c.slab, slab = slab, slabs.Get().(*[slabBytes]byte)
			free = slab[:]
		}
		if p.push(c) {
			p.flush()
		}
		if n == 0 {
			return
		}
		time.Sleep(time.Until(next))
	}
}

// push queues a chunk, and reports whether the caller should flush it now.
func (p *pipe) push(c chunk) (flushNow bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.bytes >= windowBytes && p.ctx.Err() == nil {
		p.room.Wait()
	}
	p.chunks, p.bytes = append(p.chunks, c), p.bytes+len(c.bytes)
	if p.flushing {
		return false
	}
	p.flushing = true
	delay := time.Until(c.due)
	if delay > 0 {
		p.timer.Reset(delay)
	}
	return delay <= 0
}

// flush writes the chunks that are due. A late one holds up those behind it.
func (p *pipe) flush() {
	for due := p.takeDue(); len(due) > 0; due = p.takeDue() {
		if !p.shaper.awaitPath(p.ctx, p.path, 0) || !p.write(due) {
			p.end()
			return
		}
	}
}

// takeDue removes the chunks that are due. If there are none, it sets the timer for the next.
func (p *pipe) takeDue() []chunk {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, n := time.Now(), 0
	for ; n < len(p.chunks) && !p.chunks[n].due.After(now); n++ {
		p.bytes -= len(p.chunks[n].bytes)
	}
	due := p.chunks[:n]
	p.chunks = p.chunks[n:]
	switch {
	case n > 0:
		p.room.Signal()
	case len(p.chunks) > 0:
		p.timer.Reset(p.chunks[0].due.Sub(now))
	default:
		p.flushing = false
	}
	return due
}

// write passes chunks on, and reports whether the stream goes on.
func (p *pipe) write(chunks []chunk) bool {
	buffers := make(net.Buffers, len(chunks))
	for i, c := range chunks {
		buffers[i] = c.bytes
	}
	// If the sink is gone, the other pipe brings the news, and no sooner than it should.
	buffers.WriteTo(p.sink)
	for _, c := range chunks {
		if c.slab != nil {
			slabs.Put(c.slab)
		}
	}
	return len(chunks[len(chunks)-1].bytes) > 0
}
