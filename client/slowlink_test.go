//go:build long || tooling

package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
)

// A lateConn delivers what is written to it one round trip later.
type lateConn struct {
	net.Conn
	roundTrip time.Duration
	previous  chan struct{} // closed once the last write has been delivered
}

func (c *lateConn) Write(b []byte) (int, error) {
	data, previous, done := bytes.Clone(b), c.previous, make(chan struct{})
	c.previous = done
	time.AfterFunc(c.roundTrip, func() {
		if previous != nil {
			<-previous
		}
		c.Conn.Write(data)
		close(done)
	})
	return len(b), nil
}

// docs/guarantees.md: payments go on, though slowly, if round trips take seconds. Two sites may be lost as well.
func TestAClientDialsOverASlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			sites, config := startWithThief(t)
			publish(sites, 2, sites[1:])
			config.Sites = append(config.Sites[2:], config.Sites[:2]...)
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == sites[0].entry.Address || address == sites[1].entry.Address {
					<-ctx.Done()
					return nil, errors.New("the site is lost")
				}
				time.Sleep(roundTrip)
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return &lateConn{Conn: conn, roundTrip: roundTrip}, nil
			}
			c, err := client.Dial(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			c.Close()
		})
	}
}
