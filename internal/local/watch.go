package local

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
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

// Leaders returns the leader of each coordinator and shard that has one, coordinators first.
func (c *Cluster) Leaders(ctx context.Context) []protocol.Node { return LeadersIn(c.Reports(ctx)) }

// Rounds returns how many rounds of moves the cluster has made, or zero if no coordinator has a leader.
func (c *Cluster) Rounds(ctx context.Context) (rounds uint64) {
	for _, report := range c.Reports(ctx) {
		if report.Coordinator != nil {
			rounds = max(rounds, report.Coordinator.Progress.Rounds)
		}
	}
	return rounds
}

// LeadersIn returns the leaders among some reports. It leaves out a leader that has yet to hear of its successor.
func LeadersIn(reports []health.Report) []protocol.Node {
	var nodes []protocol.Node
	for _, r := range reports {
		deposes := func(other health.Report) bool {
			return other.Leads() && other.Node.At(r.Node.Site) == r.Node && other.Replica.Term > r.Replica.Term
		}
		if r.Leads() && r.Node.Role != protocol.Map && !slices.ContainsFunc(reports, deposes) {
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
	var last []health.Report // that the deadline did not cut short
	for {
		reports := c.Reports(ctx)
		if ctx.Err() == nil || last == nil {
			last = reports
		}
		lack := c.lack(reports)
		if crashes := c.Crashes(); len(crashes) > known {
			return crashes[known]
		}
		if lack == "" {
			return nil
		}
		if !sleep.For(ctx, readyPoll) {
			return fmt.Errorf("%s (%w): see the logs in %s%s", c.lack(last), ctx.Err(), c.Config.Dir(), c.logsOfUnready(last))
		}
	}
}

func (c *Cluster) unready(reports []health.Report) []protocol.Node {
	return slices.DeleteFunc(slices.Clone(c.Config.AllNodes()), func(node protocol.Node) bool {
		return !c.Running(node) || slices.ContainsFunc(reports, func(r health.Report) bool { return r.Node == node && r.Ready })
	})
}

// logsOfUnready quotes the ends of a few logs, since a test that fails removes them. A node that has logged nothing is ended, so that it says where it hangs.
func (c *Cluster) logsOfUnready(reports []health.Report) (text []byte) {
	nodes := c.unready(reports)
	for _, node := range nodes[:min(len(nodes), protocol.Sites)] {
		if len(tail(c.LogPath(node))) == 0 {
			send(syscall.SIGQUIT, c.processes(node))
			time.Sleep(reportTimeout)
		}
		text = fmt.Appendf(text, "\nThe log of %s ends:\n%s", node, tail(c.LogPath(node)))
	}
	return text
}

// lack says what keeps the cluster from being ready, if anything does.
func (c *Cluster) lack(reports []health.Report) string {
	if nodes := c.unready(reports); len(nodes) > 0 {
		return nodes[0].String() + " is not ready"
	}
	for _, r := range reports {
		if r.Coordinator != nil && slices.ContainsFunc(r.Coordinator.LacksKeys, c.Running) {
			return r.Node.String() + " lacks a checker's key"
		}
	}
	if led, groups := len(LeadersIn(reports)), len(c.Config.NodesOf(protocol.Coordinator, protocol.Shard))/protocol.Sites; led < groups {
		return fmt.Sprintf("only %d of %d groups have a leader", led, groups)
	}
	return ""
}

// Whole reports whether every node at the given sites has caught up and takes its
// full part. With no sites it asks that of all five, so that any two can be lost.
func (c *Cluster) Whole(ctx context.Context, sites ...protocol.Site) bool {
	reports := c.Reports(ctx)
	status := c.Config.Map().Diagnose(reports)
	if len(sites) == 0 && status.SitesToSpare < protocol.Sites-protocol.Majority {
		return false
	}
	for _, node := range c.Config.AllNodes() {
		current := func(r health.Report) bool { return r.Node == node && r.Ready && !lags(r, reports) }
		if (len(sites) == 0 || slices.Contains(sites, node.Site)) && !slices.ContainsFunc(reports, current) {
			return false
		}
	}
	return true
}

// lags reports whether a replica has applied much less than another of its group.
func lags(r health.Report, reports []health.Report) bool {
	const mostEntries = 200 // about a second of a busy log
	return r.Replica != nil && slices.ContainsFunc(reports, func(peer health.Report) bool {
		return peer.Replica != nil && peer.Node.At(r.Node.Site) == r.Node && peer.Replica.Applied > r.Replica.Applied+mostEntries
	})
}
