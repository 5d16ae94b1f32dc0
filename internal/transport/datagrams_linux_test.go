package transport

import (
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
