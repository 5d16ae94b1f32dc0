//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Each of these tests takes over a gigabyte of memory.

// Several groups catch up over each site's link, so each may get only a megabyte a second.
// The guarantees allow 2 s + bytes ÷ speed. This allows twice that.
func TestCatchingUpKeepsToTheSpeedOfASlowLink(t *testing.T) {
	withDurableAnchors(t)
	// A peer that lacks less than 16 MiB is also offered the log during the election.
	for _, c := range []struct{ missedMiB, mibPerSecond int }{{10, 1}, {20, 1}, {40, 2}, {80, 4}} {
		t.Run(fmt.Sprint(c.missedMiB, " MiB at ", c.mibPerSecond), func(t *testing.T) {
			g := lateReturn(t, c.missedMiB<<20, c.mibPerSecond<<20)
			g.start(g.d, g.e)
			took, limit := g.awaitProgress(5*time.Minute), 2*time.Duration(2+c.missedMiB/c.mibPerSecond)*time.Second
			if t.Log("it took", took); took > limit {
				t.Errorf("the limit is %v", limit)
			}
		})
	}
}

// Two sites have the whole state, so all that the group needs of a third is its disk.
func TestAGroupDoesNotWaitForAReturningReplicaToLoad(t *testing.T) {
	withDurableAnchors(t)
	const missedBytes, bytesPerSecond = 200 << 20, 50 << 20
	g := lateReturn(t, missedBytes, bytesPerSecond)
	g.d.loadTime, g.e.loadTime = 30*time.Second, 30*time.Second
	g.start(g.d, g.e)
	took := g.awaitProgress(5 * time.Minute)
	if t.Log("it took", took); took > 10*time.Second {
		t.Error("the group waited for a replica to load its machine")
	}
	for range 10 {
		g.Run(time.Second)
		g.awaitProgress(took)
	}
	g.awaitHealth(time.Minute, g.d, g.e)
}

// Any delay that varies looks like a queue, so the follower keeps to its least rate. That must still gain on the log.
func TestAFollowerCatchesUpThoughItsRoundTripsVary(t *testing.T) {
	const away = time.Minute
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	var load func()
	load = func() {
		for _, n := range g.nodes {
			if n.leads() {
				n.host.Do(func() { n.toy.propose(5 << 10) })
			}
		}
		g.After(20*time.Millisecond, load)
	}
	load()
	g.Run(time.Second)
	g.crash(g.e)
	g.Run(away)
	g.Conditions.Jitter, g.Conditions.InOrder = 100*time.Millisecond, true
	g.start(g.e)
	lagAfter := func(d time.Duration) uint64 {
		g.Run(d)
		return max(g.b.own().Applied, g.e.own().Applied) - g.e.own().Applied
	}
	before, after := lagAfter(10*time.Second), lagAfter(2*away)
	if t.Log("it was", before, "entries behind, and two minutes later", after); after > before*3/4 {
		t.Error("it hardly gains on the log")
	}
}

// Under a light load the least rate is tiny. A delay that goes on varying at that rate is not of the fetch's making, and must not hold it there.
func TestALargeCheckpointComesInGoodTimeThoughRoundTripsVary(t *testing.T) {
	const blobBytes = 2 << 20
	g := foundGroup(t, 1, Limits{LogBytes: 64 << 10})
	g.archiveBytes = blobBytes
	g.start(g.nodes...)
	g.Run(time.Second)
	g.crash(g.e)
	g.Run(2 * pastTheLog)
	g.varyDelay(40*time.Millisecond, func(protocol.Node) bool { return true })
	g.start(g.e)
	t.Log("it took", g.awaitHealth(archiveBlobs*blobBytes*time.Second/(1<<20), g.e))
}
