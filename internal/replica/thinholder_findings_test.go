//go:build findings

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// What is left of bug 163. The holder is sound, and its link could carry its log in a few seconds, but the group's own traffic fills it.
// The simulator has no handshakes and only one group, so this link is far thinner than those on which real packets show the bug. The rig fails if an entry is lost.
func TestAPollWaitsForAHolderWhoseLinkIsTooThinForItsHeartbeats(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	holder{group: g, burstBytes: 16 << 10, entryBytes: 1 << 10}.lose()
	g.Limit(world.From(g.b.host.Node).BothWays(), 4<<10).DropsStale = true
	g.start(g.b, g.c)
	g.connectFor(7500*time.Millisecond, g.b, g.c, g.d, g.e)
	t.Log("it took", g.awaitProgress(5*time.Minute))
}
