package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
			err := control(stripe.(*net.TCPConn), func(fd int) error {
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

func TestRoomIsTheSmallestWindow(t *testing.T) {
	for what, test := range map[string]struct {
		info unix.TCPInfo
		want int // before TLS takes its share
	}{
		"idle":                  {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 1 << 20}, 10_000},
		"recovering":            {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Unacked: 12, Sacked: 4, Lost: 1, Retrans: 1}, 2000},
		"waiting to be paced":   {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Notsent_bytes: 7000}, 3000},
		"held by the receiver":  {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 5000, Bytes_sent: 9000, Bytes_retrans: 1000, Bytes_acked: 7000}, 4000},
		"near its send buffer":  {unix.TCPInfo{Snd_cwnd: 100, Snd_mss: 60_000, Snd_wnd: 8 << 20, Bytes_sent: maxUnacknowledgedBytes - 500}, 500},
		"with its SYN answered": {unix.TCPInfo{Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 5000, Bytes_acked: 1}, 5001},
	} {
		if got := room(&test.info); got >= test.want || got < test.want-50 {
			t.Errorf("%s: room for %d bytes, want just under %d", what, got, test.want)
		}
	}
}
