//go:build long && findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/timing"
)

// Bug 94. The leading site and the next each lose large requests, of different sizes. The coordinator and the shards then leave
// those sites one after the other, at two or three seconds a step. Which seeds pass ten changes with the code, so this looks for the first.
func TestALargePaymentSettlesInTimeBesideTwoSitesThatLoseDifferentSizes(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 600; clusterSeed++ {
		r := newGatheredCluster(t)
		r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
		r.payPatiently(3, 4)
		r.World.Run(time.Second)
		r.Filter = func(from, to protocol.Node, frame []byte) bool {
			first := (from.Site == leadingSite) != (to.Site == leadingSite) && len(frame) > 1801
			return protocol.KindOf(frame).Lane() != protocol.Loose || !first && (to.Site != successorSite || len(frame) <= 1000)
		}
		r.World.Run(r.Between(0, timing.GiveUp))
		var made coins
		for range 300 {
			made = append(made, r.coin(1))
		}
		if answer, took := r.insist(r.coins[1:2], made, 3*timing.Recover); answer != protocol.Confirmed || took > timing.Recover {
			t.Fatalf("seed %d: after %v the payment has the answer %d", clusterSeed, took, answer)
		}
		r.Close()
	}
}
