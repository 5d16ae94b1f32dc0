package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 117. A leader that was cut off holds 8 MB that nobody else has, and then all five restart. Every site is sound.
// A link carries those bytes to two followers in 14 s, which is added to the 30.
func TestAGroupCommitsInTimeThoughItsNewestLogTakesSecondsToSend(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.Run(time.Second)
	heal := g.isolate(g.a)
	for range 60 {
		g.a.host.Do(func() { g.a.toy.propose(135_000) })
		g.Run(time.Millisecond)
	}
	g.Run(50 * time.Millisecond)
	g.crash(g.nodes...)
	heal()
	for _, n := range g.nodes {
		g.Limit(world.From(n.host.Node), 1_200_000)
	}
	sentBytes := 0
	g.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if from == g.a.host.Node {
			sentBytes += len(frame)
		}
		return true
	}
	g.start(g.nodes...)
	if took := g.awaitProgress(5 * time.Minute); took > 45*time.Second {
		t.Errorf("nothing committed for %v, in which the holder sent %d MB and was at term %d", took, sentBytes/1e6, g.a.own().Term)
	}
}

var holdersFaults = map[string]func(g *group, links world.Links){
	"thin": func(g *group, links world.Links) { g.Limit(links, 48<<10).DropsStale = true },
	"flapping": func(g *group, links world.Links) {
		g.Delay(links.BothWays(), 225*time.Millisecond)
		var flap func()
		flap = func() {
			g.After(time.Second, g.Cut(links))
			g.After(1200*time.Millisecond, flap)
		}
		flap()
	},
}

// waitForAFaultyHolder has the leader log entries of 4 KiB that nobody else gets, and its link then turns bad. One site is lost, and the three sound
// ones restart. They cannot tell that those entries were never committed, so they wait for them. That must take no longer than a limit.
func waitForAFaultyHolder(t *testing.T, fault string, entries int, limit time.Duration) {
	for seed := range uint64(8) { // which of them fail changes with the code
		g := newSeededGroup(t, seed)
		g.idle = true
		g.crash(g.b, g.c, g.d, g.e)
		g.a.host.Do(func() {
			for range entries {
				g.a.toy.propose(4 << 10)
			}
		})
		g.Run(g.Between(time.Second, 2*time.Second))
		holdersFaults[fault](g, world.From(g.a.host.Node))
		g.idle = false
		g.start(g.c, g.d, g.e)
		began := g.Now()
		if g.progresses(5 * time.Minute); g.Now()-began > limit {
			t.Fatalf("with seed %d nothing committed for %v", seed, (g.Now() - began).Round(time.Second))
		}
		t.Log("it took", g.Now()-began)
	}
}

// Bug 118.
func TestThreeSoundSitesDoNotWaitLongForALogBehindAFlappingLink(t *testing.T) {
	withDurableAnchors(t)
	waitForAFaultyHolder(t, "flapping", 250, 10*time.Second)
}

// Bug 118. The link carries one copy of the shorter log in 3 s, and of the longer in 21. Heartbeats take a quarter of it.
func TestALogCrossesItsHoldersThinLinkAboutOnce(t *testing.T) {
	withDurableAnchors(t)
	waitForAFaultyHolder(t, "thin", 40, 10*time.Second)
	waitForAFaultyHolder(t, "thin", 250, 42*time.Second)
}

// The three that fetch a log share its pieces, but none of them may have to wait for another.
func TestAFaultyPeerDoesNotSlowTheFetchingOfALog(t *testing.T) {
	withDurableAnchors(t)
	for _, slow := range []protocol.Site{1, 4} {
		g := foundGroup(t, 1, Limits{})
		g.start(g.nodes...)
		g.await(time.Second, "the first leader", g.a.leads)
		g.crash(g.b, g.c, g.d, g.e)
		g.a.host.Do(func() { g.a.toy.propose(2 << 20) })
		g.Run(time.Second)
		g.Limit(world.From(g.a.host.Node), 1<<20).DropsStale = true
		g.Limit(world.From(g.nodes[slow].host.Node).BothWays(), 64<<10).DropsStale = true
		g.start(g.b, g.c, g.d, g.e)
		t.Log("it took", g.awaitProgress(6*time.Second))
	}
}

// A follower that has restarted knows of no commit among the entries that it shares with the next leader.
func TestAnUncommittedEndThatAllHoldIsNotPulledAgain(t *testing.T) {
	g := foundGroup(t, 1, Limits{})
	g.start(g.nodes...)
	g.await(time.Second, "the first leader", g.a.leads)
	g.idle = true
	g.Run(time.Second)
	g.drop(func(_, to *node, _ message) bool { return to == g.a })
	g.a.host.Do(func() { g.a.toy.propose(1 << 20) })
	entry := g.a.own().Last
	g.Run(100 * time.Millisecond)
	g.restart(g.nodes...)
	g.Filter = nil
	g.require(g.e.raft.Holds(entry) && g.a.own().Commit.Before(entry), "the entry is not at all five, or is known to be committed")
	link := g.Limit(func(_, _ protocol.Node) bool { return true }, 1<<30)
	g.idle = false
	g.awaitHealth(5*time.Second, g.nodes...)
	g.require(link.Carried < 1<<20, "the replicas sent %d bytes", link.Carried)
}
