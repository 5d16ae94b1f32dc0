package service

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"kestrel.example/kestrel/wallet"
)

// This file has what keeps the service at its rate when calls are many. See journal/service-speed.md.

const (
	// queuedPerCore is how many calls may wait for a busy store before more are refused. That is under a second of work.
	queuedPerCore = 768
	// refusalsPerCore is how many of a caller's calls are refused in a second, which takes up to a quarter of that core.
	// Beyond it the caller's connections are read more slowly, or calls that are repeated at once would leave no time to pay.
	refusalsPerCore = 2500
	// callStackBytes is enough for a call that reaches the wallet's store.
	callStackBytes = 20 << 10
)

// A queue holds new calls, in order, while the store is busy.
type queue struct {
	isBusy func() bool
	places chan struct{}
	first  chan struct{} // holds a token while some call is first
}

func newQueue(isBusy func() bool, places int) *queue {
	return &queue{isBusy, make(chan struct{}, places), make(chan struct{}, 1)}
}

// await reports whether a call's turn came. If the queue is full it returns at once.
func (q *queue) await(ctx context.Context) bool {
	if len(q.places) == 0 && !q.isBusy() {
		return true
	}
	select {
	case q.places <- struct{}{}:
		defer func() { <-q.places }()
	default:
		return false
	}
	select {
	case q.first <- struct{}{}:
		defer func() { <-q.first }()
	case <-ctx.Done():
	}
	for q.isBusy() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err() == nil
}

// An allowance is the rates to which a caller is held.
type allowance struct{ calls, refusals *rate.Limiter }

func (s *server) allowanceOf(c wallet.Caller) *allowance {
	a, found := s.allowances.Load(c)
	if !found {
		refusals := refusalsPerCore * runtime.GOMAXPROCS(0)
		a, _ = s.allowances.LoadOrStore(c, &allowance{rate.NewLimiter(rate.Limit(c.CallsPerSecond), c.CallsPerSecond), rate.NewLimiter(rate.Limit(refusals), refusals/10)})
	}
	return a.(*allowance)
}

// pause is the meter of the caller's connections.
func (a *allowance) pause(int) time.Duration {
	return time.Duration(max(-a.refusals.Tokens(), 0) / float64(a.refusals.Limit()) * float64(time.Second))
}

// serveHTTP2 lets a connection carry thousands of calls at once. For each frame that it sends, the scheduler
// of net/http looks at every open call of the connection, so the more were waiting, the fewer it would answer.
func serveHTTP2(web *http.Server) error {
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(true)
	web.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxCallsPerConnection}
	if web.TLSConfig == nil {
		defer func() { web.TLSConfig = nil }() // which the next call fills in
	}
	//lint:ignore SA1019 Nothing else can choose the scheduler. From Go 1.27 on, this needs the build tag http2legacy.
	return http2.ConfigureServer(web, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler})
}

// A bufferedListener saves system calls. Without TLS, HTTP/2 would make two for each frame that it reads.
type bufferedListener struct{ net.Listener }

type bufferedConn struct {
	net.Conn
	buffer *bufio.Reader
}

func (l bufferedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return bufferedConn{conn, bufio.NewReader(conn)}, nil
}

func (c bufferedConn) Read(p []byte) (int, error) { return c.buffer.Read(p) }

// growStack has a new goroutine's stack copied once, while it is shallow, and not at each step of its way down.
//
//go:noinline
func growStack(fill bool, i int) byte {
	if fill { // never, since it is enough that the frame has room
		var frame [callStackBytes]byte
		return frame[i]
	}
	return 0
}
