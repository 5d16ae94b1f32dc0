package wan

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// The delay line works on real packets, so TCP runs from end to end, with its own windows,
// slow start and resends. A caller dials the listener's port at an address that stands for
// the caller itself (see [cluster.DelayLine]). The kernel routes every such address to a
// TUN device. We read each packet from the device, hold it or lose it, and write it back
// with its two addresses swapped, which leaves its checksums right. So it reaches the
// listener on loopback, and the listener's replies come back the same way.

const (
	// mtuBytes is the largest packet on the delay line, as on an ordinary network.
	mtuBytes = 1500
	// routerQueue is how long the queue in front of a full link grows before it loses
	// packets. Routers are usually given room for the longest round trip.
	routerQueue = 80 * time.Millisecond
)

// ServeDelayLine carries the packets of a cluster whose shaper is [cluster.DelayLine], until
// the Shaper is closed. The program must have called [EnterPrivateNetwork].
func ServeDelayLine(c *cluster.Cluster, network Network) (*Shaper, error) {
	queues, err := openDevice()
	if err != nil {
		return nil, err
	}
	s := newShaper(c, network)
	for _, queue := range queues {
		l := &lane{shaper: s, device: queue, flows: map[flowKey]*flow{}}
		s.running.Go(l.run)
		s.closeAtEnd(queue)
	}
	return s, nil
}

// A lane carries the packets of one of the device's queues. The kernel keeps each connection to one queue.
type lane struct {
	shaper *Shaper
	device *os.File
	flows  map[flowKey]*flow
	held   packets
	count  uint64   // of the packets held so far
	spare  [][]byte // buffers
}

// A flowKey names one direction of the connections from one dialler to one port.
type flowKey struct {
	dialler netip.Addr
	port    uint16
	outward bool
}

type flow struct {
	path    path
	sent    *atomic.Int64
	lastDue time.Time // no packet overtakes an earlier one, even when a delay ends
}

// run delivers the packets that are due and reads new ones, until the device is closed.
func (l *lane) run() {
	var deadline time.Time
	for {
		if next := l.deliverDue(); !next.Equal(deadline) {
			deadline = next
			l.device.SetReadDeadline(deadline)
		}
		if len(l.spare) == 0 {
			l.spare = append(l.spare, make([]byte, mtuBytes))
		}
		last := len(l.spare) - 1
		n, err := l.device.Read(l.spare[last][:mtuBytes])
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil:
			return
		case l.hold(l.spare[last][:n]):
			l.spare = l.spare[:last]
		}
	}
}

// deliverDue returns when the next packet is due, or zero if none is held.
func (l *lane) deliverDue() time.Time {
	for now := time.Now(); len(l.held) > 0; {
		if l.held[0].due.After(now) {
			return l.held[0].due
		}
		p := heap.Pop(&l.held).(packet)
		l.device.Write(p.bytes) // a failure is one more lost packet
		l.spare = append(l.spare, p.bytes)
	}
	return time.Time{}
}

// Offsets in the headers of IPv4 and TCP.
const (
	ipProtocol, ipSource, ipDestination, ipBytes = 9, 12, 16, 20
	tcpSource, tcpDestination, tcpLength         = ipBytes, ipBytes + 2, ipBytes + 12
	// A plain header has version 4 and no options.
	plainHeader, protocolTCP = 0x45, 6
)

// hold queues a packet for delivery, and reports false if the packet is lost.
func (l *lane) hold(bytes []byte) bool {
	if len(bytes) <= tcpLength || bytes[0] != plainHeader || bytes[ipProtocol] != protocolTCP {
		return false
	}
	f := l.flowOf(bytes)
	if f == nil {
		return false
	}
	payloadBytes := len(bytes) - ipBytes - 4*int(bytes[tcpLength]>>4)
	due, arrives := l.shaper.carry(f.path, len(bytes), payloadBytes)
	if !arrives {
		return false
	}
	f.sent.Add(int64(payloadBytes))
	source := [4]byte(bytes[ipSource:])
	copy(bytes[ipSource:ipDestination], bytes[ipDestination:])
	copy(bytes[ipDestination:], source[:])
	f.lastDue = later(f.lastDue, due)
	l.count++
	heap.Push(&l.held, packet{bytes, f.lastDue, l.count})
	return true
}

// flowOf returns nil unless a packet is to or from a node. Nodes listen on ports
// below those that the kernel gives to diallers.
func (l *lane) flowOf(bytes []byte) *flow {
	source, destination := binary.BigEndian.Uint16(bytes[tcpSource:]), binary.BigEndian.Uint16(bytes[tcpDestination:])
	key := flowKey{netip.AddrFrom4([4]byte(bytes[ipDestination:])), min(source, destination), destination < source}
	if f := l.flows[key]; f != nil {
		return f
	}
	host := netip.AddrFrom4([4]byte(bytes[ipSource:]))
	listener, known := l.shaper.target(netip.AddrPortFrom(host, key.port).String())
	if !known {
		return nil
	}
	way := path{cluster.DiallerAt(key.dialler), listener}
	if !key.outward {
		way = path{way.to, way.from}
	}
	l.flows[key] = &flow{path: way, sent: l.shaper.counter(way)}
	return l.flows[key]
}

// carry sends one packet along a path, and returns when it arrives, if it does. A link
// of limited capacity counts only what TCP carries, as [Shaper.Sent] does.
func (s *Shaper) carry(p path, bytes, payloadBytes int) (due time.Time, arrives bool) {
	now, rules := time.Now(), s.rules.Load()
	roundTrip := s.network.RoundTrip(p.from.Site, p.to.Site)
	if rules.blocks(p, bytes) || rules.overflows(p, now) || roundTrip > 0 && rand.Float64() < s.network.Loss {
		return time.Time{}, false
	}
	leaves, delay, _ := rules.send(p, now, payloadBytes)
	return leaves.Add(delay + roundTrip/2), true
}

type packet struct {
	bytes  []byte
	due    time.Time
	number uint64 // orders packets that are due together
}

// packets is a heap, with the next packet to deliver first.
type packets []packet

func (h packets) Len() int      { return len(h) }
func (h packets) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *packets) Push(p any)   { *h = append(*h, p.(packet)) }

func (h packets) Less(i, j int) bool {
	return h[i].due.Before(h[j].due) || h[i].due.Equal(h[j].due) && h[i].number < h[j].number
}

func (h *packets) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
