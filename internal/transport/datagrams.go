package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/rawio"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/transport/datagram"
)

// TCP mends a lost packet a round trip late, and holds up all that follows meanwhile. So on a long path a link gives its pieces to
// package datagram while that has room, and to its stripes otherwise. The receiver puts pieces in order whichever way they came.
// Datagrams go between the same addresses as the link's first stripe, under a secret from its TLS session.

const (
	// maxSparePieceBytes is the largest piece in a block. One that is returned then fits in the window of a stripe that has never been used.
	maxSparePieceBytes = 12 << 10
	// A path whose packets hold over hugePacketBytes keeps to TCP. Few frames lose a packet there, and datagrams would take several times as many,
	// which a host with many callers cannot spare.
	hugePacketBytes = 2 * datagram.MaxPacketBytes
)

func secretOf(c *conn) (secret datagram.Secret, err error) {
	state := c.ConnectionState()
	exported, err := state.ExportKeyingMaterial("EXPERIMENTAL kestrel datagrams", nil, datagram.SecretBytes)
	copy(secret[:], exported)
	return secret, err
}

// An outlet is a link's way out by datagrams. A link that has none has a nil one, which never has room.
type outlet struct {
	link   *link
	socket *net.UDPConn
	trains *rawio.Trains

	counted packets // by the transport's watcher; see leak.go

	mu     sync.Mutex
	sender *datagram.Sender
	look   *time.Timer
}

// openOutlet returns nil unless the link's lane and path call for datagrams.
func (l *link) openOutlet(first *conn) *outlet {
	t := l.transport
	local, isTCP := first.LocalAddr().(*net.TCPAddr)
	secret, err := secretOf(first)
	packetBytes := t.gauge(first.socket.Conn).packetBytes
	if !lanes[l.lane].datagrams || !isTCP || err != nil || packetBytes < minWriteBytes || packetBytes > hugePacketBytes {
		return nil
	}
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone}, net.UDPAddrFromAddrPort(first.RemoteAddr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		return nil
	}
	tuneOutlet(socket)
	o := &outlet{link: l, socket: socket, trains: rawio.TrainsOf(socket)}
	o.sender = datagram.NewSender(secret, o)
	o.look = time.AfterFunc(time.Hour, func() { o.change(o.sender.Look) })
	context.AfterFunc(l.ctx, func() { socket.Close() })
	t.running.Go(o.hear)
	return o
}

// WriteTrain implements [datagram.Socket].
func (o *outlet) WriteTrain(train []byte, packetBytes int) { o.trains.Write(train, packetBytes) }

// Path implements [datagram.Socket].
func (o *outlet) Path() (least time.Duration, packetBytes int) {
	var r reading
	if stripes := o.link.openStripes(); len(stripes) > 0 {
		r = o.link.transport.gauge(stripes[0].socket.Conn)
	}
	return r.leastTrip, max(r.packetBytes, minWriteBytes/2)
}

// hear reads reports until the link ends. It first has the path polled, so that a standing link is ready before it is needed.
func (o *outlet) hear() {
	select {
	case <-o.link.accepted:
		o.room()
	case <-o.link.ctx.Done():
	}
	for message := make([]byte, datagram.ReportBytes+1); o.link.ctx.Err() == nil; {
		if n, err := o.trains.Read(message); err == nil { // an error tells of an earlier packet's fate, as a report would
			o.change(func(now time.Time) { o.sender.Hear(now, message[:n]) })
		}
	}
	o.change(func(time.Time) {})
}

// change makes a call to the sender, and then does what that needs.
func (o *outlet) change(call func(now time.Time)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	call(now)
	if at, due := o.sender.Due(); due && o.link.ctx.Err() == nil {
		o.look.Reset(at.Sub(now))
	} else {
		o.look.Stop()
	}
	if o.sender.HasReturned() {
		nudge(o.link.queue.ready)
	}
}

// room returns the size of the largest block that may be sent now.
func (o *outlet) room() (bytes int) {
	if o == nil || o.link.transport.config.Cluster.Map().Topology.Level < release.Columns {
		return 0
	}
	select {
	case <-o.link.accepted:
		o.change(func(now time.Time) { bytes = o.sender.Room(now) })
	default:
	}
	return bytes
}

func (o *outlet) send(block []byte) {
	o.change(func(now time.Time) { o.sender.Send(now, block) })
	o.link.openStripes()[0].used.Store(true) // a link ends with its last stripe
}

// returned takes out the blocks that must go by the stripes after all.
func (o *outlet) returned() (blocks [][]byte) {
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sender.Returned()
}

// reading gives the counts by which leak.go and overflow.go judge a path.
func (o *outlet) reading() reading {
	o.mu.Lock()
	defer o.mu.Unlock()
	sent, lost, queued := o.sender.Packets()
	return reading{flowing: !queued, packetBytes: datagram.MaxPacketBytes, packets: packets{int32(sent), int32(lost)}}
}

// sendReturned writes those blocks to the stripes, a piece at a time.
func (l *link) sendReturned() error {
	for _, block := range l.outlet.returned() {
		pieces, err := piecesOf(block)
		if err != nil {
			return err
		}
		for _, p := range pieces {
			stripe, _, err := l.choose(pieceHeaderBytes+len(p.body), nil)
			if err != nil {
				return err
			}
			if err := stripe.write(p.append(nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

func piecesOf(block []byte) (pieces []piece, _ error) {
	for reader := (&pieceReader{Reader: bytes.NewReader(block)}); ; {
		p, err := reader.next()
		if errors.Is(err, io.EOF) {
			return pieces, nil
		} else if err != nil {
			return nil, err
		}
		pieces = append(pieces, p)
	}
}

// isOwn reports whether a frame is the transport's own. Those take the stripes, which they are meant to test or keep open.
func isOwn(f queued) bool { return protocol.KindOf(f.frame) == 0 }
