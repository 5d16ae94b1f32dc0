package admin

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A lateConn delivers all that it sends one round trip late, and nothing once it is closed.
type lateConn struct {
	net.Conn
	life context.Context
	trip time.Duration

	mu   sync.Mutex
	last chan struct{} // closed once the last write has been delivered
}

func (c *lateConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before, done, sent := c.last, make(chan struct{}), slices.Clone(p)
	c.last = done
	go func() {
		defer close(done)
		if sleep.For(c.life, c.trip); before != nil {
			<-before
		}
		c.Conn.Write(sent)
	}()
	return len(p), nil
}

func slowly(life context.Context, dial cluster.DialFunc, trip time.Duration) cluster.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if !sleep.For(life, trip) {
			return nil, life.Err()
		}
		conn, err := dial(ctx, network, address)
		return &lateConn{Conn: conn, life: life, trip: trip}, err
	}
}

// Two sites are silent, and every connection starts cold.
func TestTheMapIsReadAndChangedOverTheLongestRoundTrips(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		b.trip = timing.LongestRoundTrip
		b.report = func(n protocol.Node) health.Report { return health.Report{Node: n} }
		leader, operator := b.start(0, 1, 2)[0], b.operator()
		if facts := leader.gather(t.Context(), b.cluster.Map(), clustermap.Command{Verb: clustermap.Advance}); len(facts.Reports) != protocol.Majority {
			t.Errorf("a job would go by %d reports", len(facts.Reports))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for _, err := operator.Latest(ctx); err != nil; _, err = operator.Latest(ctx) {
			if !sleep.For(ctx, PollInterval) {
				t.Fatal(err)
			}
		}
		must(operator.Change(ctx, acceptBank))
	})
}
