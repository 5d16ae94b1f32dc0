package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// A Resolve frees its kept hashes at its end, while the shares that it swaps back pack parts and move records.
// The other shard gets a Resolve for each run, and so frees at once.
func TestFreeingAtTheEndOfAResolveIsLikeFreeingAfterEachRun(t *testing.T) {
	const seeds = 8
	for seed := range uint64(seeds) {
		r, coins, partBits := rand.New(rand.NewPCG(seed, 1)), uint64(32)<<(seed%8), int(seed%3)
		together, apart := withCoins(t, partBits, coins), withCoins(t, partBits, coins)
		for n := range uint64(20) {
			orders := carelessOrders(r, n+1, func(odd uint64) protocol.Hash { return numberedCoin(2*r.Uint64N(coins) + odd) })
			split := *orders
			split.Resolves = nil
			for _, m := range orders.Resolves {
				for _, run := range m.Runs {
					split.Resolves = append(split.Resolves, protocol.Resolve{Batch: m.Batch, Runs: []protocol.Run{run}})
				}
			}
			together.carryOut(together.group(0), loggedAt(release.Newest, orders))
			apart.carryOut(apart.group(0), loggedAt(release.Newest, &split))
			for part := range 1 << partBits {
				for together.set.CheckLater(part); together.set.Checking(); {
					if err := together.set.CheckSome(); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				}
				if !slices.Equal(together.set.Part(part), apart.set.Part(part)) {
					t.Fatalf("seed %d: part %d differs after orders %d", seed, part, n)
				}
			}
			for i := range 2 * coins {
				if h := numberedCoin(i); together.set.Held(&h) != apart.set.Held(&h) {
					t.Fatalf("seed %d: coin %d is held by one shard only", seed, i)
				}
			}
			if together.Digest() != apart.Digest() || together.out.Wrong != nil {
				t.Fatalf("seed %d: the states differ after orders %d (%v)", seed, n, together.out.Wrong)
			}
		}
		together.Close()
		apart.Close()
	}
}
