package chaos

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/health"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	lookoutEvery   = 200 * time.Millisecond
	lookoutTimeout = 800 * time.Millisecond
)

// A lookout records faults that others inject, as far as they silence a node.
type lookout struct {
	admin  *admin.Client
	layout protocol.Layout
	say    func(format string, args ...any)
}

func newLookout(c *cluster.Cluster, say func(string, ...any)) (*lookout, error) {
	operator, err := c.Credential(protocol.Operator, "")
	if err != nil {
		return nil, err
	}
	return &lookout{admin.NewClient(c, operator), c.Layout(), say}, nil
}

// watch asks every node for its report again and again, until ctx ends.
func (l *lookout) watch(ctx context.Context, history *check.Recorder) {
	nodes := len(l.layout.AllNodes())
	for answering := nodes; sleep.For(ctx, lookoutEvery); {
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookoutTimeout)
		reports := l.admin.Gather(brief)
		cancel()
		if len(reports) != answering {
			note := fmt.Sprintf("%d of %d nodes answer", len(reports), nodes)
			l.say("%s", note)
			if len(reports) < answering {
				history.Fault(note)
			}
			answering = len(reports)
		}
		history.Majority(l.majority(reports))
	}
}

func (l *lookout) majority(reports []health.Report) check.Majority {
	answering := map[protocol.Node]int{} // by the group's replica at the first site
	for _, r := range reports {
		answering[r.Node.At(0)]++
	}
	for _, node := range l.layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if answering[node.At(0)] < protocol.Majority {
			return check.Uncertain
		}
	}
	return check.Held
}
