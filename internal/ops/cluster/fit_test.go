package cluster

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestTheLargeSizeFitsTwentyHostsAtEachSite(t *testing.T) {
	need := usualNeed(1_000_000)
	need.Coins = 8_000_000_000
	leaders := Leaders{need.Placement(), DefaultRanking}
	if hosts := need.FewestHosts(leaders); leaders.Placement != Spread || need.PartBits() != 16 || hosts == 0 || hosts > 20 {
		t.Errorf("it takes %s leaders, %d part bits and %d hosts", leaders.Placement, need.PartBits(), hosts)
	}
	for name, hosts := range map[string][]Host{"a trial": hostsAtEachSite(20), "production": KeepHostsForCheckers(hostsAtEachSite(20))} {
		need.ShardMemoryBytes = need.ShardMemory(protocol.Layout{}, leaders, hosts)
		layout, hosts, err := need.Fit(protocol.Layout{}, leaders, hosts)
		if err != nil || layout.Shards != 16 || layout.Validators != 16 || layout.Coordinators != 20 {
			t.Fatalf("%s: %+v, with error %v", name, layout, err)
		}
		nodes, err := leaders.Place(layout, hosts, DefaultBasePort)
		if err != nil {
			t.Fatal(err)
		}
		roles := map[string][]protocol.Role{}
		for node, at := range nodes {
			roles[at.Host] = append(roles[at.Host], node.Role)
		}
		for host, has := range roles {
			validator := slices.Contains(has, protocol.Validator)
			if slices.Contains(has, protocol.Shard) != validator || validator && len(has) != 2 {
				t.Errorf("%s: %s runs %v", name, host, has)
			}
		}
		for lost := range protocol.Sites*protocol.Sites + 1 {
			gone, led := protocol.SetOf(protocol.Site(lost/protocol.Sites), protocol.Site(lost%protocol.Sites)), map[string][]protocol.Node{}
			if lost == protocol.Sites*protocol.Sites {
				gone = 0
			}
			for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if ranking := leaders.RankingOf(layout, node); slices.DeleteFunc(ranking[:], gone.Has)[0] == node.Site {
					// Once sites are lost, more coordinators lead at another than it has hosts for them.
					host, most := nodes[node].Host, 1
					if node.Role == protocol.Coordinator {
						most += gone.Len()
					}
					if led[host] = append(led[host], node); len(led[host]) > most {
						t.Errorf("%s: without sites %05b, one host leads %v", name, gone, led[host])
					}
				}
			}
		}
	}
}
