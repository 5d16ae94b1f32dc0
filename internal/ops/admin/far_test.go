//go:build long || race

package admin

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// A farConn holds back whatever it sends, and loses that if it is closed meanwhile.
type farConn struct {
	net.Conn
	trip time.Duration
}

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(c.trip)
	return c.Conn.Write(p)
}

func TestANodeThatMissedAMoveLearnsOfItThoughRoundTripsAreLong(t *testing.T) {
	t.Parallel()
	b, mover := newBed(t), protocol.Node{Role: protocol.Shard}
	done := b.cluster.Map().Next()
	to := done.Nodes[mover]
	to.Host, to.Generation = "127.0.0.2", done.Version
	done.Nodes[mover] = to
	done = done.Next()

	moved, away := b.adopted(done, b.client(b.credential(mover, to.Generation))), b.client(b.credential(mover.At(1), 0))
	dial := moved.dial
	moved.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return farConn{conn, attemptTimeout + PollInterval/5}, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	away.Adopt = func(m *clustermap.Map) { away.cluster.Adopt(m); cancel() }
	b.serveAs(away, moved)
	moved.Follow(ctx, func(error) {})
	if got := away.cluster.Map().Version; got != done.Version {
		t.Errorf("it still has version %d, and the node that asks it has %d", got, done.Version)
	}
}
