package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 131. Each site has its own copy of the cluster's file, and here each copy ranks its own site last.
func TestSitesWhoseRankingsDifferElectALeaderAtOnce(t *testing.T) {
	for seed := uint64(1); seed <= 20; seed++ {
		g := newSeededGroup(t, seed)
		for _, n := range g.nodes {
			n.host.Crash()
		}
		g.start(g.nodes...)
		g.Run(100 * time.Millisecond)
		for site, n := range g.nodes {
			for place := range protocol.Sites {
				n.leadership.Ranking[place] = protocol.Site((site + 1 + place) % protocol.Sites)
			}
		}
		g.await(time.Second, "a leader", func() bool { return slices.ContainsFunc(g.nodes, (*node).leads) })
	}
}
