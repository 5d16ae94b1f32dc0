//go:build long

package service

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A mortalConn loses all that is written to it, if it was opened before the cut.
type mortalConn struct {
	net.Conn
	isDead func() bool
}

func (c mortalConn) Write(p []byte) (int, error) {
	if c.isDead() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAReceiptIsNotPostedAgainOnADeadConnection(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const atOnce = 4
			var cut atomic.Bool
			var arrived, posts sync.WaitGroup
			arrived.Add(atOnce)
			host := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				if !cut.Load() {
					arrived.Done()
					arrived.Wait()
				}
			}))
			host.EnableHTTP2 = http2
			host.StartTLS()
			defer host.Close()
			client := newDeliverer(Options{}).client
			transport := client.Transport.(*http.Transport)
			transport.TLSClientConfig = host.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				early := !cut.Load()
				return mortalConn{conn, func() bool { return early && cut.Load() }}, err
			}
			post := func() error {
				response, err := client.Post(host.URL, "application/json", nil)
				if err == nil {
					response.Body.Close()
				}
				return err
			}
			for range atOnce {
				posts.Go(func() { must(0, post()) })
			}
			posts.Wait()
			if cut.Store(true); post() == nil {
				t.Fatal("a post got through a dead connection")
			}
			time.Sleep(firstWait)
			if err := post(); err != nil {
				t.Errorf("the second try failed too: %v", err)
			}
		})
	}
}
