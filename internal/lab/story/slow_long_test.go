//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Every frame takes one to two seconds, and the sites that lead are lost one after the other while a payment is under way.
// One seed in four missed the limit while sound leaders were evicted for a delay that the network alone caused.
func TestASlowClusterEndsDoubtInTimeThoughItsLeadersChange(t *testing.T) {
	const promised = 30 * time.Second
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 150; clusterSeed++ {
		r := newCluster(t)
		r.delayLinks()
		r.World.Run(promised)
		for _, host := range r.Hosts() {
			if n := host.Node; n.Role == protocol.Coordinator && n.Site == 0 {
				r.After(2*time.Second, host.Kill)
			} else if n.Role == protocol.Shard && n.Site == 4 {
				r.After(15*time.Second, host.Kill)
			}
		}
		if answer, took := r.insist(r.coins[1:2], coins{r.coin(100)}, 2*promised); answer != protocol.Confirmed || took > promised {
			t.Fatalf("seed %d: after %v the payment has the answer %d", clusterSeed, took, answer)
		}
	}
}
