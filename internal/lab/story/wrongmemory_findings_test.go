//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The same follower at any other site makes no money, but its own site confirms what the leader rejects.
func TestSpentCoinThatOneFollowerStillHoldsIsNotConfirmedAtItsSite(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	confirmed := 0
	for clusterSeed = 1; clusterSeed <= 10; clusterSeed++ {
		r := onReferenceNetwork(t, gathered)
		coin := r.coins[1]
		r.expect(r.spend(coin, false), protocol.Confirmed)
		r.World.Run(r.Between(time.Second, 2*time.Second))
		r.tableOf(protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: 4}).Add(&coin)
		if r.submitAt(4, r.spend(coin, false)) == protocol.Confirmed {
			confirmed++
		}
		r.Close()
	}
	if confirmed > 0 {
		t.Errorf("the second spend was confirmed in %d of 10 seeds", confirmed)
	}
}
