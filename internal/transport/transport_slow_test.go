//go:build long || tooling

package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestConnectionsFollowThePathAndTheTraffic(t *testing.T) {
	b := newTestbed(t)
	var long atomic.Bool
	path := func(t *Transport) {
		farPath(false, func() error { return nil })(t)
		t.idleAfter = 300 * time.Millisecond
		t.gauge = func(c net.Conn) reading {
			if !long.Load() {
				return reading{roomBytes: maxPieceBytes}
			}
			// Each connection can send 16 kB in a round trip of 50 ms.
			if time.Since(*c.(*stallable).wroteAt.Load()) < 50*time.Millisecond {
				return reading{awaitingAck: true, roundTrip: 50 * time.Millisecond}
			}
			return reading{roomBytes: 16 << 10}
		}
	}
	from, to := b.start(shardA, path), b.start(shardB)
	burst := func() (most int) {
		for n := range 20 {
			from.Send(shardB, numbered(protocol.KindRaftLog, n, 50_000))
		}
		for n := range 20 {
			to.expect(shardA, numbered(protocol.KindRaftLog, n, 50_000))
			most = max(most, from.connections())
		}
		return most
	}
	if n := burst(); n > 1 {
		t.Errorf("a short path got %d connections", n)
	}
	long.Store(true)
	if n := burst(); n < 4 {
		t.Errorf("a path that became long got %d connections", n)
	}
	long.Store(false)
	id, n := from.sender(route{shardB, protocol.Ordered}).link.Load().id, 0
	eventually(t, "a path that became short again had one connection", func() bool {
		n++
		from.Send(shardB, numbered(protocol.KindRaftLog, n, 100))
		to.expect(shardA, numbered(protocol.KindRaftLog, n, 100))
		return from.connections() == 1
	})
	burst()
	if from.sender(route{shardB, protocol.Ordered}).link.Load().id != id {
		t.Error("closing stripes ended the link")
	}
	eventually(t, "an idle link closed", func() bool { return from.connections() == 0 })
	burst()
}
