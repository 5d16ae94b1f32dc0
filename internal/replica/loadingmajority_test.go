package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Two sites restart and have long loads. The leader's site then loses the log's lane, and keeps its heartbeats.
// Two sound replicas are running, and could commit on the disks of the two that load.
func TestAGroupDoesNotWaitForALoadBesideASiteThatGetsNoEntries(t *testing.T) {
	g := newGroup(t)
	g.d.loadTime, g.e.loadTime = 2*time.Minute, 2*time.Minute
	g.restart(g.d, g.e)
	g.Run(5 * time.Second)
	g.loseLane(world.From(g.a.host.Node).BothWays(), protocol.Ordered)
	if !g.progresses(30 * time.Second) {
		t.Errorf("nothing has committed for 30 s: %v", g.states())
	}
}

// A leader waits for a follower that says that it is gaining. One that loads may say so only while that is all that holds it up.
func TestAReplicaThatLoadsIsGainingOnlyIfEntriesComeOrItHasNoRoom(t *testing.T) {
	withDurableAnchors(t)
	for _, getsEntries := range []bool{false, true} {
		g := newGroup(t)
		g.crash(g.c, g.d, g.e)
		g.e.loadTime = time.Hour
		g.start(g.e)
		g.awaitProgress(5 * time.Second)
		if !getsEntries {
			g.loseLane(world.To(g.e.host.Node), protocol.Ordered)
		}
		g.Run(time.Minute)
		g.requireStall(time.Second)
		g.require(g.e.self.Gaining == getsEntries, "e gets entries: %t; it is gaining: %t", getsEntries, !getsEntries)
	}
}
