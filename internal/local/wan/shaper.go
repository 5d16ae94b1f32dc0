// Package wan stands in for the network between five sites on one machine. A
// [Shaper] does that in one of two ways.
//
// Without root ([Serve]), it relays every connection that is made through [cluster.Cluster.Dialer].
// It never changes or reorders a connection's bytes: it delays them, queues them
// behind a link of limited capacity, holds them while their path is cut, or breaks
// the connection. A lost packet therefore shows only as a stall, and never shrinks
// a window as it would on a real path.
//
// With root ([ServeDelayLine]), it delays and loses the packets themselves. Figures about
// loss and failover should come from that, since a new leader's first round waits mostly
// for TCP's windows to open.
package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	maxOpeningBytes = 128
	openingTimeout  = 10 * time.Second
	// acceptPause follows a failure to accept, as when file descriptors run out.
	acceptPause = 100 * time.Millisecond
)

// A Shaper is a running network. It is safe for concurrent use.
type Shaper struct {
	network Network
	cluster *cluster.Cluster // it relays only to the nodes of this one's map
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	rules  atomic.Pointer[ruleSet] // replaced with mu held
	mu     sync.Mutex
	relays map[*relay]bool
	sent   map[path]*atomic.Int64 // bytes
}

// Serve relays connections from a listener, which is at the cluster's shaper
// address, until the Shaper is closed.
func Serve(listener net.Listener, c *cluster.Cluster, network Network) *Shaper {
	s := newShaper(c, network)
	s.running.Go(func() { s.accept(listener) })
	s.closeAtEnd(listener)
	return s
}

func newShaper(c *cluster.Cluster, network Network) *Shaper {
	s := &Shaper{network: network, cluster: c, relays: map[*relay]bool{}, sent: map[path]*atomic.Int64{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.rules.Store(&ruleSet{replaced: make(chan struct{})})
	return s
}

func (s *Shaper) closeAtEnd(closer io.Closer) {
	s.running.Go(func() {
		<-s.ctx.Done()
		closer.Close()
	})
}

// Close breaks every connection and stops listening.
func (s *Shaper) Close() {
	s.stop()
	s.running.Wait()
}

// Break closes the connections between two parties at once, and loses what is on its way.
// Only a relay can do that.
func (s *Shaper) Break(a, b Party) {
	if s.cluster.OnDelayLine() {
		panic("wan: the delay line cannot break connections")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for r := range s.relays {
		if a(r.from) && b(r.to) || a(r.to) && b(r.from) {
			r.end()
		}
	}
}

// Sent returns how many bytes one party has sent to another so far. It counts what
// TCP carries, and not the headers of packets.
func (s *Shaper) Sent(from, to Party) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p, sent := range s.sent {
		if from(p.from) && to(p.to) {
			bytes += sent.Load()
		}
	}
	return bytes
}

func (s *Shaper) counter(p path) *atomic.Int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sent[p] == nil {
		s.sent[p] = new(atomic.Int64)
	}
	return s.sent[p]
}

func (s *Shaper) accept(listener net.Listener) {
	for s.ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			s.running.Go(func() { s.serve(conn) })
		} else if !errors.Is(err, net.ErrClosed) {
			time.Sleep(acceptPause)
		}
	}
}

func (s *Shaper) serve(dialler net.Conn) {
	r := &relay{shaper: s}
	r.ctx, r.end = context.WithCancel(s.ctx)
	defer r.end()
	context.AfterFunc(r.ctx, func() { dialler.Close() })

	dialler.SetReadDeadline(time.Now().Add(openingTimeout))
	from, address, err := readOpening(dialler)
	to, known := s.target(address)
	if err != nil || !known {
		return
	}
	dialler.SetReadDeadline(time.Time{})
	r.from, r.to = from, to

	s.mu.Lock()
	s.relays[r] = true
	s.mu.Unlock()
	r.run(dialler, address)
	s.mu.Lock()
	delete(s.relays, r)
	s.mu.Unlock()
}

// target returns the node that listens at an address.
func (s *Shaper) target(address string) (protocol.Node, bool) {
	m := s.cluster.Map()
	for _, endpoints := range []map[protocol.Node]cluster.Endpoint{m.Nodes, m.Arriving()} {
		for node, endpoint := range endpoints {
			endpoint = s.cluster.Resolve(node, endpoint)
			if slices.ContainsFunc(endpoint.Ports(), func(port int) bool { return endpoint.Address(port) == address }) {
				return node, true
			}
		}
	}
	return protocol.Node{}, false
}

// readOpening reads the line with which [cluster.Cluster.Dialer] opens a connection, and no further.
func readOpening(r io.Reader) (from protocol.Node, address string, err error) {
	var line []byte
	for b := make([]byte, 1); len(line) < maxOpeningBytes; line = append(line, b[0]) {
		if _, err := io.ReadFull(r, b); err != nil {
			return from, "", err
		}
		if b[0] != '\n' {
			continue
		}
		name, address, _ := strings.Cut(string(line), " ")
		if site, err := protocol.ParseSite(name); err == nil {
			return caller(site), address, nil
		}
		from, err = protocol.ParseNode(name)
		return from, address, err
	}
	return from, "", fmt.Errorf("the opening line is over %d bytes", maxOpeningBytes)
}
