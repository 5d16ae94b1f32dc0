//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

func TestHealingAPartitionEvictsNobody(t *testing.T) {
	for seed := range uint64(20) {
		g := foundGroup(t, seed, Limits{})
		g.start(g.nodes...)
		g.Run(3 * time.Second)
		for site := range protocol.Site(protocol.Sites) {
			g.Limit(world.FromSite(site), 200_000)
		}
		heal := g.isolate(g.d, g.e)
		g.Run(g.Between(time.Second, 20*time.Second))
		heal()
		g.awaitHealth(10*time.Second, g.d, g.e)
		g.Run(5 * time.Second)
		g.require(len(g.terms) == 1, "there was an election")
	}
}

// Its heartbeats pass, so only leading would otherwise show that it cannot deliver entries.
func TestThePreferredSiteMustShowThatItCanDeliverEntries(t *testing.T) {
	for name, spoil := range map[string]func(*group){
		"its lane for entries is stuck": func(g *group) { g.loseLane(world.From(g.a.host.Node), protocol.Ordered) },
		"its jumbo packets are lost":    func(g *group) { g.DropLarge(world.From(g.a.host.Node), 8500) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			spoil(g)
			g.restart(g.a)
			g.Run(3 * (demotionTime + steadyTime))
			g.require(g.b.leads() && len(g.terms) == 2, "the terms were %v", g.terms)
		})
	}
}
