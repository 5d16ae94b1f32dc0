//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// The other sites are near one another, so the group's own timeouts have no slack.
func TestAFarReplicaComesToVoteAgain(t *testing.T) {
	withDurableAnchors(t)
	for name, fault := range map[string]func(g *group, far []*node){
		"wiped":      func(g *group, far []*node) { g.wipe(far...) },
		"far behind": func(g *group, far []*node) { g.crash(far...); g.Run(90 * time.Second); g.start(far...) },
	} {
		for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1400 * time.Millisecond, 4 * time.Second} {
			for sites := 1; sites <= 2; sites++ {
				t.Run(fmt.Sprint(sites, " ", name, " ", roundTrip), func(t *testing.T) {
					g := foundGroup(t, 1, Limits{LogBytes: 256 << 10})
					g.start(g.nodes...)
					g.Run(time.Second)
					far, usual := g.nodes[protocol.Sites-sites:], g.Latency
					g.Latency = func(from, to protocol.Node) time.Duration {
						if slices.Contains(far, g.nodes[from.Site]) != slices.Contains(far, g.nodes[to.Site]) {
							return roundTrip / 2
						}
						return usual(from, to)
					}
					g.Run(20 * time.Second)
					fault(g, far)
					t.Log("it took", g.awaitHealth(25*roundTrip, far...))
					g.Run(5 * roundTrip)
					g.require(len(g.terms) == 1, "the near sites changed their leader")
					g.crash(g.b, g.c)
					g.require(g.progresses(25*roundTrip), "the group cannot lose two other sites")
				})
			}
		}
	}
}

// returnBehind has e return from beyond the log, to peers whose checkpoints each have some bytes that no other has.
func returnBehind(t *testing.T, ownBytes int) *group {
	withDurableAnchors(t)
	g := foundGroup(t, 1, Limits{LogBytes: smallLimits.LogBytes, ChunkBytes: ownBytes >> 10})
	g.ownBytes = ownBytes
	g.start(g.nodes...)
	g.Run(time.Second)
	g.crash(g.e)
	g.Run(2 * pastTheLog)
	g.start(g.e)
	return g
}

func TestAReplicaThatLoadsForLongerThanTheLogLastsGetsAhead(t *testing.T) {
	g := returnBehind(t, 1<<20)
	g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
	g.e.buildTime = 3 * pastTheLog
	g.awaitHealth(10*pastTheLog, g.e)
	g.require(g.e.said["fetched a checkpoint"] == 1, "it fetched %d checkpoints", g.e.said["fetched a checkpoint"])
	g.Run(2 * pastTheLog)
	for _, n := range g.nodes {
		g.require(n.bytesIn(".wal") < g.limits.LogBytes, "%s still has %d bytes of log", n, n.bytesIn(".wal"))
	}
}

func TestTheLogThatIsKeptForAReturningPeerHasABound(t *testing.T) {
	for name, logs := range map[string]int{"it never loads": 8, "it is lost": 1, "the disks are nearly full": 1} {
		t.Run(name, func(t *testing.T) {
			g := returnBehind(t, 1<<20)
			g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
			g.e.buildTime, g.nearlyFull = time.Hour, name == "the disks are nearly full"
			if g.Run(2 * pastTheLog); name == "it is lost" {
				g.crash(g.e)
			}
			g.Run(time.Duration(logs) * pastTheLog)
			for _, n := range g.nodes[:4] {
				g.require(n.bytesIn(".wal") <= logs*g.limits.LogBytes+g.limits.LogBytes/2, "%s has %d bytes of log", n, n.bytesIn(".wal"))
			}
		})
	}
}

// Whichever peer sends the checkpoint fills its link, which then loses some of its heartbeats.
func TestASourceIsKeptThoughItsCheckpointMakesItsLinkLossy(t *testing.T) {
	g := returnBehind(t, 8<<20)
	const bytesPerSecond = 400 << 10
	g.Limit(world.To(g.e.host.Node), bytesPerSecond)
	g.await(5*time.Second, "a source", func() bool { return g.e.hasSaid("fetching") })
	g.drop(func(from, to *node, m message) bool {
		return to == g.e && from == g.nodes[g.e.source] && is[*peers.Heartbeat](m) && g.Rand.IntN(5) == 0
	})
	g.crash(g.b, g.c)
	g.Run(time.Second)
	t.Log("it took", g.awaitProgress(2*time.Duration(g.ownBytes)*time.Second/bytesPerSecond), "and sources:", g.e.said["fetching a checkpoint"])
}

// On a full link TCP stalls for seconds, and would do so at the next source too.
func TestASourceIsKeptThroughAStallWhileAllLinksAreSlow(t *testing.T) {
	g := returnBehind(t, 8<<20)
	g.Limit(world.To(g.e.host.Node), 400<<10)
	g.Delay(world.To(g.e.host.Node), 450*time.Millisecond)
	sources := func() int { return g.e.said["fetching a checkpoint"] }
	g.await(5*time.Second, "a source", func() bool { return sources() > 0 })
	before := 0
	for ; before != sources() && g.Now() < 5*time.Minute; g.Run(10 * time.Second) {
		before = sources()
	}
	g.require(!g.e.hasSaid("fetched"), "the fetch has ended too soon")
	g.drop(func(_, to *node, m message) bool { return to == g.e && is[fileFrame](m) })
	g.Run(8 * time.Second)
	g.require(sources() == before, "it has changed its source %d times", sources()-before)
}
