package transport

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// patience is how long a test waits for what should happen at once.
const patience = 20 * time.Second

var (
	shardA       = protocol.Node{Role: protocol.Shard, Site: 0}
	shardB       = protocol.Node{Role: protocol.Shard, Site: 1}
	coordinatorA = protocol.Node{Role: protocol.Coordinator, Site: 0}
	validatorA   = protocol.Node{Role: protocol.Validator, Site: 0}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A testbed is a cluster whose every node has a port that is already open.
type testbed struct {
	testing.TB
	cluster   *cluster.Cluster
	listeners map[protocol.Node]net.Listener
}

func newTestbed(t testing.TB) *testbed {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2}
	b := &testbed{TB: t, listeners: map[protocol.Node]net.Listener{}}
	nodes := map[protocol.Node]cluster.Endpoint{}
	for i, node := range cluster.FirstNodes(layout) {
		listener := must(memnet.Listen(t))
		t.Cleanup(func() { listener.Close() })
		endpoint := cluster.Endpoint{Host: "127.0.0.1", PeerPort: listener.Addr().(*net.TCPAddr).Port, AdminPort: 1 + i}
		if node.Role == protocol.Validator {
			endpoint.APIPort = 100 + i
		}
		b.listeners[node], nodes[node] = listener, endpoint
	}
	b.cluster = must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes}))
	return b
}

type delivery struct {
	from  protocol.Node
	frame []byte
}

// A peer is a running transport, with what it has received and logged.
type peer struct {
	*Transport
	t        testing.TB
	received chan delivery
	logged   chan string
}

func (p *peer) Write(line []byte) (int, error) {
	select {
	case p.logged <- string(line):
	default:
	}
	return len(line), nil
}

// start runs a node's transport, after letting adjust change it.
func (b *testbed) start(self protocol.Node, adjust ...func(*Transport)) *peer {
	p := &peer{t: b.TB, received: make(chan delivery, 4096), logged: make(chan string, 64)}
	p.Transport = newTransport(Config{
		Cluster: b.cluster, Self: self, Credential: must(b.cluster.NodeCredential(self)),
		Deliver: func(from protocol.Node, frame []byte) { p.received <- delivery{from, frame} },
		Log:     slog.New(slog.NewTextHandler(p, nil)),
	})
	p.dial = memnet.Dialer(b.TB)
	for _, f := range adjust {
		f(p.Transport)
	}
	p.start(b.listeners[self])
	b.Cleanup(p.Close)
	return p
}

func dialsAhead(peers ...protocol.Node) func(*Transport) {
	return func(t *Transport) { t.config.Peers = peers }
}

func (p *peer) expect(from protocol.Node, frame []byte) {
	p.t.Helper()
	select {
	case got := <-p.received:
		if got.from != from || !bytes.Equal(got.frame, frame) {
			p.t.Fatalf("got %d bytes %.12x from %s, want %d bytes %.12x from %s", len(got.frame), got.frame, got.from, len(frame), frame, from)
		}
	case <-time.After(patience):
		p.t.Fatalf("no frame came from %s", from)
	}
}

func (p *peer) expectLog(text string) {
	p.t.Helper()
	for timeout := time.After(patience); ; {
		select {
		case line := <-p.logged:
			if strings.Contains(line, text) {
				return
			}
		case <-timeout:
			p.t.Fatalf("%s never logged %q", p.config.Self, text)
		}
	}
}

// awaitLink waits until a lane's link is open, or is not.
func (p *peer) awaitLink(to protocol.Node, lane protocol.Lane, open bool) {
	p.t.Helper()
	isOpen := func() bool {
		l := p.sender(route{to, lane}).link.Load()
		if l == nil {
			return false
		}
		select {
		case <-l.accepted:
			return true
		default:
			return !open // neither open nor closed yet
		}
	}
	for deadline := time.Now().Add(patience); isOpen() != open; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("the link to %s in lane %d never had open = %t", to, lane, open)
		}
	}
}

// eventually waits until a condition holds.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// connections counts those that the peer has opened and still holds.
func (p *peer) connections() (n int) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, s := range p.senders {
		if l := s.link.Load(); l != nil {
			n += len(l.openStripes())
		}
	}
	return n
}

// numbered returns a frame whose every byte depends on n.
func numbered(kind protocol.Kind, n, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(n))
	frame := make([]byte, size)
	rand.NewChaCha8(seed).Read(frame)
	frame[0] = byte(kind)
	return frame
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, dialsAhead(shardB)), b.start(shardB)
	from.awaitLink(shardB, protocol.Ordered, true)
	sizes := []int{1, 2, 100, maxPieceBytes - pieceHeaderBytes, maxPieceBytes, maxPieceBytes + 1, protocol.MaxFrameBytes, 1}
	for n, size := range sizes {
		from.Send(shardB, numbered(protocol.KindRaftLog, n, size))
	}
	for n, size := range sizes {
		to.expect(shardA, numbered(protocol.KindRaftLog, n, size))
	}
}

func TestStripesAreAddedAndKeepOrder(t *testing.T) {
	b := newTestbed(t)
	var used sync.Map
	fickleWindows := func(t *Transport) {
		t.gauge = func(c net.Conn) reading {
			if rand.N(4) > 0 {
				return reading{awaitingAck: true, roundTrip: 50 * time.Millisecond}
			}
			used.Store(c, true)
			return reading{roomBytes: minWriteBytes + rand.N(20<<10)}
		}
	}
	from, to := b.start(shardA, dialsAhead(shardB), fickleWindows), b.start(shardB)
	from.awaitLink(shardB, protocol.Ordered, true)
	const frames = 400
	for n := range frames {
		from.Send(shardB, numbered(protocol.KindRaftLog, n, 1+n*n/3))
	}
	for n := range frames {
		to.expect(shardA, numbered(protocol.KindRaftLog, n, 1+n*n/3))
	}
	stripes := 0
	for range used.Range {
		stripes++
	}
	if stripes < 4 || stripes > lanes[protocol.Ordered].maxStripes {
		t.Errorf("%d stripes were used, want 4 to %d", stripes, lanes[protocol.Ordered].maxStripes)
	}
}

func TestAPeerThatDoesNotReadGetsNoMoreStripes(t *testing.T) {
	b := newTestbed(t)
	var looks atomic.Int32
	from := b.start(shardA, func(t *Transport) {
		t.gauge = func(net.Conn) reading { looks.Add(1); return reading{roundTrip: time.Second} }
	})
	b.start(shardB)
	from.Send(shardB, numbered(protocol.KindRaftLog, 0, 4<<20))
	eventually(t, "the link waited", func() bool { return looks.Load() > 100 })
	if n := from.connections(); n != 1 {
		t.Errorf("it has %d connections", n)
	}
}

func TestANoticeIsNotCutInTwo(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, func(t *Transport) {
		t.gauge = func(net.Conn) reading { return reading{roomBytes: minWriteBytes} }
	}), b.start(shardB)
	// These leave room in the first write for one byte of the notice.
	frame := numbered(protocol.KindRelay, 0, minWriteBytes-2*pieceHeaderBytes-1)
	q := from.sender(route{shardB, protocol.Loose}).queue
	for _, f := range [][]byte{frame, standingBy, frame} {
		q.push(f, time.Now())
	}
	to.expect(shardA, frame)
	to.expect(shardA, frame)
}
