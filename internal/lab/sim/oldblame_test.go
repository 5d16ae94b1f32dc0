package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
)

// Bug 240. A follower repeats its leader's blame of a shard. One that read old heartbeats kept the shards' leaders changing.
func TestAFollowerIgnoresWhatItsLeaderSaidOfTheShardsLongAgo(t *testing.T) {
	d := newDrama(t, 1, nil)
	group := d.cluster.groups[0]
	follower := group[slices.IndexFunc(group, func(n *node) bool { return !n.leads() })]
	r := follower.server().Replica()
	pause.inject(d.injector, d.cluster.groups[1])
	d.expect("miss its shard", patience, func() bool { return r.Overdue() != 0 })
	d.Delay(world.To(follower.Node), 15*time.Second)
	d.World.Run(15 * time.Second)
	known := d.RunUntil(patience, func() bool { _, _, known := r.Leader(); return known })
	if !known || r.Overdue() != 0 {
		t.Errorf("the follower hears its leader: %t, and takes it to say %+v", known, r.Overdue())
	}
}
