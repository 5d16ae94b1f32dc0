//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 115. Two sites restart and have long loads. The leader's site then loses the log's lane, and keeps its heartbeats.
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
