package replica

import (
	"testing"
	"time"
)

// missLog returns a group whose absent nodes have missed about so many bytes of log, and are still down.
func missLog(t *testing.T, bytes int, absent func(*group) []*node) *group {
	const entryBytes = 100 << 10
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.Run(time.Second)
	g.crash(absent(g)...)
	for range bytes / entryBytes {
		g.a.host.Do(func() { g.a.toy.propose(entryBytes) })
		g.Run(10 * time.Millisecond)
	}
	g.Run(time.Second)
	return g
}
