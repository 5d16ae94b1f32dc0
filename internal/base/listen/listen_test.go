package listen

import (
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A port is a bounded listener whose connections are pipes from made-up addresses.
type port struct {
	net.Listener // only to fill the interface
	bounded      net.Listener
	next         net.Conn
	failures     int
}

type pipe struct {
	net.Conn
	from net.Addr
}

func (p pipe) RemoteAddr() net.Addr { return p.from }

func (p *port) Accept() (net.Conn, error) {
	if p.failures--; p.failures >= 0 {
		return nil, syscall.EMFILE
	}
	return p.next, nil
}

// dial returns the server's end of a connection whose caller sends without end.
func (p *port) dial(t *testing.T, ip string) *Conn {
	near, far := net.Pipe()
	p.next = pipe{near, &net.TCPAddr{IP: net.ParseIP(ip)}}
	go func() {
		for err := error(nil); err == nil; {
			_, err = far.Write(make([]byte, 1024))
		}
	}()
	conn, err := p.bounded.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.(*Conn)
}

func withPort(t *testing.T, limits Limits, test func(*testing.T, *port)) {
	synctest.Test(t, func(t *testing.T) {
		p := new(port)
		p.bounded = Bound(p, limits)
		test(t, p)
	})
}

// Under the race detector of Go 1.26 this aborts if a handshake looks at a ticker that is overdue.
func TestIdlePortsBeginHandshakesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ports sync.WaitGroup
		for range 16 {
			ports.Go(func() {
				p := new(port)
				p.bounded = Bound(p, Limits{Strangers: 4, Admitted: 4, HandshakesPerSecond: 10})
				c := p.dial(t, "10.0.0.1")
				c.Admit("patient", nil)
				for range 5000 {
					time.Sleep(time.Second)
					if began := time.Now(); !c.awaitTurn() || time.Since(began) > 0 {
						t.Error("a handshake at an idle port had to wait")
						return
					}
				}
			})
		}
		ports.Wait()
	})
}

func countOpen(conns ...*Conn) (open int) {
	for _, c := range conns {
		if c.life.Err() == nil {
			open++
		}
	}
	return open
}

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4}, func(t *testing.T, p *port) {
		handshaking, known := p.dial(t, "10.0.0.1"), p.dial(t, "2001:db8::ffff")
		known.Admit("modest", nil)
		var strangers, greedy []*Conn
		for i := range 100 {
			c := p.dial(t, "10.0.0.2")
			c.Admit("greedy", nil)
			greedy = append(greedy, c)
			strangers = append(strangers, p.dial(t, net.IP{0x20, 0x01, 0x0d, 0xb8, 15: byte(i)}.String()))
		}
		if a, b, c := countOpen(handshaking, known), countOpen(strangers...), countOpen(greedy...); a != 2 || b != 3 || c != 3 {
			t.Errorf("open: %d of 2 bystanders, %d strangers and %d of the greedy caller's", a, b, c)
		}
	})
}

func TestAHandshakeOutlastsSilentConnections(t *testing.T) {
	withPort(t, Limits{Strangers: 3, Admitted: 3}, func(t *testing.T, p *port) {
		first, silent := p.dial(t, "10.0.0.1"), []*Conn{p.dial(t, "10.0.0.1"), p.dial(t, "10.0.0.1")}
		first.Read(make([]byte, 1))
		p.dial(t, "10.0.0.1")
		p.dial(t, "10.0.0.1")
		if a, b := countOpen(first), countOpen(silent...); a != 1 || b != 0 {
			t.Errorf("open: %d that has begun, and %d silent", a, b)
		}
	})
}

func TestAStrangerGetsLittleTimeAndFewBytes(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4}, func(t *testing.T, p *port) {
		c := p.dial(t, "10.0.0.1")
		c.Admit("revoked", nil)
		time.Sleep(time.Hour)
		c.Dismiss()
		began := time.Now()
		if n, _ := io.Copy(io.Discard, c); n != strangerBytes || time.Since(began) != SilenceTimeout {
			t.Errorf("read %d bytes, and was closed after %v", n, time.Since(began))
		}
	})
}

func TestAnAdmittedConnectionIsReadAtItsMetersPace(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4}, func(t *testing.T, p *port) {
		c, began := p.dial(t, "10.0.0.1"), time.Now()
		time.AfterFunc(time.Second, func() {
			c.Admit("known", func(bytes int) time.Duration { return time.Duration(bytes) * time.Second })
		})
		if _, err := io.CopyN(io.Discard, c, strangerBytes+99); err != nil || time.Since(began) != 100*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestHandshakesArePaced(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4, HandshakesPerSecond: 10}, func(t *testing.T, p *port) {
		began := time.Now()
		for range 20 {
			p.dial(t, "10.0.0.1").Read(make([]byte, 1))
		}
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("20 took %v", took)
		}
	})
}

func TestAPortOutlastsALackOfDescriptors(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4}, func(t *testing.T, p *port) {
		p.failures = 100
		p.dial(t, "10.0.0.1")
	})
}

func TestAPortTakesAtMostItsShareOfDescriptors(t *testing.T) {
	wanted := Limits{Strangers: 1000, Admitted: 3000}
	if low, high := wanted.within(1024), wanted.within(1<<63); low != (Limits{Strangers: 64, Admitted: 192}) || high != wanted {
		t.Errorf("with few descriptors %+v, and with many %+v", low, high)
	}
}

func TestAStrangerThatSendsAByteAtATimeGetsFewReads(t *testing.T) {
	withPort(t, Limits{Strangers: 4, Admitted: 4}, func(t *testing.T, p *port) {
		c, reads := p.dial(t, "10.0.0.1"), 0
		for _, err := c.Read(make([]byte, 1)); err == nil; _, err = c.Read(make([]byte, 1)) {
			reads++
		}
		if reads > 128 {
			t.Errorf("it was read %d times", reads)
		}
	})
}

// nextTicket is that of the next connection.
type nextTicket struct{ holder string }

func (n *nextTicket) HolderOf([]byte) string { return n.holder }

func TestAFloodFromManyAddressesDisplacesNoProvider(t *testing.T) {
	for name, test := range map[string]struct {
		known               bool
		providers, flooders string // tickets
	}{
		"with a ticket":                   {false, " bank", ""},
		"at a known address":              {true, "", ""},
		"though the flood has its ticket": {true, " bank", " bank"},
	} {
		ticket := &nextTicket{test.providers}
		withPort(t, Limits{Strangers: 64, Admitted: 4, Tickets: ticket}, func(t *testing.T, p *port) {
			if test.known {
				p.dial(t, "10.0.0.1").Admit("bank", nil)
			}
			var handshaking []*Conn
			for range 5 {
				handshaking = append(handshaking, p.dial(t, "10.0.0.1"))
			}
			ticket.holder = test.flooders
			for i := range 1000 {
				p.dial(t, net.IP{10, 1, byte(i >> 8), byte(i)}.String())
			}
			if open := countOpen(handshaking...); open != len(handshaking) {
				t.Errorf("a provider %s has %d of its %d connections left", name, open, len(handshaking))
			}
		})
	}
}
