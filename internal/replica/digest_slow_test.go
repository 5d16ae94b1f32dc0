//go:build long || tooling

package replica

import (
	"slices"
	"testing"
	"time"
)

// Two sites return beside the only replica that has a state, whenever the other two may have failed.
// If that state went wrong at the last moment, the copies are still right.
func TestCopiesOfTheLastStateAreWitnesses(t *testing.T) {
	withDurableAnchors(t)
	for i := range *seedCount {
		g := foundGroup(t, *firstSeed+i, Limits{LogBytes: 8 << 10, ChunkBytes: 1 << 10})
		g.start(g.nodes...)
		g.Run(2 * time.Second)
		g.crash(g.d, g.e)
		g.Run(g.Between(5*time.Second, 6*time.Second))
		g.crash(g.a, g.b)
		g.c.toy.skew += i % 2
		g.c.host.Do(g.c.Replica.SaveSoon)
		g.Run(100 * time.Millisecond)
		if g.Chance(0.5) {
			g.restart(g.c)
		}
		g.start(g.d, g.e)
		g.await(10*time.Second, "two witnesses and a leader", func() bool {
			return g.d.Sound() && g.e.Sound() && slices.ContainsFunc(g.nodes, (*node).leads)
		})
		g.require(g.d.hasSaid("fetched") && g.d.isRight() && g.e.isRight(), "d and e should have copied c's last confirmed checkpoint")
	}
}
