//go:build long || race

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// One machine's state goes wrong once. Sites then restart, and go away for longer than the log
// lasts, two at a time at most. No disk is lost. A replica that has been outvoted forgets that
// when it restarts, as do its peers, so it is a source again.
func TestOneWrongStateNeverReplacesAllTheRightOnes(t *testing.T) {
	seeds := []uint64{29, 73, 107} // these failed
	for i := range *seedCount {
		seeds = append(seeds, *firstSeed+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, seed, Limits{LogBytes: 8 << 10, ChunkBytes: 1 << 10})
			g.start(g.nodes...)
			g.Run(2 * time.Second)
			wrongAt := g.Rand.IntN(3)
			for round := range 8 {
				sites := g.Rand.Perm(protocol.Sites)
				away, staying := []*node{g.nodes[sites[0]], g.nodes[sites[1]]}, g.nodes[sites[2]]
				g.crash(away...)
				g.Run(g.Between(2*time.Second, 4*time.Second))
				if round == wrongAt {
					g.await(time.Minute, "a machine", func() bool { return staying.toy != nil })
					g.narrate("%s goes wrong", staying)
					staying.toy.skew++
					staying.host.Do(staying.Replica.SaveSoon)
				}
				if g.Run(g.Between(0, time.Second)); g.Chance(0.3) {
					g.restart(staying)
				}
				g.start(away...)
				g.Run(g.Between(0, 3*time.Second))
			}
			g.RunUntil(20*time.Second, func() bool {
				return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isRight() })
			})
			g.require(slices.ContainsFunc(g.nodes, (*node).isRight), "the wrong state is at all five sites")
		})
	}
}
