// Package h2 serves HTTP/2 to an [http.Handler], at a fraction of the standard server's cost for each small call.
//
// That server passes every frame through three goroutines, and makes two writes for a call. Here one goroutine reads a
// connection (read.go), a handler encodes its own frames, and whoever finds no write under way writes all that have gathered (write.go).
// Frames and headers are parsed and checked by golang.org/x/net/http2. There is no push or priority.
//
// What a connection can make the server hold is bounded:
//
//   - unread bodies by its window, which is small unless [Server.Widen] allows more (window.go);
//   - handlers by twice [Server.MaxStreams], however fast it cancels them;
//   - unwritten frames by maxUnwrittenBytes, beyond which it is closed.
//
// One lock guards a connection and its streams, and is never held while the socket is used. See journal/plain-calls.md.
package h2

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Server holds the settings of some connections.
type Server struct {
	MaxStreams    int // on one connection
	MaxFrameBytes int // of a buffer that a connection keeps
	// WideWindowBytes is the window of a connection that has much to send, if Widen allows that. Its result is then called once the window is narrow again.
	WideWindowBytes int
	Widen           func(conn context.Context) (release func(), allowed bool)
	// Silence is how long a write or a ping may take, and how long a connection may send nothing before it gets a ping.
	Silence time.Duration
	Log     *slog.Logger
}

// Install has an HTTP server pass its connections of HTTP/2 to s. They keep its bound on headers, and its idle timeout.
func (s *Server) Install(server *http.Server) {
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){http2.NextProtoTLS: func(server *http.Server, socket *tls.Conn, handler http.Handler) {
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext() // as net/http gives it to golang.org/x/net/http2
		s.newConn(ctx, server, socket, handler).serve()
	}}
}

const (
	// The protocol's initial values.
	initialWindowBytes = 1<<16 - 1
	initialFrameBytes  = 16 << 10
	initialTableBytes  = 4 << 10

	maxWindowBytes = 1<<31 - 1
	// lingerTime lets the last frames arrive. A socket that is closed with bytes unread may lose them.
	lingerTime = time.Second
)

var (
	errClosed     = errors.New("the connection has been closed")
	errReset      = errors.New("the stream has been reset")
	errBodyClosed = errors.New("the request's body has been closed")
)

type conn struct {
	*Server
	ctx         context.Context
	socket      *tls.Conn
	raw         net.Conn // under that
	handler     http.Handler
	idleTimeout time.Duration

	// Only the reading goroutine uses these.
	reader         *http2.Framer
	maxHeaderBytes int
	template       *http.Request // has what all its requests share
	greeted        bool          // the peer's settings have come

	mu       sync.Mutex
	streams  map[uint32]*stream // that are open
	handlers int                // that are running
	lastID   uint32
	leaving  bool // GOAWAY has been sent
	closed   bool
	window   window
	out      output

	watchdog                  *time.Timer
	watchAt                   time.Time // when that fires
	heardAt, pingedAt, idleAt time.Time
}

func (s *Server) newConn(ctx context.Context, server *http.Server, socket *tls.Conn, handler http.Handler) *conn {
	now, state := time.Now(), socket.ConnectionState()
	c := &conn{
		Server: s, ctx: ctx, socket: socket, raw: socket.NetConn(), handler: handler, idleTimeout: server.IdleTimeout, maxHeaderBytes: server.MaxHeaderBytes,
		reader: http2.NewFramer(nil, socket), streams: map[uint32]*stream{}, heardAt: now, idleAt: now, watchAt: now.Add(s.Silence),
		template: &http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, TLS: &state, RemoteAddr: socket.RemoteAddr().String()},
		window:   window{size: initialWindowBytes, open: initialWindowBytes},
	}
	c.reader.ReadMetaHeaders, c.reader.MaxHeaderListSize = hpack.NewDecoder(initialTableBytes, nil), uint32(c.maxHeaderBytes)
	c.reader.SetMaxReadFrameSize(uint32(s.MaxFrameBytes))
	c.reader.SetReuseFrames()
	o := &c.out
	o.unwritten, o.waiting = new(bytes.Buffer), map[*stream]int{}
	o.framer, o.encoder = http2.NewFramer(o, nil), hpack.NewEncoder(&o.block)
	o.window, o.streamWindow = initialWindowBytes, initialWindowBytes
	return c
}

// leave takes no more streams. The connection is closed soon after the last has ended.
func (c *conn) leave(code http2.ErrCode) {
	if !c.leaving {
		c.leaving = true
		_ = c.out.framer.WriteGoAway(c.lastID, code, nil)
		c.noteIdle()
	}
}

func (c *conn) noteIdle() {
	if len(c.streams) > 0 {
		return
	}
	if c.idleAt = time.Now(); c.leaving {
		c.watchBy(c.idleAt.Add(lingerTime))
	}
}

// close may be called again. Closing the socket beneath TLS never waits.
func (c *conn) close() {
	c.closed = true
	c.raw.Close()
	c.watchdog.Stop()
	for _, s := range c.streams {
		s.end(errClosed)
	}
	c.window.giveUp()
}

// watchBy has the watchdog fire no later than some time.
func (c *conn) watchBy(t time.Time) {
	if !t.IsZero() && t.Before(c.watchAt) && !c.closed {
		c.watchAt = t
		c.watchdog.Reset(time.Until(t))
	}
}

// watch keeps all of a connection's deadlines, so that a call needs no timer of its own.
func (c *conn) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	now := time.Now()
	c.watchAt = now.Add(c.Silence)
	c.watchdog.Reset(c.Silence)
	passed := func(deadline time.Time) bool {
		if deadline.After(now) {
			c.watchBy(deadline)
			return false
		}
		return !deadline.IsZero()
	}
	for _, s := range c.streams {
		if passed(s.writeBy) {
			s.reset(http2.ErrCodeInternal, os.ErrDeadlineExceeded)
		} else if passed(s.readBy) {
			s.failReads(os.ErrDeadlineExceeded)
		}
	}
	if c.leaving && c.out.writing { // the last answers have yet to reach the socket
		c.noteIdle()
	}
	pinged := c.pingedAt.After(c.heardAt)
	switch {
	case pinged && passed(c.pingedAt.Add(c.Silence)), c.leaving && len(c.streams) == 0 && passed(c.idleAt.Add(lingerTime)):
		c.close()
	case len(c.streams) == 0 && c.idleTimeout > 0 && passed(c.idleAt.Add(c.idleTimeout)):
		c.leave(http2.ErrCodeNo)
	case !pinged && passed(c.heardAt.Add(c.Silence)):
		c.pingedAt = now
		_ = c.out.framer.WritePing(false, [8]byte{})
	}
	c.flushSoon()
}
