//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/consensus"
)

// Two sites are away, a third fails, and the two return. Each site sends and receives at 50 MB/s.
func TestAFollowerThatTheMajorityNeedsCatchesUpAtTheSpeedOfItsLink(t *testing.T) {
	withDurableAnchors(t)
	const missedBytes, bytesPerSecond = 200 << 20, 50 << 20
	g := missLog(t, missedBytes, func(g *group) []*node { return []*node{g.d, g.e} })
	g.crash(g.c)
	for _, n := range g.nodes {
		g.Limit(world.From(n.host.Node), bytesPerSecond)
	}
	g.Run(5 * time.Second)
	g.start(g.d, g.e)
	g.await(5*time.Second, "a pull", g.d.raft.Pulling)
	took := g.awaitProgress(time.Minute)
	t.Log("it took", took)
	g.require(took < missedBytes/bytesPerSecond*time.Second*5/4, "it took %v", took)
}

// The follower that is asked first has a link a twentieth as fast as the others'.
func TestLogIsNotPulledOverAThinLink(t *testing.T) {
	withDurableAnchors(t)
	const missedBytes, bytesPerSecond = 100 << 20, 50 << 20
	for _, awaited := range []bool{true, false} {
		g := missLog(t, missedBytes, func(g *group) []*node { return []*node{g.c} })
		if awaited {
			g.crash(g.e)
			g.loseLane(world.To(g.d.host.Node), protocol.Ordered)
		}
		g.start(g.c)
		// By now its pulls are paced, unless it is awaited, so that the thin link never seems silent.
		g.await(5*time.Second, "a pull", func() bool { return g.c.own().CatchingUp })
		g.Run(400 * time.Millisecond)
		g.Limit(world.From(g.d.host.Node), bytesPerSecond/20)
		took := g.awaitHealth(time.Minute, g.c)
		t.Log("awaited:", awaited, "it took", took)
		g.require(took < 15*time.Second, "it took %v, of the 40 s that the thin link needs", took)
	}
}

func TestACheckpointThatTheMajorityNeedsComesAtTheSpeedOfTheLink(t *testing.T) {
	withDurableAnchors(t)
	const blobBytes, bytesPerSecond = 4 << 20, 20 << 20
	g := foundGroup(t, 1, Limits{LogBytes: 64 << 10})
	g.archiveBytes = blobBytes
	g.start(g.nodes...)
	g.Run(time.Second)
	g.crash(g.d, g.e)
	g.Run(2 * pastTheLog)
	g.crash(g.c)
	for _, n := range g.nodes {
		g.Limit(world.From(n.host.Node), bytesPerSecond)
	}
	g.start(g.d, g.e)
	g.await(5*time.Second, "a source", func() bool { return g.d.hasSaid("fetching") })
	took := g.awaitProgress(time.Minute)
	t.Log("it took", took)
	g.require(took < 2*time.Second+archiveBlobs*blobBytes*time.Second/bytesPerSecond, "it took %v", took)
}

// busyFollower returns a group whose follower e has missed some of a steady load, and has just started with a processor
// that has a fifth to spare. Chunks shrink with that processor, so that each takes about as long as in a real cluster that is as full.
func busyFollower(t *testing.T, missed time.Duration) (g *group, load func(time.Duration), behind func() uint64) {
	return busyFollowerWithChunks(t, missed, 1)
}

func busyFollowerWithChunks(t *testing.T, missed time.Duration, entriesPerChunk int) (g *group, load func(time.Duration), behind func() uint64) {
	const entryBytes, entriesPerSecond = 10 << 10, 100
	g = foundGroup(t, 1, Limits{ChunkBytes: entriesPerChunk * entryBytes})
	load = func(length time.Duration) {
		for range length * entriesPerSecond / time.Second {
			g.a.host.Do(func() { g.a.toy.propose(entryBytes) })
			g.Run(time.Second / entriesPerSecond)
		}
	}
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.crash(g.e)
	load(missed)
	g.e.host.Processor.BytesPerSecond = entryBytes * entriesPerSecond * 5 / 4
	g.start(g.e)
	return g, load, func() uint64 { return g.a.own().Applied - g.e.own().Applied }
}

// It gains nothing if it is idle while each pull makes its round trip.
func TestAFollowerWithLittleToSpareCatchesUp(t *testing.T) {
	const missed = 5 * time.Second
	g, load, behind := busyFollower(t, missed)
	load(4 * missed) // which is what it needs if its processor is never idle
	for began := g.Now(); behind() > 100; load(100 * time.Millisecond) {
		g.require(g.Now()-began < missed, "it is still %d entries behind", behind())
	}
}

// Once it is nearly level, the leader pushes it the rest. If that repeats what it has pulled, it falls behind by more than the leader pushes, and has to pull again.
func TestAFollowerWithLittleToSpareStaysLevel(t *testing.T) {
	const missed = 5 * time.Second
	g, load, behind := busyFollower(t, missed)
	load(8 * missed)
	for range 10 {
		g.require(behind() < 50, "it is %d entries behind", behind())
		load(time.Second)
	}
}

// With only a tenth to spare, it cannot afford to get even its last pull twice.
func TestAFollowerWithATenthToSpareStaysLevel(t *testing.T) {
	g, load, behind := busyFollower(t, 1300*time.Millisecond)
	g.e.host.Processor.BytesPerSecond = g.e.host.Processor.BytesPerSecond * 110 / 125
	load(35 * time.Second)
	for range 10 {
		g.require(behind() < 50, "it is %d entries behind", behind())
		load(time.Second)
	}
}

func TestAFollowerThatIsNearlyLevelAsksForNothingTwice(t *testing.T) {
	for missed := 700 * time.Millisecond; missed < 1500*time.Millisecond; missed += 70 * time.Millisecond {
		g, load, behind := busyFollower(t, missed)
		g.e.host.Processor.BytesPerSecond = g.e.host.Processor.BytesPerSecond * 115 / 125
		load(time.Second)
		asked := map[uint64]*node{}
		g.drop(func(_, to *node, m message) bool {
			if pull, ok := m.(*consensus.Pull); ok {
				if first := asked[pull.After]; first != nil && first != to {
					g.failf("%s and %s were both asked for what follows %d", first, to, pull.After)
				}
				asked[pull.After] = to
			}
			return false
		})
		load(15 * missed)
		g.require(len(asked) > 0 && behind() < 50, "it is %d entries behind", behind())
	}
}

// A pull may now be so large that the source's heartbeats wait behind its answer. That must not make the next one larger still.
func TestAFollowerWithLittleToSpareCatchesUpByLargePulls(t *testing.T) {
	for _, missed := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
		g, load, behind := busyFollowerWithChunks(t, missed, 4)
		load(8 * missed)
		g.require(behind() < 100, "it is %d entries behind", behind())
	}
}
