package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

// ledFrom returns how many groups are led from a site.
func (r *cluster) ledFrom(site protocol.Site) (groups int) {
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if node.Site == site && r.member(node).Leads() {
			groups++
		}
	}
	return groups
}

func TestOnlyGatheredLeadersFollowAnEvictedCoordinator(t *testing.T) {
	for _, spread := range []bool{false, true} {
		r := newClusterWith(t, roles.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, successorSite, 3, 0, 4}, Spread: spread})
		late := protocol.Node{Role: protocol.Coordinator, Site: leadingSite}
		for range 4 { // at once, it would be a silence
			r.Delay(func(from, _ protocol.Node) bool { return from == late }, 100*time.Millisecond)
			r.World.Run(time.Second)
		}
		want := layout.Coordinators + layout.Shards
		if spread {
			want = 1
		}
		if got := r.ledFrom(successorSite); got != want {
			t.Errorf("%d groups moved, and %d should have", got, want)
		}
	}
}
