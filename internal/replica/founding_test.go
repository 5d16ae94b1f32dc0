package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// While d and e are away, a, b and c commit. Then a and b stop, and c is founded again from the files of its installation.
func foundedAgain(t *testing.T) *group {
	g := newGroup(t)
	g.crash(g.d, g.e)
	g.Run(time.Second)
	g.crash(g.a, g.b, g.c)
	g.Run(time.Second)
	g.c.host.Disk.Wipe()
	g.c.host.Disk.RestoreDurableAnchors(world.Anchors{}) // so only the peers know
	err := Create(g.c.host.Disk.FS(), g.c.host.Node, testGenesis, storage.Checkpoint{Head: []byte("0")})
	g.require(err == nil, "founding c again: %v", err)
	return g
}

func TestAReplicaThatIsFoundedAgainIsBarred(t *testing.T) {
	withDurableAnchors(t)
	g := foundedAgain(t)
	g.start(g.c, g.d, g.e)
	g.requireStall(5 * restartTime)
	g.start(g.a)
	g.awaitHealth(5*time.Second, g.c)
}

// It can record its bar only once it has loaded its state. Had it taken entries by then, it would pass for a replica that has run.
func TestAReplicaThatIsFoundedAgainStaysBarredThroughARestart(t *testing.T) {
	withDurableAnchors(t)
	for after := 50 * time.Millisecond; after < 2*time.Second; after += after / 2 {
		g := foundedAgain(t)
		g.c.loadTime = time.Second
		g.start(g.c, g.d, g.e)
		g.Run(after)
		g.restart(g.c)
		g.requireStall(5 * restartTime)
	}
}

// Two sites are away while a group is founded, a third fails, and the two start for the first time.
func TestALateFounderVotes(t *testing.T) {
	g := foundGroup(t, 1, smallLimits)
	g.start(g.a, g.b, g.c)
	g.awaitProgress(5 * time.Second)
	g.crash(g.c)
	g.start(g.d, g.e)
	g.awaitProgress(5 * time.Second)
}

// Only two sites have kept their anchors, and the fifth site is away.
func TestFourSitesThatAreFoundedAgainBesideTheirAnchorsDecideNothing(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.nodes...)
	g.c.host.Disk.RestoreDurableAnchors(world.Anchors{})
	g.d.host.Disk.RestoreDurableAnchors(world.Anchors{})
	for _, n := range g.nodes[:4] {
		n.host.Disk.Wipe()
		err := Create(n.host.Disk.FS(), n.host.Node, testGenesis, storage.Checkpoint{Head: []byte("0")})
		g.require(err == nil, "founding %s again: %v", n, err)
	}
	g.start(g.nodes[:4]...)
	leads := func() bool { return slices.ContainsFunc(g.nodes, (*node).leads) }
	g.require(!g.RunUntil(5*restartTime, leads), "four sites have founded a second group")
}
