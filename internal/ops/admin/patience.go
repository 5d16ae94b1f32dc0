package admin

import (
	"cmp"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A patience times how long some nodes have been waited for.
type patience struct {
	mu    sync.Mutex
	since map[protocol.Node]time.Time
}

// waited takes all the nodes that are waited for now, and returns how long each has been so at every call.
func (p *patience) waited(awaited []protocol.Node) map[protocol.Node]time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	since, waits := map[protocol.Node]time.Time{}, map[protocol.Node]time.Duration{}
	for _, node := range awaited {
		since[node] = cmp.Or(p.since[node], time.Now())
		waits[node] = time.Since(since[node])
	}
	p.since = since
	return waits
}
