//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 73. The only survivor's link needs 40 s for one copy of what the returning sites have missed.
func TestAMajorityThatHasMuchToFetchDecidesInTime(t *testing.T) {
	g := foundGroup(t, 1, Limits{ChunkBytes: 8 << 10})
	g.start(g.nodes...)
	g.Run(2 * time.Second)
	g.crash(g.d, g.e)
	for range 400 {
		g.a.host.Do(func() { g.a.toy.propose(10_000) })
	}
	g.Run(2 * time.Second)
	g.crash(g.a, g.b)
	g.Limit(world.From(g.c.host.Node), 100_000)
	g.start(g.d, g.e)
	g.awaitProgress(30 * time.Second)
}
