// Package memnet runs a test of networked code on the fake clock of [testing/synctest].
//
// That clock moves only when every goroutine is blocked, so the test's sleeps cost nothing, and a busy
// machine cannot make it miss a deadline. A goroutine that waits on a real socket does not count as blocked,
// so such a test gets a network in memory. Any other test gets the real loopback network from the same calls.
package memnet

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
)

// A connection holds up to heldWrites in each direction, of up to writeBytes each. Beyond that a write blocks,
// as does a dial beyond the backlog.
const heldWrites, writeBytes, backlog = 256, 16 << 10, 128

var networks sync.Map // of each test that is on the fake clock

// Run runs a test on the fake clock.
func Run(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		networks.Store(t, &network{listeners: map[string]*listener{}, port: 30000})
		t.Cleanup(func() {
			n, _ := networks.LoadAndDelete(t)
			n.(*network).close()
		})
		test(t)
	})
}

// Listen opens a free port on a test's network.
func Listen(t testing.TB) (net.Listener, error) {
	if n, found := networks.Load(t); found {
		return n.(*network).listen(), nil
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

// Dialer returns the way to reach the ports of a test's network.
func Dialer(t testing.TB) func(ctx context.Context, network, address string) (net.Conn, error) {
	if n, found := networks.Load(t); found {
		return n.(*network).dial
	}
	return new(net.Dialer).DialContext
}

type network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	conns     []net.Conn
	port      int // the last that was given out
}

func (n *network) newAddress() net.Addr {
	n.port++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.port}
}

func (n *network) listen() *listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{address: n.newAddress(), arrivals: make(chan net.Conn, backlog)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners[l.address.String()] = l
	return l
}

func (n *network) dial(ctx context.Context, _, address string) (net.Conn, error) {
	refused := &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	n.mu.Lock()
	l, from := n.listeners[address], n.newAddress()
	if l == nil || l.open.Err() != nil {
		n.mu.Unlock()
		return nil, refused
	}
	near, nearWire := net.Pipe()
	far, farWire := net.Pipe()
	n.conns = append(n.conns, near, far)
	n.mu.Unlock()
	go carry(nearWire, farWire)
	go carry(farWire, nearWire)
	select {
	case l.arrivals <- conn{far, l.address, from}:
		return conn{near, from, l.address}, nil
	case <-l.open.Done():
		return nil, refused
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// close ends every goroutine that waits on the network, as synctest demands.
func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.listeners {
		l.close()
	}
	for _, c := range n.conns {
		c.Close()
	}
}

// carry passes bytes on through a buffer, as the kernel would. Without one, two ends that both write would wait for each other.
func carry(from, to net.Conn) {
	held := make(chan []byte, heldWrites)
	defer close(held)
	go func() {
		defer to.Close()
		for bytes := range held {
			to.Write(bytes) // if that end has closed, the other direction says so
		}
	}()
	for buffer := make([]byte, writeBytes); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		held <- slices.Clone(buffer[:n])
	}
}

type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

type listener struct {
	address  net.Addr
	arrivals chan net.Conn
	open     context.Context
	close    context.CancelFunc
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arrivals:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	for {
		select {
		case c := <-l.arrivals:
			c.Close()
		default:
			return nil
		}
	}
}
