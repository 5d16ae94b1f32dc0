package transfer_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/transfer"
)

const oneWay = 25 * time.Millisecond

// A rig is fetchers in a simulated world, with no replica around them.
type rig struct {
	*world.World
	t *testing.T
}

// A node is a process that is nothing but a fetcher.
type node struct {
	*transfer.Fetcher
	host     *world.Host
	sources  []protocol.Host
	urgent   bool
	suspects []storage.Blob
}

func (n *node) Receive(from protocol.Node, frame []byte) error {
	return n.Fetcher.Receive(n.host.Node.HostOf(from), frame)
}

func (n *node) Step() time.Duration {
	return n.Fetcher.Step(func() ([]protocol.Host, bool) { return n.sources, n.urgent })
}

func newRig(t *testing.T) *rig {
	r := &rig{world.New(1), t}
	t.Cleanup(r.Close)
	r.Latency = func(_, _ protocol.Node) time.Duration { return oneWay }
	return r
}

// add starts a node that holds a blob for each of the contents.
func (r *rig) add(group uint16, site protocol.Site, pieceBytes int, contents ...[]byte) *node {
	n, self := new(node), protocol.Node{Role: protocol.Shard, Group: group, Site: site}
	n.host = r.Add(self, func(e env.Env, dir storage.FS) (env.Process, error) {
		n.Fetcher = transfer.New(e, dir, transfer.Config{
			Self: self, Log: slog.New(slog.DiscardHandler), PieceBytes: pieceBytes, MaxBytesPerSecond: 256 << 20,
			LeastBytesPerSecond: func() int { return 0 },

			Changed: func() {}, Silent: func(protocol.Host) {}, Received: func(protocol.Host, int) {}, Suspect: func(b storage.Blob) { n.suspects = append(n.suspects, b) },
		})
		return n, nil
	})
	for _, content := range contents {
		if _, err := storage.WriteBlob(n.host.Disk.FS(), "file", content); err != nil {
			r.t.Fatal(err)
		}
	}
	if err := errors.Join(n.host.Disk.FS().Sync(), n.host.Start()); err != nil {
		r.t.Fatal(err)
	}
	return n
}

func blobOf(content []byte) storage.Blob {
	return storage.Blob{Label: "file", Size: int64(len(content)), Sum: xxhash.Sum64(content)}
}

func (n *node) fetch(sources []protocol.Host, contents ...[]byte) {
	n.sources = sources
	for _, content := range contents {
		n.host.Do(func() { n.Fetch([]storage.Blob{blobOf(content)}) })
	}
}

func (n *node) done() bool {
	for range n.Missing {
		return false
	}
	return true
}

// awaitFiles requires that the files arrive, and outlive a power cut.
func (r *rig) awaitFiles(limit time.Duration, n *node, contents ...[]byte) {
	r.t.Helper()
	if !r.RunUntil(limit, n.done) {
		r.t.Fatalf("after %v, %d bytes are missing", limit, n.MissingBytes())
	}
	n.host.Crash()
	for _, content := range contents {
		if err := storage.VerifyBlob(n.host.Disk.FS(), blobOf(content)); err != nil {
			r.t.Fatal(err)
		}
	}
}

var (
	large, small, empty = bytes.Repeat([]byte("0123456789"), 1000), []byte("small"), []byte{}
	everyone            = []protocol.Host{1, 2, 3, 4}
)

func TestFilesArriveThroughLossAndReordering(t *testing.T) {
	r := newRig(t)
	r.Conditions = world.Conditions{Loss: 0.2, Duplication: 0.1, Jitter: 100 * time.Millisecond}
	r.add(0, 1, 100, large, small, empty)
	n := r.add(0, 0, 100)
	n.fetch(everyone[:1], large, small, empty)
	r.awaitFiles(30*time.Second, n, large, small, empty)
}

func TestEachKindOfFailureTurnsToTheNextPeer(t *testing.T) {
	r := newRig(t)
	lacks, corrupt := r.add(0, 1, 1000), r.add(0, 2, 1000, large)
	corrupt.host.Disk.Corrupt(blobOf(large).Name(), 5000)
	r.add(0, 3, 1000, large).host.Pause()
	r.add(0, 4, 1000, large)
	n := r.add(0, 0, 1000)
	n.fetch(everyone, large)
	r.awaitFiles(2*time.Second, n, large)
	if len(lacks.suspects) == 0 || len(corrupt.suspects) == 0 {
		t.Error("a peer was not told that its copy is missing or bad")
	}
}

func TestAFileThatNobodyHasHoldsUpNoOtherAndIsNeverGivenUp(t *testing.T) {
	r := newRig(t)
	r.add(0, 1, 100, small)
	n := r.add(0, 0, 100)
	n.fetch(everyone[:2], large, small)
	r.Run(10 * time.Minute)
	if missing := maps.Collect(n.Missing); len(missing) != 1 || missing[blobOf(large)] == 0 {
		t.Fatalf("missing: %v", missing)
	}
	r.add(0, 2, 100, large)
	r.awaitFiles(20*time.Second, n, large, small)
}

func TestAFileWhoseReadErrorPassesNeedsNoPeer(t *testing.T) {
	r := newRig(t)
	r.add(0, 1, 100)
	n := r.add(0, 0, 100, large)
	n.sources, n.host.Disk.FailReads = everyone[:1], 10
	n.host.Do(func() { n.Check(blobOf(large)) })
	if r.Run(100 * time.Millisecond); n.done() {
		t.Fatal("the file was not found damaged")
	}
	r.awaitFiles(10*time.Second, n, large)
}

