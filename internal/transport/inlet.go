package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"kestrel.example/kestrel/internal/transport/datagram"
)

// maxWaitingBlocks bounds those of one link that wait for [Config.Deliver]. More are refused, so their sender turns to its stripes.
const maxWaitingBlocks = 128

// An inlet is a link's way in by datagrams. Only the goroutine that reads the port uses it.
type inlet struct {
	transport *Transport
	receiver  *receiver
	secret    datagram.Secret
	expires   time.Time // of the sender's certificate

	// These are made when they are first needed, since most links carry no datagrams.
	blocks  *datagram.Receiver
	waiting chan []piece
}

// openInlet lets datagrams in for a link, given its first stripe, until the link ends.
func (t *Transport) openInlet(r *receiver, first *conn) {
	if secret, err := secretOf(first); err == nil {
		t.inlets.Store(secret.ID(), &inlet{transport: t, receiver: r, secret: secret, expires: first.socket.expires})
		context.AfterFunc(r.ctx, func() { t.inlets.Delete(secret.ID()) })
	}
}

// listenForDatagrams opens the UDP port that has a listener's address. Without it, peers' polls go unanswered, and they keep to TCP.
func (t *Transport) listenForDatagrams(listener net.Listener) {
	port, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		t.config.Log.Warn("cannot open the peer port for UDP, so each lost packet will cost a round trip", "err", err)
		return
	}
	if !tunePort(port) {
		port.Close()
		return
	}
	t.running.Go(func() {
		<-t.ctx.Done()
		port.Close()
	})
	t.running.Go(func() { t.readDatagrams(port) })
}

// readDatagrams serves all links, and so waits for none.
func (t *Transport) readDatagrams(port *net.UDPConn) {
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := port.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			t.takeTrain(buffer[:n], port, from)
		}
	}
}

// takeTrain takes what one read has brought, which is all from one socket, and so of one link.
func (t *Transport) takeTrain(train []byte, port *net.UDPConn, from netip.AddrPort) {
	p, train, ok := datagram.Cut(train)
	found, known := t.inlets.Load(p.ID)
	if !ok || !known {
		return
	}
	in, now := found.(*inlet), time.Now()
	if !in.expires.IsZero() && now.After(in.expires) {
		in.receiver.close()
		return
	}
	if in.blocks == nil {
		in.blocks = datagram.NewReceiver(in.secret, in.take)
	}
	for ; ok; p, train, ok = datagram.Cut(train) {
		if report := in.blocks.Receive(now, p); report != nil {
			_, _ = port.WriteToUDPAddrPort(report, from) // a report may be lost
		}
	}
}

func (in *inlet) take(block []byte) bool {
	pieces, err := piecesOf(block)
	if err != nil {
		in.end(refusal{err})
		return false
	}
	if in.waiting == nil {
		in.waiting = make(chan []piece, maxWaitingBlocks)
		in.transport.running.Go(in.deliver)
	}
	select {
	case in.waiting <- pieces:
		return true
	default:
		return false
	}
}

// deliver passes pieces on until the link ends.
func (in *inlet) deliver() {
	for {
		select {
		case pieces := <-in.waiting:
			for _, p := range pieces {
				if err := in.receiver.put(p); err != nil {
					in.end(err)
					return
				}
			}
		case <-in.receiver.ctx.Done():
			return
		case <-in.transport.ctx.Done():
			return
		}
	}
}

func (in *inlet) end(err error) {
	if in.receiver.close(); isRefusal(err) {
		in.transport.complain("refused a datagram", "peer", in.receiver.from, "err", err)
	}
}
