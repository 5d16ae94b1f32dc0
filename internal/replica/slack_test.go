package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// delay adds a second and a half to the links of some nodes, until restore is called.
func (g *group) delay(nodes ...*node) (restore func()) {
	usual := g.Latency
	g.Latency = func(from, to protocol.Node) time.Duration {
		if slices.Contains(nodes, g.nodes[from.Site]) || slices.Contains(nodes, g.nodes[to.Site]) {
			return usual(from, to) + 1500*time.Millisecond
		}
		return usual(from, to)
	}
	return func() { g.Latency = usual }
}

func TestASlowGroupKeepsItsLeaderAndLaterFailsOverAsFastAsEver(t *testing.T) {
	g := newGroup(t)
	restore := g.delay(g.nodes...)
	g.Run(20 * time.Second)
	terms := len(g.terms)
	g.awaitProgress(10 * time.Second)
	g.Run(30 * time.Second)
	g.require(len(g.terms) == terms, "there were %d more elections", len(g.terms)-terms)

	restore()
	g.Run(35 * time.Second)
	g.require(g.a.leads(), "the best ranked does not lead")
	g.crash(g.a, g.b)
	g.await(800*time.Millisecond, "c to lead", g.c.leads)
}

func TestTwoSlowSitesGiveTheOthersNoSlack(t *testing.T) {
	g := newGroup(t)
	g.delay(g.d, g.e)
	g.Run(10 * time.Second)
	g.require(g.d.self.MajorityTrip > time.Second, "d has not noticed")
	g.require(max(g.a.self.MajorityTrip, g.b.self.MajorityTrip, g.c.self.MajorityTrip) <= 400*time.Millisecond, "the quick majority has slack")
}

func TestACutLinkIsNotASlowOne(t *testing.T) {
	g := newGroup(t)
	for range 10 {
		heal := g.Cut(func(_, _ protocol.Node) bool { return true })
		g.Run(g.Between(time.Second, 3*time.Second))
		heal()
		g.Run(2 * time.Second)
		for _, n := range g.nodes {
			g.require(n.self.MajorityTrip <= 400*time.Millisecond, "%s has a round trip of %v", n, n.self.MajorityTrip)
		}
	}
}

// Bug 182. Site b is dead, and c is near but cannot vote, so the only majority includes a, whose round trips take 1.5 s.
func TestANearSiteThatCannotVoteTakesNoSlackAway(t *testing.T) {
	for name, fault := range map[string]func(g *group){
		"wiped": func(g *group) { g.wipe(g.c) },
		"copy":  func(g *group) { g.c.host.Disk.Restore(g.c.host.Disk.Image()); g.start(g.c) },
		"hung":  func(g *group) { g.c.host.HangDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			g := foundGroup(t, 1, Limits{LogBytes: 256 << 10})
			g.start(g.nodes...)
			g.Run(time.Second)
			g.Delay(world.From(g.a.host.Node), 725*time.Millisecond)
			g.Delay(world.To(g.a.host.Node), 725*time.Millisecond)
			g.Run(5 * time.Second)
			g.crash(g.b)
			fault(g)
			g.Run(time.Second)
			t.Log("it took", g.awaitProgress(20*time.Second))
			g.Run(20 * time.Second)
			terms := len(g.terms)
			g.Run(10 * time.Second)
			g.awaitProgress(5 * time.Second)
			g.require(len(g.terms) == terms, "there were %d more elections", len(g.terms)-terms)
			g.require(name == "hung" || g.c.votes(), "c has not come to vote")
		})
	}
}
