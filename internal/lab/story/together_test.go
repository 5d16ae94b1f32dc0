package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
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

// Bug 630. The blame waits in a thin link's queue, and arrives after its leader has gone.
func TestLateBlameSparesAShardsNextLeader(t *testing.T) {
	r := newGatheredCluster(t)
	var repeats []func()
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		message, _ := protocol.Decode(frame)
		if probe, ok := message.(*protocol.Probe); ok && probe.Blames && to.Role == protocol.Shard {
			repeats = append(repeats, func() {
				r.Host(to).Do(func() {
					if err := r.member(to).Receive(from, frame); err != nil {
						t.Error(err)
					}
				})
			})
		}
		kind := protocol.KindOf(frame)
		return to.Role != protocol.Shard || to.Site != leadingSite || kind != protocol.KindOrders && kind != protocol.KindRelay
	}
	r.requirePayment(1, 3*time.Second)
	r.Filter = nil
	r.World.Run(time.Second)
	before := r.ledFrom(successorSite)
	for _, repeat := range repeats {
		repeat()
	}
	if r.World.Run(time.Second); len(repeats) == 0 || before == 0 || r.ledFrom(successorSite) != before {
		t.Errorf("after %d old frames, the successor leads %d groups of its %d", len(repeats), r.ledFrom(successorSite), before)
	}
}

// The site's replicas start two seconds apart.
func TestGroupsThatAreReadyReturnToThePreferredSiteTogether(t *testing.T) {
	r := newClusterWith(t, roles.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, successorSite, 3, 0, 4}, Replica: replica.Limits{IdleAfter: time.Hour}})
	groups := layout.Coordinators + layout.Shards
	replicas := slices.DeleteFunc(layout.Nodes(protocol.Coordinator, protocol.Shard), func(n protocol.Node) bool { return n.Site != leadingSite })
	for _, node := range replicas {
		r.Host(node).Kill()
	}
	r.World.Run(time.Second)
	for _, node := range replicas {
		if err := r.Host(node).Start(); err != nil {
			t.Fatal(err)
		}
		r.World.Run(2 * time.Second)
	}
	if !r.RunUntil(20*time.Second, func() bool { return r.ledFrom(leadingSite) > 0 }) {
		t.Fatal("no group returned")
	}
	if r.World.Run(150 * time.Millisecond); r.ledFrom(leadingSite) != groups {
		t.Errorf("only %d of %d groups returned with the first", r.ledFrom(leadingSite), groups)
	}
}
