//go:build privileged && (long || race)

// Recent kernels refuse a filter on a TCP socket to a process without CAP_NET_ADMIN.

package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/protocol"
)

// deafen makes the kernel drop every packet of a node's inbound connections
// unanswered, as if its machine had vanished and another had taken its place.
func (p *peer) deafen() {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, r := range p.receivers {
		r.mu.Lock()
		for _, stripe := range r.stripes {
			err := control(stripe.(*listen.Conn).Conn.(*net.TCPConn), func(fd int) error {
				return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			})
			if err != nil {
				p.t.Error(err)
			}
		}
		r.mu.Unlock()
	}
}

func TestSilenceIsNoticedOnBusyAndIdleLinks(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, dialsAhead(shardB)), b.start(shardB)
	links := func() (ids [2]uint64) {
		to.mu.RLock()
		defer to.mu.RUnlock()
		return [2]uint64{to.receivers[route{shardA, protocol.Urgent}].link, to.receivers[route{shardA, protocol.Ordered}].link}
	}
	from.awaitLink(shardB, protocol.Urgent, true)
	from.awaitLink(shardB, protocol.Ordered, true)
	before := links()
	to.deafen()
	from.Send(shardB, numbered(protocol.KindRaftLog, 1, 100))
	for deadline := time.Now().Add(3 * silenceLimit); links()[0] == before[0] || links()[1] == before[1]; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the idle and the busy link were %x and are %x: want both replaced", before, links())
		}
	}
	from.awaitLink(shardB, protocol.Ordered, true)
	from.Send(shardB, numbered(protocol.KindRaftLog, 2, 100))
	to.expect(shardA, numbered(protocol.KindRaftLog, 2, 100))
}
