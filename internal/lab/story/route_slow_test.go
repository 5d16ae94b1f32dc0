//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
)

// A payment that is under way waits for the election, and then for one more round. It takes 180 ms without them.
func TestPlannedHandOverCostsOneElectionAndOneRound(t *testing.T) {
	handOverUnderLoad(t, 400*time.Millisecond)
}

func handOverUnderLoad(t *testing.T, limit time.Duration) {
	for name, roles := range map[string][]protocol.Role{
		"coordinators": {protocol.Coordinator},
		"shards":       {protocol.Shard},
		"both":         {protocol.Coordinator, protocol.Shard},
	} {
		t.Run(name, func(t *testing.T) {
			r, load := newLoadedCluster(t)
			for _, node := range layout.Nodes(roles...) {
				if node.Site == leadingSite {
					r.Host(node).Do(r.member(node).HandOver)
				}
			}
			r.World.Run(4 * time.Second)
			load.expect(t, limit, 0, 1, 2, 3, 4)
		})
	}
}

// The validators that are not cut off hold their payments through the election, so none is verified twice.
func TestOnlyAValidatorThatIsCutOffSaysTryAgain(t *testing.T) {
	for name, test := range map[string]struct{ cutOff, others []protocol.Site }{
		"one site":           {[]protocol.Site{leadingSite}, []protocol.Site{0, 1, 3, 4}},
		"two sites together": {[]protocol.Site{leadingSite, 1}, []protocol.Site{0, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			r, load := newLoadedCluster(t)
			inside := func(n protocol.Node) bool {
				return n.Site == test.cutOff[0] || n.Site == test.cutOff[len(test.cutOff)-1]
			}
			heal := r.Cut(world.Links(func(from, to protocol.Node) bool { return inside(from) != inside(to) }))
			r.World.Run(4 * time.Second)
			load.expect(t, 900*time.Millisecond, test.others...)
			for _, site := range test.cutOff {
				if load.longest[site] > 700*time.Millisecond || load.refused[site] == 0 {
					t.Errorf("site %s refused %d payments, and took up to %v", site, load.refused[site], load.longest[site])
				}
			}

			heal()
			r.World.Run(500 * time.Millisecond)
			*load = steadyLoad{}
			r.World.Run(2 * time.Second)
			load.expect(t, 250*time.Millisecond, 0, 1, 2, 3, 4)
		})
	}
}

// Two faulty sites: their coordinators reach their own group and the validators, but no shard.
func TestCoordinatorThatReachesNoShardMakesWay(t *testing.T) {
	r := newClusterWith(t, roles.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, 1, 3, 0, 4}})
	r.Cut(func(from, to protocol.Node) bool {
		return from.Role == protocol.Coordinator && to.Role == protocol.Shard && (from.Site == leadingSite || from.Site == 1)
	})
	for i, limit := range []time.Duration{10 * time.Second, time.Second} {
		began, swap := r.Now(), r.swap(r.coins[i:i+1], coins{r.coin(1)})
		for r.submit(swap) != protocol.Confirmed && r.Now()-began < limit {
			r.World.Run(100 * time.Millisecond)
		}
		if took := r.Now() - began; took >= limit {
			t.Fatalf("payment %d took %v or more", i, took)
		}
		r.World.Run(time.Minute) // in which the preferred sites must not be handed the leadership again
	}
}

// The leader becomes slow and is replaced. Seconds later it passes on the requests that had queued for it, though
// their senders have long gone straight to its successor.
func TestStaleRequestsFromASlowFollowerDrawNoAnswersAway(t *testing.T) {
	r, load := newLoadedCluster(t)
	slow, usual := protocol.Node{Role: protocol.Coordinator, Site: leadingSite}, r.Latency
	r.Latency = func(from, to protocol.Node) time.Duration {
		switch {
		case from != slow && to != slow:
			return usual(from, to)
		case from.Role == to.Role:
			return 300 * time.Millisecond
		}
		return 2 * time.Second
	}
	r.World.Run(2 * time.Second)
	clear(load.longest[:])
	r.World.Run(3 * time.Second)
	load.expect(t, 400*time.Millisecond, 0, 1, 2, 3, 4)
}
