//go:build long || tooling

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestRandomFaultsDuringFills does the same with an archive that takes seconds to fetch,
// and requires that every replica ends with all of it. Only a blob that the run
// corrupted may be unsound once the fills have ended, since that takes a scrub to find.
func TestRandomFaultsDuringFills(t *testing.T) {
	limits := smallLimits
	limits.TransferBytesPerSecond, limits.ScrubRest = 40_000, time.Second
	for i := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, *firstSeed+i, limits)
			g.archiveBytes = limits.TransferBytesPerSecond / 2
			corrupted := g.injectRandomFaults((*firstSeed+i)%2 == 0)
			deadline := g.Now() + 2*time.Minute
			g.await(30*time.Second, "the fills to end", func() bool { return !slices.ContainsFunc(g.nodes, (*node).fills) })
			for _, n := range g.nodes {
				for _, blob := range n.blobs() {
					g.require(n.sound(blob) || corrupted[file{n, blob.Name()}], "%s lacks %s", n, blob.Name())
				}
			}
			for ; slices.ContainsFunc(g.nodes, (*node).lacksABlob); g.Run(time.Second) {
				g.require(g.Now() < deadline, "a replica still lacks a blob")
			}
		})
	}
}

func TestRandomFaultsWithSlowLoads(t *testing.T) {
	for i := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			g := foundGroup(t, *firstSeed+i, smallLimits)
			g.slowLoads = true
			g.injectRandomFaults((*firstSeed+i)%2 == 0)
		})
	}
}

// With durable anchors no operator is ever needed.
func TestRandomFaultsWithDurableAnchors(t *testing.T) {
	withDurableAnchors(t)
	for _, seed := range randomFaultSeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

// TestRandomFaults throws faults at a group, heals it, and requires that it recovers
// with every entry that was ever applied.
func TestRandomFaults(t *testing.T) {
	for _, seed := range randomFaultSeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}
