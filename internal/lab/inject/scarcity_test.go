package inject

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestTheSiteThatIsRobbedBesideTwoLostOnesIsTheNextToLead(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: site.String()})
	}
	nodes, err := cluster.Place(layout, hosts, cluster.DefaultBasePort)
	if err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes})
	if err != nil {
		t.Fatal(err)
	}
	shard := protocol.Node{Role: protocol.Shard}
	ranking := c.Ranking(shard)
	// The last three sites lead one group each, so the first takes over two.
	leaders := []protocol.Node{{Role: protocol.Coordinator, Site: ranking[2]}, shard.At(ranking[3]), {Role: protocol.Shard, Group: 1, Site: ranking[4]}}
	sites, _ := SitesToStrike(c, fault.RobbedTwoSites, leaders)
	if want := []protocol.Site{ranking[2], ranking[3], ranking[0]}; !slices.Equal(sites[:3], want) {
		t.Errorf("the sites are %v, want %v first", sites, want)
	}
}
