//go:build privileged && (long || race)

package wan

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestMain(m *testing.M) {
	if err := EnterPrivateNetwork(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func newDelayLine(t *testing.T) *testbed {
	const port = 17401
	node := must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)))
	c := &cluster.Cluster{Shaper: cluster.DelayLine, Nodes: map[protocol.Node]cluster.Endpoint{shardE: {Host: "127.0.0.1", PeerPort: port}}}
	b := &testbed{must(ServeDelayLine(c, Network{RoundTripMS: referenceMS})), t, c, node}
	t.Cleanup(func() { b.Close(); node.Close() })
	return b
}

func timeTransfer(from, to net.Conn, bytes int) time.Duration {
	start := time.Now()
	go from.Write(make([]byte, bytes))
	to.SetReadDeadline(start.Add(patience))
	must(io.ReadFull(to, make([]byte, bytes)))
	return time.Since(start)
}

func TestOnTheDelayLineANewConnectionStartsSlowly(t *testing.T) {
	b := newDelayLine(t)
	near, far := b.connect(shardA)
	const roundTrip, bytes = 80 * time.Millisecond, 1 << 20
	if took := timeTransfer(far, near, 1); took < roundTrip/2 {
		t.Errorf("one byte took %v", took)
	}
	if took := timeTransfer(near, far, bytes); took < 4*roundTrip {
		t.Errorf("a megabyte took %v, so the window did not have to open", took)
	}
	if out, back := b.Sent(Nodes(shardA), Nodes(shardE)), b.Sent(Nodes(shardE), Nodes(shardA)); out < bytes || back < 1 || back > 10 {
		t.Errorf("counted %d bytes out and %d back", out, back)
	}
}

func TestOnTheDelayLineRulesActOnPackets(t *testing.T) {
	b := newDelayLine(t)
	near, far := b.connect(shardA)
	callerNear, callerFar := b.connect(protocol.Site(0))
	from, to := Nodes(shardA), Nodes(shardE)

	heal := b.LoseLargePackets(from, to, 1400)
	timeTransfer(near, far, 100)
	timeTransfer(callerNear, callerFar, 5000)
	near.Write(make([]byte, 1400))
	if got := hears(far, aWhile); got != "nothing" {
		t.Errorf("through a black hole came %s", got)
	}
	heal()
	timeTransfer(near, far, 0)
	must(io.ReadFull(far, make([]byte, 1400)))

	heal = b.Delay(from, to, time.Second)
	if took := timeTransfer(near, far, 1); took < time.Second {
		t.Errorf("a delayed byte took %v", took)
	}
	heal()

	b.Cap(Callers, to, 50_000)
	if took := timeTransfer(callerNear, callerFar, 50_000); took < time.Second {
		t.Errorf("a second's worth of bytes took %v", took)
	}
}
