package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A flow is some bytes on their way from one node to another.
type flow struct {
	from, to *member
	dialled  *member // the one of the two whose port the connection goes to
	size     int
	lot      int // drawn once for each connection
}

// paths gives each pair of nodes a relay of its own, so that a fault can strike less than a whole site.
type paths struct {
	ports map[[2]*member]int // guarded by the cluster's lock
	holds atomic.Pointer[func(flow) bool]
	held  atomic.Int32
	conns sync.Map
}

// pathTo returns the port at which one member reaches another's peer port.
func (l *local) pathTo(from, to *member) (int, error) {
	if port, open := l.paths.ports[[2]*member{from, to}]; open {
		return port, nil
	}
	port, err := listen(l.ctx, to.address(0), func(near net.Conn) {
		l.paths.conns.Store(near, true)
		defer l.paths.conns.Delete(near)
		l.connect(watched{near, l, from, to, rand.IntN(100)}, to.address(to.private().PeerPort), from.site, to.site)
	})
	l.paths.ports[[2]*member{from, to}] = port
	return port, err
}

// A watched connection holds back the flows that the present fault picks, and all that follows them.
type watched struct {
	net.Conn
	cluster         *local
	caller, dialled *member
	lot             int
}

func (w watched) wait(from, to *member, size int) {
	for p := w.cluster.paths; ; {
		if holds := p.holds.Load(); holds == nil || !(*holds)(flow{from, to, w.dialled, size, w.lot}) {
			return
		}
		if p.held.Add(1); !sleep(w.cluster.ctx, 50*time.Millisecond) {
			return
		}
	}
}

func (w watched) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	w.wait(w.caller, w.dialled, n)
	return n, err
}

func (w watched) Write(b []byte) (int, error) {
	w.wait(w.dialled, w.caller, len(b))
	return w.Conn.Write(b)
}

func (m *member) is(role string) bool { return strings.HasPrefix(m.group, role) }

// A pathFault strikes the leader of one group of a role, and stays with that node if another comes to lead.
type pathFault struct {
	role, name string
	holds      func(leader *member, f flow) bool
}

var pathFaults = []pathFault{
	{"shard", "the port of %s is blocked", func(m *member, f flow) bool { return f.dialled == m }},
	{"coordinator", "the port of %s is blocked", func(m *member, f flow) bool { return f.dialled == m }},
	{"coordinator", "no validator is heard by %s", func(m *member, f flow) bool { return f.to == m && f.from.is("validator") }},
	{"shard", "no coordinator hears %s", func(m *member, f flow) bool { return f.from == m && f.to.is("coordinator") }},
	{"coordinator", "%s loses large writes to the shards", func(m *member, f flow) bool { return f.from == m && f.to.is("shard") && f.size > 600 }},
	{"shard", "no validator is heard by %s", func(m *member, f flow) bool { return f.to == m && f.from.is("validator") }},
	{"coordinator", "no validator hears %s", func(m *member, f flow) bool { return f.from == m && f.to.is("validator") }},
	{"shard", "a third of the connections at the site of %s hang", func(m *member, f flow) bool {
		return f.lot < 33 && (f.from.site == m.site || f.to.site == m.site)
	}},
}

// A pathBreaker injects the faults of the plan "paths".
type pathBreaker struct {
	cluster *local
	rng     *rand.Rand
}

func (s pathBreaker) steps() (steps []func() error) {
	for _, fault := range pathFaults {
		steps = append(steps, s.losePath(fault))
	}
	return append(steps, s.breakConnections)
}

// losePath lasts for longer than three sound sites may take to settle a payment.
func (s pathBreaker) losePath(fault pathFault) func() error {
	return func() error {
		var leaders []*member
		if err := s.cluster.await(recoveryLimit, func(st *status) bool {
			leaders = s.cluster.where(func(m *member) bool { return m.is(fault.role) && st.state(m.node) == "leading" })
			return len(leaders) > 0
		}); err != nil {
			return err
		}
		leader, p := leaders[s.rng.IntN(len(leaders))], s.cluster.paths
		defer s.cluster.record.harm(string(leader.site))()
		holds := func(f flow) bool { return fault.holds(leader, f) }
		p.held.Store(0)
		p.holds.Store(&holds)
		defer p.holds.Store(nil)
		name := fmt.Sprintf(fault.name, leader.name)
		s.cluster.during(majorityKept, name, func() { sleep(s.cluster.ctx, time.Duration(soundLimit+4*second)) })
		if p.held.Load() == 0 {
			s.cluster.record.addMishap(name + ", but that held nothing back, so the fault tested nothing")
		}
		return nil
	}
}

// breakConnections harms no site, so it excuses no payment from the ten seconds of promise 11.
func (s pathBreaker) breakConnections() error {
	ctx, cancel := context.WithTimeout(s.cluster.ctx, time.Duration(soundLimit+4*second))
	defer cancel()
	name := "every connection between nodes closed, about every three seconds"
	s.cluster.during(drawn, name, func() {
		for ok := true; ok; ok = sleep(ctx, between(s.rng, 2000, 4000)) {
			for c := range s.cluster.paths.conns.Range {
				c.(net.Conn).Close()
			}
		}
	})
	return nil
}
