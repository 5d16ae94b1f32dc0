package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/transport/datagram"
)

// onALongPath has a transport take loopback for a path between sites.
func onALongPath(t *Transport) {
	t.gauge = func(c net.Conn) reading {
		r := kernelGauge(c)
		r.roundTrip, r.leastTrip, r.packetBytes = longPath, longPath, datagram.MaxPacketBytes
		return r
	}
}

// startWithPort starts a node that reads a UDP port, whatever buffer the system grants, and returns that port.
func (b *testbed) startWithPort(self protocol.Node) (*peer, *net.UDPConn) {
	port, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(b.listeners[self].Addr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		b.Skip("another program has the port:", err)
	}
	tunePort(port)
	p := b.start(self)
	p.running.Go(func() { p.readDatagrams(port) })
	b.Cleanup(func() { port.Close() })
	return p, port
}

func (p *peer) outletTo(to protocol.Node) *outlet {
	p.awaitLink(to, protocol.Ordered, true)
	return p.sender(route{to, protocol.Ordered}).link.Load().outlet
}

func TestFramesKeepTheirOrderAsDatagramsBeginAndAreBlocked(t *testing.T) {
	b := newTestbed(t)
	to, port := b.startWithPort(shardB)
	from := b.start(shardA, dialsAhead(shardB), onALongPath)
	o, n := from.outletTo(shardB), 0
	exchange := func() {
		sizes := []int{1, 1400, 30_000, 300_000, 2}
		for i, size := range sizes {
			from.Send(shardB, numbered(protocol.KindRaftLog, n+i, size))
		}
		for _, size := range sizes {
			to.expect(shardA, numbered(protocol.KindRaftLog, n, size))
			n++
		}
	}
	eventually(t, "datagrams carried many packets", func() bool { exchange(); return o.reading().packets.sent > 1000 })
	eventually(t, "the path was clear", func() bool { return o.room() > maxSparePieceBytes })
	port.Close()
	exchange()
	exchange()
	if room := o.room(); room > 0 {
		t.Errorf("a path that is blocked has room for %d bytes", room)
	}
}

func TestNoDatagramIsSentBelowTheirLevel(t *testing.T) {
	b := newTestbed(t)
	b.cluster.Map().Topology.Level = release.Columns - 1
	to, _ := b.startWithPort(shardB)
	from := b.start(shardA, dialsAhead(shardB), onALongPath)
	o := from.outletTo(shardB)
	for n := range 20 {
		from.Send(shardB, numbered(protocol.KindRaftLog, n, 5000))
		to.expect(shardA, numbered(protocol.KindRaftLog, n, 5000))
		time.Sleep(time.Millisecond)
	}
	if sent := o.reading().packets.sent; sent > 0 {
		t.Errorf("%d packets were reported", sent)
	}
}

func TestDatagramsAreRefusedOnceTheirLinkHasEnded(t *testing.T) {
	b := newTestbed(t)
	to, _ := b.startWithPort(shardB)
	from := b.start(shardA, dialsAhead(shardB), onALongPath)
	inlets := func() (n int) {
		for range to.inlets.Range {
			n++
		}
		return n
	}
	if from.outletTo(shardB); inlets() == 0 {
		t.Fatal("the link has no inlet")
	}
	from.Close()
	eventually(t, "the inlets closed", func() bool { return inlets() == 0 })
}

// A shortCut hands a sender's packets straight to a node, which sends its reports to a port.
type shortCut struct {
	to   *peer
	port *net.UDPConn
}

func (s shortCut) Path() (time.Duration, int) { return patience, datagram.MaxPacketBytes }

func (s shortCut) WriteTrain(train []byte, _ int) {
	s.to.takeTrain(train, s.port, s.port.LocalAddr().(*net.UDPAddr).AddrPort())
}

func TestARevokedNodesDatagramsAreNotDelivered(t *testing.T) {
	b := newTestbed(t)
	way := shortCut{b.start(shardA), must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	defer way.port.Close()
	greeting, frame := b.hello(), []byte{byte(protocol.KindRaftLog)}
	greeting.lane = protocol.Ordered
	stolen := b.intrude(b.configOf(shardB, shardA), shardA, greeting.encode(), whole(frame...))
	way.to.expect(shardB, frame)
	thief := datagram.NewSender(must(secretOf(&conn{Conn: stolen.(*tls.Conn)})), way)
	thief.Room(time.Now())
	send := func(sequence uint64) {
		thief.Send(time.Now(), piece{sequence: sequence, body: frame, sum: sumOf(frame)}.append(nil))
	}
	send(1)
	way.to.expect(shardB, frame)

	next := b.cluster.Map().Next()
	next.Revoked = []string{shardB.Serial(0)}
	b.cluster.Adopt(next)
	way.to.FollowMap()
	send(2)
	way.to.expectRefusal(stolen, "the revoked node")
	if way.to.Close(); len(way.to.received) > 0 {
		t.Error("a datagram was delivered after the revocation")
	}
}

func TestALinkEndsIfItsGreetingCannotBeAnswered(t *testing.T) {
	b := newTestbed(t)
	to, greeting := b.start(shardA), b.hello()
	greeting.lane = protocol.Ordered
	to.mu.Lock() // which keeps it from answering
	raw := b.intrude(b.configOf(shardB, shardA), shardA, greeting.encode()).(*tls.Conn).NetConn().(*net.TCPConn)
	time.Sleep(100 * time.Millisecond) // until it has read the greeting
	raw.SetLinger(0)
	raw.Close()
	to.mu.Unlock()
	time.Sleep(100 * time.Millisecond)
	eventually(t, "the inlet closed", func() bool {
		for range to.inlets.Range {
			return false
		}
		return true
	})
}
