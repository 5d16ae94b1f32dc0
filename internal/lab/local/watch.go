package local

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/health"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// reportTimeout is how long a paused node holds up the others' reports.
	reportTimeout = time.Second
	readyPoll     = 100 * time.Millisecond
)

// Reports returns the reports of the nodes that answer promptly.
func (c *Cluster) Reports(ctx context.Context) []health.Report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return c.Admin.Gather(ctx)
}

// Leaders returns the leader of each group that has one, coordinators first.
func (c *Cluster) Leaders(ctx context.Context) []protocol.Node { return leaders(c.Reports(ctx)) }

// leaders leaves out a leader that has yet to hear of its successor.
func leaders(reports []health.Report) []protocol.Node {
	var nodes []protocol.Node
	for _, r := range reports {
		deposes := func(other health.Report) bool {
			return other.Leads() && other.Node.At(r.Node.Site) == r.Node && other.Replica.Term > r.Replica.Term
		}
		if r.Leads() && !slices.ContainsFunc(reports, deposes) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// WaitReady waits until every running node is ready and every group has a
// leader. It fails at once if a node has crashed since the last Restart.
func (c *Cluster) WaitReady(ctx context.Context) error {
	c.mu.Lock()
	known := c.oldCrashes
	c.mu.Unlock()
	for {
		lack := c.lack(c.Reports(ctx))
		if crashes := c.Crashes(); len(crashes) > known {
			return crashes[known]
		}
		if lack == "" {
			return nil
		}
		if !sleep.For(ctx, readyPoll) {
			return fmt.Errorf("%s (%w): see the logs in %s", lack, ctx.Err(), c.Config.Dir())
		}
	}
}

// lack says what keeps the cluster from being ready, if anything does.
func (c *Cluster) lack(reports []health.Report) string {
	for _, node := range c.Config.AllNodes() {
		ready := func(r health.Report) bool { return r.Node == node && r.Ready }
		if c.Running(node) && !slices.ContainsFunc(reports, ready) {
			return node.String() + " is not ready"
		}
	}
	if led, groups := len(leaders(reports)), c.Config.Genesis.Coordinators+c.Config.Genesis.Shards; led < groups {
		return fmt.Sprintf("only %d of %d groups have a leader", led, groups)
	}
	return ""
}
