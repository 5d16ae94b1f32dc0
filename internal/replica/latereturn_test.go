//go:build long || tooling

package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// lateReturn has two sites miss some log and a third fail. Each site's link then carries so many
// bytes a second and, as the transport does, loses frames that have waited too long.
func lateReturn(t *testing.T, missedBytes, bytesPerSecond int) *group {
	g := missLog(t, missedBytes, func(g *group) []*node { return []*node{g.d, g.e} })
	g.crash(g.c)
	for _, n := range g.nodes {
		g.Limit(world.From(n.host.Node), bytesPerSecond).DropsStale = true
	}
	g.Run(5 * time.Second)
	return g
}

// a and b have machines, and c is the third disk while it loads its own. Once it has caught up, entries should commit as usual.
func TestAGroupCommitsSteadilyOnTheDiskOfAReplicaThatLoads(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := foundGroup(t, seed, Limits{})
			g.start(g.nodes...)
			g.Run(3 * time.Second)
			g.crash(g.d, g.e)
			g.c.loadTime = 2 * time.Minute
			g.restart(g.c)
			g.awaitProgress(30 * time.Second)
			g.Run(5 * time.Second)
			var longest, sum time.Duration
			const tries = 40
			terms := len(g.terms)
			for range tries {
				g.Run(g.Between(0, 300*time.Millisecond))
				took := g.awaitProgress(time.Minute)
				longest, sum = max(longest, took), sum+took
			}
			t.Log("an entry took", sum/tries, "on average and up to", longest, "with", len(g.terms)-terms, "new leaders")
			if longest > 300*time.Millisecond {
				t.Error("c keeps refusing entries")
			}
		})
	}
}

// countLogBytes counts what is sent to a node of the log, whether it was asked for or not.
func (g *group) countLogBytes(to *node) *int {
	bytes := new(int)
	g.Filter = func(_, receiver protocol.Node, frame []byte) bool {
		if receiver == to.host.Node && protocol.KindOf(frame) == protocol.KindRaftLog {
			*bytes += len(frame)
		}
		return true
	}
	return bytes
}

// missSmallEntries is like missLog for d and e, with entries of the size that a light load makes.
func missSmallEntries(t *testing.T, bytes int) *group {
	const entryBytes = 4 << 10
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.crash(g.d, g.e)
	for range bytes / entryBytes {
		g.a.host.Do(func() { g.a.toy.propose(entryBytes) })
		g.Run(time.Millisecond)
	}
	g.Run(time.Second)
	return g
}

// The slowest speed is what each of 13 groups gets of a link of 27 Mbit/s. A chunk then takes two seconds.
func TestAReturningMajorityIsSentEachByteAboutOnce(t *testing.T) {
	withDurableAnchors(t)
	const missedBytes = 4 << 20
	for _, bytesPerSecond := range []int{256 << 10, 1 << 20, 4 << 20} {
		g := missSmallEntries(t, missedBytes)
		g.crash(g.c)
		for _, n := range g.nodes {
			g.Limit(world.From(n.host.Node), bytesPerSecond).DropsStale = true
		}
		g.Run(5 * time.Second)
		sent := g.countLogBytes(g.d)
		g.start(g.d, g.e)
		took := g.awaitProgress(2*time.Second + 3*missedBytes*time.Second/time.Duration(bytesPerSecond)/2)
		t.Log("it took", took, "and d was sent", *sent>>10, "KiB")
		g.require(*sent < missedBytes*5/4, "d was sent %d KiB, of which it lacked %d", *sent>>10, missedBytes>>10)
	}
}

// The only source stalls for so long that a pull is repeated, and then answers both.
func TestAPullThatWasMadeTwiceDoesNotDoubleTheRest(t *testing.T) {
	const missedBytes = 16 << 20
	g := missSmallEntries(t, missedBytes)
	g.crash(g.b, g.c)
	link := g.Limit(world.From(g.a.host.Node), 2<<20)
	g.Run(5 * time.Second)
	sent := g.countLogBytes(g.d)
	g.start(g.d)
	g.Run(2 * time.Second)
	link.BytesPerSecond /= 50
	g.Run(1500 * time.Millisecond)
	link.BytesPerSecond *= 50
	g.await(time.Minute, "d to have the log", func() bool { return g.d.own().Commit == g.a.own().Commit })
	t.Log("d was sent", *sent>>10, "KiB")
	g.require(*sent < missedBytes*9/8, "d was sent %d KiB, of which it lacked %d", *sent>>10, missedBytes>>10)
}

// Its round trips take far longer than a paced pull pays for at the least, and vary by more than is put up with as noise.
func TestADistantFollowerGainsOnTheLog(t *testing.T) {
	const away = 20 * time.Second
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.keepLoading(5<<10, 20*time.Millisecond)
	g.crash(g.e)
	g.Run(away)
	g.varyDelay(500*time.Millisecond, func(to protocol.Node) bool { return to == g.e.host.Node })
	g.start(g.e)
	t.Log("it took", g.await(2*away, "e to catch up", g.e.votes)) // the least rate gains half a second in each
}

// varyDelay makes the frames to some nodes later, by a time that is drawn ten times a second.
func (g *group) varyDelay(most time.Duration, delayed func(to protocol.Node) bool) {
	late := g.Between(0, most)
	g.Conditions.InOrder = true
	g.Latency = func(from, to protocol.Node) time.Duration {
		usual := roundTripsMS[from.Site][to.Site] * time.Millisecond / 2
		if delayed(to) {
			return usual + late
		}
		return usual
	}
	g.After(100*time.Millisecond, func() { g.varyDelay(most, delayed) })
}
