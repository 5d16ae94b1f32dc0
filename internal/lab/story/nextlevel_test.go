//go:build nextlevel

package story

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica"
)

// Package nextlevel runs these stories inside a release that has two levels.

// restartFromACheckpoint leaves the node with a map of the base level.
func (r *cluster) restartFromACheckpoint(node protocol.Node) {
	host := r.Host(node)
	host.Do(r.member(node).Replica().SaveSoon)
	r.World.Run(3 * time.Second)
	host.Kill()
	if err := host.Start(); err != nil {
		r.Fatal(err)
	}
}

// Trap A1. The nodes see the rise at different moments, and the replicas replay the switch from different checkpoints.
func TestNextLevelIsReachedInAnyOrderWithNoDifference(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newClusterWith(t, roles.Config{Replica: replica.Limits{CheckpointBytes: 4 << 10}}), rand.New(rand.NewPCG(seed, 0))
			r.showLevel(release.Oldest, everyNode...)
			r.payRound()
			r.wantGroupsAt(release.Oldest)
			asleep := protocol.Site(1 + random.IntN(protocol.Sites-1))
			topology := layout.Topology()
			topology.Level = release.Newest
			for _, node := range everyNode {
				if host := r.Host(node); node.Site == asleep {
					host.Kill()
				} else {
					r.After(time.Duration(random.Int64N(int64(4*time.Second))), func() {
						host.Do(func() { host.Process().(interface{ SetTopology(*protocol.Topology) }).SetTopology(&topology) })
					})
				}
			}
			for until := r.Now() + 12*time.Second; r.Now() < until; {
				r.payRound()
			}
			for _, node := range everyNode { // trap A5
				if node.Site == asleep {
					if err := r.Host(node).Start(); err != nil {
						t.Fatal(err)
					}
				}
			}
			r.wantGroupsAt(release.Newest)
			for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
				if random.IntN(3) == 0 {
					r.restartFromACheckpoint(node)
				}
			}
			r.showLevel(release.Newest, everyNode...)
			r.wantGroupsAt(release.Newest)
			if r.payRound(); !r.balanced() {
				t.Error("the audit does not balance")
			}
		})
	}
}

func TestNextLevelIsKeptByAGroupWhoseLeadersMapIsOld(t *testing.T) {
	r := newCluster(t)
	replicas := layout.Nodes(protocol.Coordinator, protocol.Shard)
	r.showLevel(release.Newest, replicas...)
	r.payRound()
	for _, node := range replicas {
		r.restartFromACheckpoint(node)
	}
	r.wantGroupsAt(release.Newest)
	r.payRound() // whose messages are of the old kinds
	r.wantGroupsAt(release.Newest)
}

func TestNextLevelKindsAreSentFiveSecondsAfterTheRise(t *testing.T) {
	r := newCluster(t)
	r.showLevel(release.Newest, validator)
	r.World.Run(4 * time.Second)
	if answer := r.pay(r.coins[1:2], coins{r.coin(100)}); answer != protocol.Confirmed {
		t.Fatalf("after four seconds the answer is %d", answer)
	}
	r.World.Run(time.Second)
	swap := r.swap(r.coins[2:3], coins{r.coin(100)})
	if answer := r.submit(swap); answer != protocol.Unavailable {
		t.Fatalf("coordinators whose maps are old gave the answer %d to the new kind", answer)
	}
	r.showLevel(release.Newest, everyNode...)
	r.World.Run(10 * time.Second)
	if answer := r.submit(swap); answer != protocol.Confirmed {
		t.Fatalf("once they have the map the answer is %d", answer)
	}
}
