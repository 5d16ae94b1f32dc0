package cluster

import (
	"fmt"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestEachPlacementPrefersItsSites(t *testing.T) {
	for _, c := range []struct {
		placement    Placement
		coordinators int
		want         string // the first choice of each coordinator, and then of three shards
	}{
		{Gathered, 5, "cccccccc"},
		{Spread, 10, "aabbccddeecbd"},
		{Spread, 2, "bdcbd"},
		{Spread, 5, "abcdecbd"},
	} {
		layout, got := protocol.Layout{Coordinators: c.coordinators, Shards: 3}, ""
		for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
			if node.Site == 0 {
				got += Leaders{c.placement, DefaultRanking}.RankingOf(layout, node)[0].String()
			}
		}
		if got != c.want {
			t.Errorf("%s with %d coordinators: got %s, want %s", c.placement, c.coordinators, got, c.want)
		}
	}
}

func TestTheSurvivorsShareTheLeadersOfAnyTwoSites(t *testing.T) {
	for _, groups := range [][2]int{{5, 0}, {5, 5}, {10, 5}, {10, 10}, {20, 40}} {
		layout := protocol.Layout{Coordinators: groups[0], Shards: groups[1]}
		for lost := range protocol.Sites * protocol.Sites {
			gone := protocol.SetOf(protocol.Site(lost/protocol.Sites), protocol.Site(lost%protocol.Sites))
			led := map[protocol.Site]int{}
			for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if ranking := (Leaders{Spread, DefaultRanking}).RankingOf(layout, node); node.Site == 0 {
					led[slices.DeleteFunc(ranking[:], gone.Has)[0]]++
				}
			}
			// The busiest survivor may lead an eighth more than its share, rounded up.
			share := float64(groups[0]+groups[1]) / float64(len(led))
			for site, n := range led {
				if float64(n) >= share*9/8+1 {
					t.Errorf("with %v groups and without %s, site %s leads %d", groups, fmt.Sprintf("%05b", gone), site, n)
				}
			}
		}
	}
}

func TestSpreadLeadersShareNoHostIfASiteHasEnough(t *testing.T) {
	layout, leaders := protocol.Layout{Validators: 10, Coordinators: 25, Shards: 25}, Leaders{Spread, DefaultRanking}
	nodes, err := leaders.Place(layout, hostsAtEachSite(10), DefaultBasePort)
	if err != nil {
		t.Fatal(err)
	}
	led := map[string]protocol.Node{}
	for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
		if host := nodes[node].Host; leaders.RankingOf(layout, node)[0] == node.Site {
			if other, taken := led[host]; taken {
				t.Errorf("%s leads both %s and %s", host, other, node)
			}
			led[host] = node
		}
	}
}

func hostsAtEachSite(n int) (hosts []Host) {
	for site := range protocol.Site(protocol.Sites) {
		for i := range n {
			hosts = append(hosts, Host{Site: site, Name: fmt.Sprint(site, i)})
		}
	}
	return hosts
}
