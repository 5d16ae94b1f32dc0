//go:build long || tooling

package admin

import (
	"context"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// The node at site e was away during the move, or during its end, and nothing answers at any address that it knows.
func TestANodeLearnsTheMapFromOneThatMovedWhileItWasAway(t *testing.T) {
	for _, role := range []protocol.Role{protocol.Validator, protocol.Shard, protocol.Map} {
		for _, knowsOfJob := range []bool{false, true} {
			t.Run(role.String(), func(t *testing.T) {
				t.Parallel()
				b, mover := newBed(t), protocol.Node{Role: role}
				begun := b.cluster.Map().Next()
				to := begun.Nodes[mover]
				to.Host, to.Generation = "127.0.0.2", begun.Version
				begun.Jobs = []*clustermap.Job{{Number: begun.Version, Nodes: []protocol.Node{mover}, Step: clustermap.Copying, To: map[protocol.Node]clustermap.Endpoint{mover: to}}}
				done := begun.Next()
				done.Nodes[mover], done.Jobs = to, nil

				moved, away := b.adopted(done, b.client(b.credential(mover, to.Generation))), b.client(b.credential(mover.At(4), 0))
				if knowsOfJob {
					b.adopted(begun, away)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				away.Adopt = func(m *clustermap.Map) { away.cluster.Adopt(m); cancel() }
				b.serveAs(away, moved)
				moved.Follow(ctx, func(error) {})
				if got := away.cluster.Map().Version; got != done.Version {
					t.Errorf("it still has version %d, and the node that asks it has %d", got, done.Version)
				}
			})
		}
	}
}
