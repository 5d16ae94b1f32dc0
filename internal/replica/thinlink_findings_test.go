//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 1500. The link has room for the frequent heartbeats of the leader, but not for those of all four peers.
func TestAWipedReplicaReturnsOverALinkThatCarriedIt(t *testing.T) {
	g := newGroup(t)
	g.ownBytes = 64 << 10
	g.Limit(world.To(g.e.host.Node), 40<<10)
	g.Run(pastTheLog)
	g.awaitHealth(time.Second, g.e)
	g.wipe(g.e)
	g.awaitHealth(2*time.Minute, g.e)
}
