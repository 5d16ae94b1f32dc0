package node

import (
	"context"
	"sync/atomic"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// retentionPoll lets the map's replicas sign, between two looks, any version that they had applied at the first.
const retentionPoll = 2 * admin.PollInterval

// A retentionGuard hides the retention from a coordinator whose copy of the map may be old, as after a start or while it is
// cut off. The period may have been lengthened since, and what one leader deletes is gone from all five sites.
// It also hides it at the base level. That log has no measured time, so a new leader could not tell a leap of the clocks from a long stop.
type retentionGuard struct {
	current atomic.Bool // the map's replicas had a leader, and nothing newer, at the last two looks
}

func (g *retentionGuard) topologyOf(m *clustermap.Map) *protocol.Topology {
	t := m.Topology
	if !g.current.Load() || t.Level == release.Base {
		t.Retention = protocol.Retention{}
	}
	return &t
}

// run asks nobody while the node's copy has no retention.
func (g *retentionGuard) run(ctx context.Context, n *node) {
	for before := false; sleep.For(ctx, retentionPoll); {
		vouched := n.Cluster.Map().Topology.Retention.Seconds != 0
		if vouched {
			n.admin.CatchUp(ctx)
			_, err := n.admin.Latest(ctx)
			vouched = err == nil
		}
		if current := before && vouched; g.current.Swap(current) != current {
			nudge(n.mapChanged)
		}
		before = vouched
	}
}
