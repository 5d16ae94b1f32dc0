package node

import (
	"context"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/admin"
)

// awaitLevel holds back a program that is too new for the node's copy of the map. Either the node has slept through
// an upgrade, and the copy is old, or the operator has skipped a release. Only the map's own replicas can say which.
func (n *node) awaitLevel(ctx context.Context) error {
	if n.Cluster.Map().CheckLevel() == nil {
		return nil
	}
	n.Log.Warn("this node's copy of the map is at too low a level for this release: it waits until another node has given it a later one")
	for {
		m, unvouched := n.admin.Latest(ctx)
		if err := m.CheckLevel(); err == nil || unvouched == nil {
			return err
		}
		if !sleep.For(ctx, admin.PollInterval) {
			return ctx.Err()
		}
	}
}
