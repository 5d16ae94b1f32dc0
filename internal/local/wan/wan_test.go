package wan

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	patience = 20 * time.Second
	// aWhile is long enough for bytes to cross loopback, if they are going to.
	aWhile = 200 * time.Millisecond
)

var (
	shardA = protocol.Node{Role: protocol.Shard, Site: 0}
	shardE = protocol.Node{Role: protocol.Shard, Site: 4}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A testbed is a shaper with one node behind it, at site e.
type testbed struct {
	*Shaper
	t       testing.TB
	cluster *cluster.Cluster
	node    net.Listener
}

func newTestbed(t testing.TB, network Network) *testbed {
	node, shaper := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	c := &cluster.Cluster{Shaper: shaper.Addr().String(), Nodes: map[protocol.Node]cluster.Endpoint{
		shardE: {Host: "127.0.0.1", PeerPort: node.Addr().(*net.TCPAddr).Port},
	}}
	b := &testbed{Serve(shaper, c, network), t, c, node}
	t.Cleanup(func() { b.Close(); node.Close() })
	return b
}

// connect returns both ends of a connection to the node.
func (b *testbed) connect(from fmt.Stringer) (near, far net.Conn) {
	near = must(b.cluster.Dialer(from)(b.t.Context(), "tcp", b.node.Addr().String()))
	far = must(b.node.Accept())
	b.t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// hears says what comes from a connection within a time: "bytes", "the end" or "nothing".
func hears(conn net.Conn, within time.Duration) string {
	conn.SetReadDeadline(time.Now().Add(within))
	switch _, err := conn.Read(make([]byte, 100)); {
	case err == nil:
		return "bytes"
	case errors.Is(err, os.ErrDeadlineExceeded):
		return "nothing"
	}
	return "the end"
}

func expect(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	within := patience
	if want == "nothing" {
		within = aWhile
	}
	if got := hears(conn, within); got != want {
		t.Fatalf("heard %s, want %s", got, want)
	}
}

func TestBytesArriveWholeThroughDelayAndLoss(t *testing.T) {
	for _, network := range []Network{None, Lossy} {
		near, far := newTestbed(t, network).connect(shardA)
		sent := make([]byte, 3*windowBytes)
		rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			defer near.Close()
			for rest := sent; len(rest) > 0; {
				rest = rest[must(near.Write(rest[:min(len(rest), 1+rand.N(100_000))])):]
			}
		}()
		if got := must(io.ReadAll(far)); !bytes.Equal(got, sent) {
			t.Errorf("sent %d bytes and got %d others", len(sent), len(got))
		}
	}
}

func TestTheRoundTripIsTheNetworks(t *testing.T) {
	near, far := newTestbed(t, Reference).connect(protocol.Site(0))
	go io.Copy(far, far)
	quickest := patience
	for range 10 {
		start := time.Now()
		near.Write([]byte("x"))
		expect(t, near, "bytes")
		quickest = min(quickest, time.Since(start))
	}
	if quickest < 80*time.Millisecond || quickest >= 120*time.Millisecond {
		t.Errorf("the quickest round trip from a to e took %s, want 80 ms", quickest)
	}
}

func TestLossStallsAsOftenAsPacketsAreLost(t *testing.T) {
	stalls := 0
	for range 100_000 {
		if Lossy.delay(0, 4, 2*packetBytes) > Lossy.RoundTrip(0, 4) {
			stalls++
		}
	}
	if stalls < 1700 || stalls > 2300 {
		t.Errorf("%d of 100,000 pairs of packets stalled, want about 2,000", stalls)
	}
}

func TestACutHoldsOneWayUntilItHeals(t *testing.T) {
	b := newTestbed(t, None)
	near, far := b.connect(shardA)
	heal, healAgain := b.Cut(Nodes(shardA), Sites(4)), b.Cut(Sites(0), Nodes(shardA).Others())
	near.Write([]byte("out"))
	far.Write([]byte("back"))
	expect(t, near, "bytes")
	expect(t, far, "nothing")
	heal()
	expect(t, far, "nothing")
	healAgain()
	expect(t, far, "bytes")
}

func TestADeathIsNotHeardAcrossACut(t *testing.T) {
	b := newTestbed(t, None)
	near, far := b.connect(protocol.Site(4))
	heal := b.Isolate(Sites(4))
	far.Close()
	expect(t, near, "nothing")
	heal()
	expect(t, near, "the end")
}

func TestALargePacketStallsItsConnectionAndNoOther(t *testing.T) {
	b := newTestbed(t, None)
	near, far := b.connect(shardA)
	otherNear, otherFar := b.connect(shardA)
	heal := b.LoseLargePackets(Sites(0), Sites(4), 1400)
	near.Write([]byte("small"))
	expect(t, far, "bytes")
	near.Write(make([]byte, 1401))
	expect(t, far, "nothing")
	near.Write([]byte("small"))
	otherNear.Write([]byte("small"))
	expect(t, otherFar, "bytes")
	expect(t, far, "nothing")
	heal()
	expect(t, far, "bytes")
}

func TestADelayGoesOneWay(t *testing.T) {
	b := newTestbed(t, None)
	near, far := b.connect(shardA)
	b.Delay(Sites(0), Sites(4), time.Second)
	start := time.Now()
	near.Write([]byte("out"))
	far.Write([]byte("back"))
	expect(t, near, "bytes")
	back := time.Since(start)
	expect(t, far, "bytes")
	if out := time.Since(start); out < time.Second || back >= time.Second {
		t.Errorf("took %s out and %s back, want a second's delay only on the way out", out, back)
	}
}

func TestBreakSparesOtherParties(t *testing.T) {
	b := newTestbed(t, None)
	provider, _ := b.connect(protocol.Site(0))
	shard, _ := b.connect(shardA)
	b.Break(Sites(4), Callers)
	expect(t, provider, "the end")
	expect(t, shard, "nothing")
}

func TestOnlyTheClustersNodesAreReached(t *testing.T) {
	b := newTestbed(t, None)
	other := must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	conn := must(b.cluster.Dialer(shardA)(t.Context(), "tcp", other.Addr().String()))
	defer conn.Close()
	expect(t, conn, "the end")
}

func FuzzOpening(f *testing.F) {
	f.Add("shard-0-a 127.0.0.1:7400\nrest")
	f.Add("c [::1]:1\n")
	f.Fuzz(func(t *testing.T, text string) {
		r := strings.NewReader(text)
		from, _, err := readOpening(r)
		if _, rest, _ := strings.Cut(text, "\n"); err == nil && (r.Len() != len(rest) || from.Site >= protocol.Sites) {
			t.Fatalf("%q was read as from %s, leaving %d bytes", text, from, r.Len())
		}
	})
}

// BenchmarkRelay sends frames of a leader's usual size through a cap that is never reached.
func BenchmarkRelay(b *testing.B) {
	bed := newTestbed(b, Network{RoundTripMS: referenceMS})
	bed.Cap(Callers, Sites(4), 1e10)
	near, far := bed.connect(protocol.Site(3))
	frame := make([]byte, 50_000)
	b.SetBytes(int64(len(frame)))
	go io.Copy(io.Discard, far)
	for b.Loop() {
		near.Write(frame)
	}
}
