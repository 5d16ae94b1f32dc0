//go:build long && findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 1162. Its peers keep no more log than that for it.
func TestAReplicaThatLoadsForLongerThanEightLogsLastGetsAhead(t *testing.T) {
	g := returnBehind(t, 1<<20)
	g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
	g.e.buildTime = 16 * pastTheLog
	fetches := func() int { return g.e.said["fetched a checkpoint"] }
	g.Run(g.e.buildTime + 2*pastTheLog)
	g.require(fetches() == 1, "it fetched %d checkpoints", fetches())
}

// Bug 661. Four replicas have the whole log, but the two that have rebooted are proven only once e has its checkpoint, in 80 s.
func TestAGroupDoesNotWaitForAFetchAfterTwoRebootsWithAnchorsInMemory(t *testing.T) {
	g := foundGroup(t, 1, Limits{LogBytes: smallLimits.LogBytes, ChunkBytes: 8 << 10})
	g.ownBytes = 8 << 20
	g.start(g.nodes...)
	g.Run(time.Second)
	g.e.host.Kill()
	g.Run(2 * pastTheLog)
	g.Limit(world.To(g.e.host.Node), 100<<10)
	g.start(g.e)
	g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
	g.crash(g.b, g.c)
	g.Run(time.Second)
	g.start(g.b, g.c)
	g.awaitProgress(30 * time.Second)
}
