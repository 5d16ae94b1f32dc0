//go:build long

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
)

// Bug 94. Both faulty sites may lead the coordinator and the shards. Unless those leave together, that takes over ten seconds.
func TestALargePaymentSettlesInTimeThoughEachFaultySiteLeadsEachGroup(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	for clusterSeed = 1; clusterSeed <= 200; clusterSeed++ {
		r := newGatheredCluster(t)
		r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
		r.payPatiently(3, 4)
		r.World.Run(time.Second)
		r.Filter = func(from, to protocol.Node, frame []byte) bool {
			kind := protocol.KindOf(frame)
			large := (from.Site == leadingSite) != (to.Site == leadingSite) && kind.Lane() == protocol.Loose && len(frame) > 1801
			return !large && (from.Site != successorSite || kind != protocol.KindLeading && kind != protocol.KindRelay)
		}
		r.World.Run(r.Between(0, timing.GiveUp))
		var made coins
		for range 300 {
			made = append(made, r.coin(1))
		}
		answer, took := r.insist(r.coins[1:2], made, 3*timing.Recover)
		if r.Close(); answer != protocol.Confirmed || took > timing.Recover {
			t.Fatalf("seed %d: after %v the payment has the answer %d", clusterSeed, took, answer)
		}
	}
}
