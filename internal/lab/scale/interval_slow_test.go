//go:build long || tooling

package scale

import (
	"testing"

	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// One payment in ten spends change at once. If it reached a shard before the Resolve that frees its coin, it would be retried.
func TestChangeThatIsSpentAtOnceNeedsNoRetry(t *testing.T) {
	const rate = 5000
	for _, placement := range cluster.Placements {
		c := newTrial(t, protocol.Layout{Validators: 1, Coordinators: 10, Shards: 5}, placement, settledCoinsFor(rate))
		retries := func() (n int) {
			for _, node := range c.layout.Nodes(protocol.Coordinator) {
				n += int(c.Host(node).Process().(*server.Server).Report().Coordinator.Retries)
			}
			return n
		}
		if c.measureSettledLoad(rate); retries() > c.submitted/1000 {
			t.Errorf("with %s leaders, %d of %d payments were retried", placement, retries(), c.submitted)
		}
	}
}
