package admin

import (
	"cmp"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// A patience times how long some nodes have been waited for.
type patience struct {
	mu    sync.Mutex
	since map[protocol.Node]time.Time
}

// overdue takes all the nodes that are waited for now, and returns those that have been so at every call for [timing.Recover].
func (p *patience) overdue(awaited []protocol.Node) (late []protocol.Node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	since := map[protocol.Node]time.Time{}
	for _, node := range awaited {
		if since[node] = cmp.Or(p.since[node], time.Now()); time.Since(since[node]) >= timing.Recover {
			late = append(late, node)
		}
	}
	p.since = since
	return late
}
