//go:build long

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 181. These are the steps of [TestAFlappingPeerDoesNotHideOneThatTheLeaderCannotReach], with longer flaps.
func TestASlowlyFlappingPeerDoesNotHideOneThatTheLeaderCannotReach(t *testing.T) {
	for _, down := range []time.Duration{800 * time.Millisecond, 900 * time.Millisecond} {
		for seed := range uint64(5) {
			g := newSeededGroup(t, seed)
			g.Run(down / 2)
			g.Cut(world.From(g.a.host.Node).Towards(g.e.host.Node.Site).BothWays())
			g.flap(g.d, down)
			g.await(2*steadyTime, "another to lead", g.ledWithout(g.a))
		}
	}
}
