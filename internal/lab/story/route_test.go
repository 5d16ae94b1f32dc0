package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The stories in this file are about how long it takes to find a leader, on the reference network.

// leadingSite leads every group in them.
const leadingSite protocol.Site = 2

// A steadyLoad has every site's validator settle a payment every 5 ms.
type steadyLoad struct {
	longest [protocol.Sites]time.Duration // of the waits for any answer
	refused [protocol.Sites]int
}

func newLoadedCluster(t *testing.T) (*cluster, *steadyLoad) {
	r := newClusterWith(t, server.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, 1, 3, 0, 4}})
	var unspent coins
	for _, in := range r.coins[1:] {
		for range 1000 {
			unspent = append(unspent, r.coin(1))
		}
		r.pay(coins{in}, unspent[len(unspent)-1000:])
	}
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	load := new(steadyLoad)
	var pay func()
	pay = func() {
		for site := range protocol.Site(protocol.Sites) {
			host, sent, swap := r.Host(validator.At(site)), r.Now(), r.swap(unspent[:1], coins{r.coin(1)})
			unspent = unspent[1:]
			host.Do(func() {
				host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) {
					if load.longest[site] = max(load.longest[site], r.Now()-sent); a != protocol.Confirmed {
						load.refused[site]++
					}
				}, nil)

			})
		}
		r.After(5*time.Millisecond, pay)
	}
	pay()
	r.World.Run(2 * time.Second)
	return r, load
}

// expect checks that some sites have confirmed every payment within a limit.
func (l *steadyLoad) expect(t *testing.T, limit time.Duration, sites ...protocol.Site) {
	t.Helper()
	t.Log("longest waits", l.longest)
	for _, site := range sites {
		if l.longest[site] > limit || l.refused[site] > 0 {
			t.Errorf("at site %s a payment waited %v, and %d were refused", site, l.longest[site], l.refused[site])
		}
	}
}

func TestPlannedHandOverDelaysNoPaymentByMuch(t *testing.T) {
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
			load.expect(t, 250*time.Millisecond, 0, 1, 2, 3, 4)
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
	r := newClusterWith(t, server.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, 1, 3, 0, 4}})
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
