//go:build long || race

package story

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

// One replica's memory is wrong (it lacks a coin) while two sites are away. The alarm is up
// and it is outvoted two to one, yet the two that return may fetch its checkpoint. Then it has a
// majority, and the two sound replicas erase themselves.
func TestADivergedReplicaIsNoSource(t *testing.T) {
	defer func() { clusterSeed, startsLate = 1, func(protocol.Node) bool { return false } }()
	odd := protocol.Node{Role: protocol.Shard, Group: left, Site: 2}
	away := []protocol.Node{odd.At(0), odd.At(1)}
	startsLate = func(n protocol.Node) bool { return slices.Contains(away, n) }
	lost, runs := 0, 40
	for clusterSeed = 1; clusterSeed <= uint64(runs); clusterSeed++ {
		r := newClusterWith(t, roles.Config{Replica: replica.Limits{LogBytes: 4000}}, odd)
		own := slices.DeleteFunc(slices.Clone(r.coins), func(h protocol.Hash) bool { return layout.ShardOf(&h) != left })
		victim, coin := own[len(own)-1], r.coins[1]
		if coin == victim {
			coin = r.coins[2]
		}
		for range 60 { // so that the two fall behind the log
			next := r.coin(100)
			r.expect(r.swap(coins{coin}, coins{next}), protocol.Confirmed)
			coin = next
		}
		r.World.Run(3 * time.Second)
		if !r.member(odd).Report().Replica.Diverged {
			t.Fatal("no alarm")
		}
		for _, n := range away {
			r.Host(n).Start() // with their own, sound disks
		}
		r.World.Run(5 * time.Second)
		for range 20 {
			next := r.coin(100)
			r.pay(coins{coin}, coins{next})
			coin = next
			r.World.Run(time.Second)
		}
		var held []int64
		for site := range protocol.Site(protocol.Sites) {
			held = append(held, r.member(odd.At(site)).Report().Shard.Coins)
		}
		balanced := r.balanced()
		if answer := r.pay(coins{victim}, coins{r.coin(100)}); answer != protocol.Confirmed {
			if lost++; lost == 1 {
				t.Logf("seed %d: a good coin is answered %d (InputAbsent is %d); audit balanced: %v; coins at the five sites: %v",
					clusterSeed, answer, protocol.InputAbsent, balanced, held)
			}
		}
		r.Close()
	}
	if lost > 0 {
		t.Errorf("the coin was lost at all five sites in %d of %d seeds", lost, runs)
	}
}
