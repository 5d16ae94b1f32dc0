package main

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	strangerLimit       = 16 * time.Second // the 15 seconds after which a stranger's connection is closed, and one more
	handshakesPerSecond = 40               // at each validator; so many once stopped payments
	rivalsPerSecond     = 200
)

// A stranger makes the steps in which callers misbehave. They harm no site, and excuse no wait.
type stranger struct{ *stage }

// linger opens connections to every kind of port, sends nothing or a byte now and then, and times their closing.
func (s stranger) linger() error {
	s.last = "strangers who linger"
	shard, validator := s.cluster.of("shard-0-", "a")[0].private(), s.cluster.of("validator-", "a")[0].private()
	ports := map[string]string{
		"peer": shard.address(shard.PeerPort), "admin": shard.address(shard.AdminPort), "API": validator.address(validator.APIPort),
	}
	s.cluster.during(planned, s.last, func() {
		var all sync.WaitGroup
		for kind, address := range ports {
			for _, manner := range []string{"silent", "dripping"} {
				all.Go(func() {
					from := time.Now()
					c, err := net.Dial("tcp", address)
					if err == nil {
						defer c.Close()
						if manner == "dripping" {
							go s.drip(c)
						}
						err = c.SetReadDeadline(from.Add(2 * strangerLimit))
						_, _ = io.Copy(io.Discard, c) // a reset ends it as well as a close
					}
					held := time.Since(from).Round(100 * time.Millisecond)
					s.cluster.record.claimed(err == nil && held <= strangerLimit, "a %s stranger was held at the %s port for %v (error: %v)", manner, kind, held, err)
				})
			}
		}
		all.Wait()
	})
	return nil
}

// drip begins a TLS record of 512 bytes, and sends one of them each second.
func (s stranger) drip(c net.Conn) {
	for _, err := c.Write([]byte{22, 3, 1, 2, 0}); err == nil && sleep(s.ctx, time.Second); {
		_, err = c.Write([]byte{1})
	}
}

// floodHandshakes makes handshakes with no credential at every validator.
func (s stranger) floodHandshakes() error {
	s.last = "a flood of strangers' handshakes"
	ctx, cancel := context.WithTimeout(s.ctx, 2*s.hold)
	defer cancel()
	s.cluster.during(planned, s.last, func() {
		var all sync.WaitGroup
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}}
		for sleep(ctx, time.Second/handshakesPerSecond) {
			for _, m := range s.cluster.of("validator-", sites) {
				all.Go(func() {
					if c, err := dialer.DialContext(ctx, "tcp", m.address(m.APIPort)); err == nil {
						c.Close()
					}
				})
			}
		}
		all.Wait()
	})
	return nil
}

// floodRivals sends doomed rivals for a coin, each of which also names a coin that does not exist. The honest payment of
// that coin, which is sent in their midst, is timed like any other.
func (s stranger) floodRivals() error {
	s.last = "a flood of doomed rivals"
	ctx, cancel := context.WithTimeout(s.ctx, 2*s.hold)
	defer cancel()
	s.cluster.during(planned, s.last, func() {
		rounds := 0
		for ; ctx.Err() == nil; rounds++ {
			t := turn{s.load, s.fork(), now()}
			coins := t.take(t.rng, 1)
			if coins == nil {
				sleep(ctx, gatherFor)
				continue
			}
			var answered atomic.Bool
			honest := t.transfer(t.rng, coins, 1)
			t.running.Go(func() {
				sleep(s.ctx, 500*time.Millisecond)
				p := t.prepare(ordinary, now(), honest)
				t.conclude(p, t.settle(p))
				answered.Store(true)
			})
			for absent := coins[0]; !answered.Load() && sleep(s.ctx, time.Second/rivalsPerSecond); {
				absent.ref = CoinRef{neverMade, absent.ref.Index + 1}
				absent.payment[0] = ^coins[0].payment[0]
				p := t.prepare(phantom, now(), t.transfer(t.rng, []coin{coins[0], absent}, 1))
				t.running.Go(func() { t.settle(p) })
			}
		}
		s.cluster.record.claimed(rounds > 0, "%d honest payments were sent amid %d doomed rivals a second", rounds, rivalsPerSecond)
	})
	return nil
}
