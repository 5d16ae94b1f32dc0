//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// a is lost, and c's disk has gone back. b alone holds a burst of entries, which it does not know to be committed, and its link is thin.
// It could pass all of them on in 20 s. But a poll gives up on it, and the others elect a leader that lacks some.
func TestAPollWaitsForAHolderWithAVeryThinLink(t *testing.T) {
	const entries, entryBytes, bytesPerSecond = 190, 4 << 10, 128 << 10
	for seed := uint64(0); seed < 40 && !t.Failed(); seed++ { // which of them fail changes with the code
		g := foundGroup(t, seed, Limits{})
		g.start(g.nodes...)
		g.await(time.Second, "the first leader", g.a.leads)
		g.idle = true
		g.Run(3 * time.Second)
		g.crash(g.d, g.e)
		image, before := g.c.host.Disk.Image(), len(g.history)
		g.a.host.Do(func() {
			for range entries {
				g.a.toy.propose(entryBytes)
			}
		})
		g.await(time.Second, "the commit", func() bool { return len(g.history) == before+entries })
		g.crash(g.a, g.b, g.c)
		g.c.host.Disk.RollBack(image)
		g.Run(time.Second)

		g.Limit(world.From(g.b.host.Node), bytesPerSecond).DropsStale = true
		g.b.loadTime, g.idle = g.Between(0, 10*time.Second), false
		g.start(g.b, g.c, g.d, g.e)
		g.awaitProgress(3 * time.Minute) // the rig fails if a leader lacks an entry
	}
}
