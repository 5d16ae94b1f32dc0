package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/node/roles"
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
	r := newClusterWith(t, roles.Config{Ranking: [protocol.Sites]protocol.Site{leadingSite, 1, 3, 0, 4}})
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

// The second group last heard from each replica of the first by way of a follower that has since gone.
func TestCoordinatorLearnsTheOwnersThoughItsDetourIsDead(t *testing.T) {
	r := newCluster(t)
	first, second := protocol.Node{Role: protocol.Coordinator}, protocol.Node{Role: protocol.Coordinator, Group: 1}
	for site := range protocol.Site(protocol.Sites) {
		r.Deliver(first.At(site), second.At(1), protocol.Encode(&protocol.PlacementAsk{}))
	}
	r.World.Run(time.Second)
	r.Host(second.At(1)).Crash()
	r.Filter = func(from, to protocol.Node, frame []byte) bool { // what is left is the direct way to the first group's followers
		return from != second || to != first && protocol.KindOf(frame) != protocol.KindRelay
	}

	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if node != second.At(1) {
			r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
		}
	}
	term := r.member(second).ReplicaReport().Term
	r.World.Run(20 * time.Second)
	if progress := r.member(second).Report().Coordinator.Progress; progress.Goal != 1 || progress.Left > 0 {
		t.Errorf("its progress is %+v", progress)
	}
	if r.member(second).ReplicaReport().Term != term {
		t.Error("it took a change of leader")
	}
}
