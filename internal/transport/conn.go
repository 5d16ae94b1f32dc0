package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/rawio"
)

// A socket's read buffer grows from the first of these to the second while reads fill it.
const (
	minReadBytes = 2 << 10
	maxReadBytes = 256 << 10
)

// buffers holds scratch space for writing, so that idle connections hold none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A conn is a TLS connection that moves many records in one system call. Left
// to itself, TLS makes a call, and so a packet, for every 16 KiB.
type conn struct {
	*tls.Conn
	socket  *socket
	dialled time.Time // when we began to open it, if we did
}

func newConn(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *conn {
	config.DynamicRecordSizingDisabled = true
	s := &socket{Conn: raw, raw: rawio.Of(raw)}
	return &conn{Conn: side(s, config), socket: s}
}

// handshake runs TLS's handshake, and leaves a deadline set for the hellos.
func (c *conn) handshake(ctx context.Context) error {
	if err := c.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	err := c.HandshakeContext(ctx)
	if _, network := errors.AsType[net.Error](err); err == nil || network || ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return refusal{err}
}

func (c *conn) writeAtOnce(b []byte) error {
	c.socket.hold()
	_, err := c.Write(b)
	return errors.Join(err, c.socket.release())
}

// abort closes a connection and discards what it has not yet sent, which the
// kernel would otherwise go on trying to deliver.
func (c *conn) abort() {
	if tcp, ok := c.socket.Conn.(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
	c.socket.Close()
}

// A socket buffers the bytes beneath TLS.
type socket struct {
	net.Conn
	raw     io.ReadWriter
	expires time.Time // of the peer's certificate, once that is known. Nothing is read after it.

	readBuffer []byte
	unread     []byte
	filled     bool // the last read filled readBuffer

	mu   sync.Mutex // TLS may write an alert from the goroutine that reads
	held *[]byte    // writes that wait for release
}

var errExpired = errors.New("its certificate has expired")

func (s *socket) Read(b []byte) (int, error) {
	if len(s.unread) == 0 {
		if size := len(s.readBuffer); size == 0 || s.filled && size < maxReadBytes {
			s.readBuffer = make([]byte, max(2*size, minReadBytes))
		}
		n, err := s.raw.Read(s.readBuffer)
		if n == 0 {
			return 0, err
		}
		if !s.expires.IsZero() && time.Now().After(s.expires) {
			return 0, errExpired
		}
		s.unread, s.filled = s.readBuffer[:n], n == len(s.readBuffer)
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.raw.Write(b)
	}
	*s.held = append(*s.held, b...)
	return len(b), nil
}

func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = buffers.Get().(*[]byte)
	*s.held = (*s.held)[:0]
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.raw.Write(*s.held)
	buffers.Put(s.held)
	s.held = nil
	return err
}
