package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const everySite protocol.SiteSet = 1<<protocol.Sites - 1

func (n *node) leakTo(sites protocol.SiteSet) {
	n.cfg.Leaks = func() protocol.SiteSet { return sites }
}

func TestAPreferredSiteThatLosesPacketsDoesNotLeadUntilThatEnds(t *testing.T) {
	g := newGroup(t)
	g.a.leakTo(everySite)
	g.await(300*time.Millisecond, "b to lead", g.b.leads)
	g.require(!g.RunUntil(20*time.Second, g.a.leads), "a was handed the lead again")
	g.a.leakTo(0)
	g.await(12*time.Second, "a to lead", g.a.leads)
}

func TestLossesThatAreNotTheLeadersOwnMoveNobody(t *testing.T) {
	for _, sites := range []protocol.SiteSet{protocol.SetOf(3) | protocol.SetOf(4), everySite} {
		g := newGroup(t)
		for _, n := range g.nodes[1:] {
			n.leakTo(sites)
		}
		g.Run(time.Second)
		g.a.leakTo(sites)
		g.Run(3 * time.Second)
		g.require(len(g.terms) == 1, "with losses to %v the terms were %v", sites, g.terms)
	}
}
