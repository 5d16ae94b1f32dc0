package listen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = SilenceTimeout
	idleTimeout    = 5 * time.Minute
	// maxTurnedAway is how many requests of a stranger's connection are told why they fail.
	maxTurnedAway = 16
)

type connKey struct{}

// ServeHTTP runs a server on a bounded port until ctx ends, and then closes every
// connection at once. It uses TLS if the server has a configuration for it. The
// server's handler must admit the callers that it knows; see [ConnOf].
func ServeHTTP(ctx context.Context, server *http.Server, l net.Listener, limits Limits) (err error) {
	server.MaxHeaderBytes, server.ReadHeaderTimeout, server.IdleTimeout = maxHeaderBytes, headerTimeout, idleTimeout
	server.Handler = uncached(server.Handler)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(conn.(*Conn).welcome, cancel)
		conn.(*Conn).AfterClose(cancel)
		return context.WithValue(ctx, connKey{}, conn)
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if server.TLSConfig == nil {
		err = server.Serve(Bound(l, limits))
	} else {
		err = server.ServeTLS(Bound(l, limits), "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serving %s: %w", l.Addr(), err)
}

// uncached forbids a proxy to keep any answer. One that it kept could call a spent coin unspent, or a stopped node ready.
func uncached(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	}
}

// ConnOf returns the connection on which [ServeHTTP] received a request.
func ConnOf(r *http.Request) *Conn { return ConnIn(r.Context()) }

// ConnIn is [ConnOf] for the context of a request, or of a connection.
func ConnIn(ctx context.Context) *Conn { return ctx.Value(connKey{}).(*Conn) }

// TurnAway makes a response the last on a connection whose caller was not admitted.
// In HTTP/2 others may have begun already, and if they are many it closes the connection at once.
func (c *Conn) TurnAway(w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	if c.turnedAway.Add(1) > maxTurnedAway {
		c.Close()
	}
}
