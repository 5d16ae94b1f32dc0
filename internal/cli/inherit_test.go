package cli

import (
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestANewHostInheritsNoWordForAnothersDisks(t *testing.T) {
	shard := protocol.Node{Role: protocol.Shard}
	c := &cluster.Cluster{Nodes: map[protocol.Node]cluster.Endpoint{shard: {Host: "old"}}}
	for _, test := range []struct{ chosen, host, want string }{{"data", "old", "data"}, {"data", "new", "memory"}, {"/mnt/anchors", "new", "/mnt/anchors"}} {
		reports := []health.Report{{Node: shard, Disk: &health.Disk{Anchors: test.chosen}}}
		if place, why := inheritedPlace(c, siteHost{shard.Site, test.host}, reports); string(place) != test.want {
			t.Errorf("with %+v it gets %s, %s", test, place, why)
		}
	}
}
