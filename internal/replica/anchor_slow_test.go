//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The network keeps giving each site another of the two, while replicas are killed.
func TestAReplicaAndItsCloneNeverBothCount(t *testing.T) {
	for seed := range *seedCount {
		g := newSeededGroup(t, seed)
		var sides uint32
		twin := g.twinOfC(func(site protocol.Site) bool { return sides>>site&1 == 1 })
		for range 40 {
			sides = []uint32{0, 31, g.Rand.Uint32(), g.Rand.Uint32(), g.Rand.Uint32()}[g.Rand.IntN(5)]
			if g.Run(g.Between(0, time.Duration(1+g.Rand.IntN(3)*10)*100*time.Millisecond)); g.Chance(0.2) {
				g.killAndStart(g.nodes[g.Rand.IntN(len(g.nodes))])
			}
		}
		sides = 0
		g.crash(twin)
		g.awaitHealth(20*time.Second, g.nodes[:protocol.Sites]...)
	}
}
