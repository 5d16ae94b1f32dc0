package coinset

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
)

// The set is large enough for each worker to map memory of its own, and its journal has lost its first blobs.
func TestAnyNumberOfWorkersLoadsTheSameSet(t *testing.T) {
	dir, options := world.NewDisk(1).FS(), Options{PartBits: 4, JournalAllowanceBytes: 1}
	c := newChurn(t, dir, options, 300_000)
	defer c.set.Close()
	for c.set.saved.dropped == 0 {
		for range 40 {
			c.swap(t)
		}
		c.save(t)
	}
	for _, workers := range []int{1, 2, 5, 1<<options.PartBits + 1} {
		loaded, err := open(dir, c.cp, options, workers)
		check(t, err)
		for part := range 1 << options.PartBits {
			check(t, loaded.Check(part))
			if !slices.Equal(loaded.Part(part), c.set.Part(part)) {
				t.Fatalf("with %d workers, part %d has other coins, or has them in other positions", workers, part)
			}
		}
		// No page may belong to two parts, or be both free and in use.
		used := churn{set: loaded, coins: c.coins, swaps: c.swaps}
		for used.swaps < c.swaps+c.coins/2 {
			used.swap(t)
		}
		for part := range 1 << options.PartBits {
			check(t, loaded.Check(part))
		}
		loaded.Close()
	}
}
