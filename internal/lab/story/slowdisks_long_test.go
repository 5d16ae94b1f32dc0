//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 125. No site is worse than any other, so no change of leader can help.
func TestEquallySlowDisksStopNoGroup(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for _, syncTime := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		for _, powerCut := range []bool{false, true} {
			for clusterSeed = 1; clusterSeed <= 6; clusterSeed++ {
				r := newCluster(t)
				for _, host := range r.Hosts() {
					host.Disk.SyncTime = syncTime
				}
				r.World.Run(20 * time.Second)
				for _, node := range layout.Nodes(protocol.Coordinator, protocol.Shard) {
					if host := r.Host(node); powerCut {
						host.Crash()
						if err := host.Start(); err != nil {
							t.Fatal(err)
						}
					}
				}
				const limit = 30 * time.Second
				if answer, took := r.insist(r.coins[1:2], coins{r.coin(100)}, limit); answer != protocol.Confirmed || took > limit {
					t.Errorf("seed %d, syncs of up to %v, power cut %v: after %v the answer is %d", clusterSeed, syncTime, powerCut, took, answer)
				}
				r.Close()
			}
		}
	}
}