func TestFilesArriveThoughARoundTripTakesSeconds(t *testing.T) {
	r := newRig(t)
	r.Latency = func(_, _ protocol.Node) time.Duration { return 2 * time.Second }
	r.add(0, 1, 1000, large)
	n := r.add(0, 0, 1000)
	n.fetch(everyone[:1], large)
	r.awaitFiles(time.Minute, n, large)
}

// A stream is live traffic: a frame every millisecond, which notes how long it waited in queues.
type stream struct {
	world  *world.World
	delays []time.Duration
}

func (s *stream) Receive(_ protocol.Node, frame []byte) error {
	s.delays = append(s.delays, s.world.Now()-time.Duration(binary.BigEndian.Uint64(frame[1:]))-oneWay)
	return nil
}

func (*stream) Step() time.Duration { return time.Hour }

// A race is groups that fetch over one site's link, half of which live traffic may take.
type race struct {
	groups                        int
	linkBytesPerSecond, liveShare int           // the share is in percent
	apart                         time.Duration // the groups begin
	urgent                        bool
}

// run returns the share of the spare capacity that was used, and the delays that live traffic met.
func (c race) run(t *testing.T) (used float64, median, p99 time.Duration) {
	const warmUp, span = 4 * time.Second, 6 * time.Second
	r := newRig(t)
	link := r.Limit(func(_, to protocol.Node) bool { return to.Site == 0 }, c.linkBytesPerSecond)
	live, from, to := &stream{world: r.World}, protocol.Node{Role: protocol.Coordinator, Site: 2}, protocol.Node{Role: protocol.Coordinator}
	var sender env.Env
	liveBytesPerSecond := c.linkBytesPerSecond * c.liveShare / 100
	r.Add(to, func(env.Env, storage.FS) (env.Process, error) { return live, nil }).Start()
	r.Add(from, func(e env.Env, _ storage.FS) (env.Process, error) { sender = e; return new(stream), nil }).Start()
	var send func()
	send = func() {
		frame := make([]byte, max(9, liveBytesPerSecond/1000))
		frame[0] = byte(protocol.KindRaftLog)
		binary.BigEndian.PutUint64(frame[1:], uint64(r.Now()))
		sender.Send(to, frame)
		r.After(time.Millisecond, send)
	}
	send()

	// Each group fetches one file over and over, which spares the test's memory.
	contents := [][]byte{make([]byte, 4<<20), make([]byte, 4<<20+1), make([]byte, 4<<20+2), make([]byte, 4<<20+3)}
	for group := range uint16(c.groups) {
		r.add(group, 1, 512<<10, contents...)
		n := r.add(group, 0, 512<<10)
		n.urgent, n.sources = c.urgent, everyone[:1]
		blobs := []storage.Blob{blobOf(contents[0]), blobOf(contents[1]), blobOf(contents[2]), blobOf(contents[3])}
		var again func()
		again = func() {
			n.host.Do(func() { n.Fetch(blobs) })
			r.After(10*time.Millisecond, again)
		}
		again()
		r.Run(c.apart)
	}
	r.Run(warmUp)
	before := link.Carried
	r.Run(span)
	slices.Sort(live.delays)
	used = (float64(link.Carried-before)/span.Seconds() - float64(liveBytesPerSecond)) / float64(c.linkBytesPerSecond-liveBytesPerSecond)
	median, p99 = live.delays[len(live.delays)/2], live.delays[len(live.delays)*99/100]
	t.Logf("%+v: %.0f%% of what is spare; live traffic waits %v, and %v at the 99th percentile", c, 100*used, median, p99)
	return used, median, p99
}

func TestAReplicaThatAMajorityNeedsFillsTheLink(t *testing.T) {
	if used, _, _ := (race{groups: 2, linkBytesPerSecond: 40e6, liveShare: 10, urgent: true}).run(t); used < 0.98 {
		t.Error("it left some of the link idle")
	}
}

func TestNonsenseIsRefused(t *testing.T) {
	for name, m := range map[string]*transfer.Message{
		"a path for a label":     {Blob: storage.Blob{Label: "../manifest"}},
		"a piece beyond the end": {Blob: storage.Blob{Label: "x", Size: 4}, Offset: 3, Size: 2},
		"a piece too large":      {Blob: storage.Blob{Label: "x", Size: 1 << 40}, Size: 1 << 30},
	} {
		if _, err := transfer.Decode(transfer.Encode(m)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// FuzzReceive gives any frame to a fetcher that is at work, which must still get its file.
func FuzzReceive(f *testing.F) {
	for kind := range transfer.Pong + 1 {
		f.Add(transfer.Encode(&transfer.Message{Type: kind, Blob: blobOf(small), Size: 2, Data: []byte("wrong"), SentAt: 1}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		r := newRig(t)
		source, n := r.add(0, 1, 100, small), r.add(0, 0, 100)
		n.fetch(everyone[:1], small)
		r.Deliver(source.host.Node, n.host.Node, frame)
		r.awaitFiles(5*time.Second, n, small)
	})
}

// No probe shows the queue, as on a link that drops what it cannot carry.
func TestLittleMoreIsAskedForThanAThinLinkDelivers(t *testing.T) {
	const bytesPerSecond = 100 << 10
	r, content := newRig(t), make([]byte, 2<<20)
	r.add(0, 1, 512<<10, content)
	n := r.add(0, 0, 512<<10)
	r.Limit(world.To(n.host.Node), bytesPerSecond)
	var asked, mostOwed int64
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		m, _ := transfer.Decode(frame)
		if m.Type == transfer.Want {
			asked += m.Size
			mostOwed = max(mostOwed, asked-int64(len(content))+n.MissingBytes())
		}
		return m.Type != transfer.Ping
	}
	n.fetch(everyone[:1], content)
	if r.awaitFiles(time.Minute, n, content); mostOwed > 2*bytesPerSecond {
		t.Errorf("%d bytes were on their way at once", mostOwed)
	}
}
