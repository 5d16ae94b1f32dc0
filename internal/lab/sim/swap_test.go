//go:build long || tooling

package sim

import (
	"testing"
	"time"
)

// The run's invariants demand that no log has two changes of members beyond its commit index.
func TestTheEndOfAStrandedSwapComesWithItsCommitIndex(t *testing.T) {
	d := newDrama(t, 1, nil)
	d.traffic.mix = []func(){d.traffic.pay}
	for struck, group := range d.cluster.groups[:2] { // the coordinator and the shard
		d.expect("become whole", patience, d.cluster.allWell)
		strandSwap(d.injector, group)
		d.expect("strand a swap", patience, func() bool { return d.result.Paths[strandedSwapPath] > struck })
		d.World.Run(3 * time.Second)
	}
	d.expectService(doubtLimit)
}
