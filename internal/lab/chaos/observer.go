package chaos

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	observerEvery   = 200 * time.Millisecond
	observerTimeout = 800 * time.Millisecond
)

// An observer records faults that others inject, as far as they silence a node.
type observer struct {
	admin   *admin.Client
	cluster *cluster.Cluster
	say     func(format string, args ...any)
}

func newObserver(c *cluster.Cluster, say func(string, ...any)) (*observer, error) {
	operator, err := c.Credential(protocol.Operator, "")
	if err != nil {
		return nil, err
	}
	return &observer{admin.NewClient(c, operator), c, say}, nil
}

// watch asks every node for its report again and again, until ctx ends.
func (o *observer) watch(ctx context.Context, history *check.Recorder) {
	for answering := len(o.cluster.AllNodes()); sleep.For(ctx, observerEvery); {
		m, reports, _ := o.admin.Survey(context.WithoutCancel(ctx), observerTimeout)
		if len(reports) != answering {
			note := fmt.Sprintf("%d of %d nodes answer", len(reports), len(m.Nodes))
			o.say("%s", note)
			if len(reports) < answering {
				history.Fault(note)
			}
			answering = len(reports)
		}
		history.Majority(o.majority(reports))
	}
}

func (o *observer) majority(reports []health.Report) check.Majority {
	answering := map[protocol.Node]int{} // by the group's replica at the first site
	for _, r := range reports {
		answering[r.Node.At(0)]++
	}
	for _, node := range o.cluster.Map().InService() {
		if (node.Role == protocol.Coordinator || node.Role == protocol.Shard) && answering[node.At(0)] < protocol.Majority {
			return check.Uncertain
		}
	}
	return check.Held
}
