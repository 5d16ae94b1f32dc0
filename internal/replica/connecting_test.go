package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// connectFor tells some replicas, as their transports would, that their connections to a peer may be opening for a while.
func (g *group) connectFor(d time.Duration, peer *node, nodes ...*node) {
	opening := true
	g.After(d, func() { opening = false })
	for _, n := range nodes {
		n.cfg.Connecting = func(to protocol.Node) bool { return opening && to == peer.host.Node }
	}
}

// Bug 162. No frame passes to or from b until its connections have opened, and those towards it open later. The rig fails if an entry is lost.
func TestAPollWaitsForAHolderWhoseConnectionsAreStillOpening(t *testing.T) {
	for _, form := range []struct{ heardAfter, hearsAfter time.Duration }{
		{4 * time.Second, 4 * time.Second},
		{9 * time.Second, 9 * time.Second},
		{time.Second, 7 * time.Second},
	} {
		t.Run(fmt.Sprint(form.heardAfter, form.hearsAfter), func(t *testing.T) {
			g := foundGroup(t, 1, Limits{})
			holder{group: g, burstBytes: 4 << 10, entryBytes: 1 << 10}.lose()
			g.After(form.heardAfter, g.Cut(world.From(g.b.host.Node)))
			g.After(form.hearsAfter, g.Cut(world.To(g.b.host.Node)))
			g.start(g.b, g.c)
			g.connectFor(form.hearsAfter+time.Second, g.b, g.c)
			t.Log("it took", g.awaitProgress(15*time.Second))
		})
	}
}

// The wait for connections runs beside the poll's own, and not before it.
func TestAPollEndsAsSoonAsASilentPeerHasHadTimeToConnect(t *testing.T) {
	g := newGroup(t)
	g.crash(g.a, g.b)
	g.Run(time.Second)
	g.restart(g.c)
	g.connectFor(5*time.Second, g.a, g.c)
	t.Log("it took", g.awaitProgress(6*time.Second))
}
