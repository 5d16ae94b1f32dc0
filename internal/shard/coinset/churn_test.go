package coinset

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A meter is a directory that only counts what is written to it.
type meter struct {
	storage.FS
	written int64
}

type meteredFile struct {
	storage.File
	meter *meter
}

func (m *meter) Create(string) (storage.File, error) { return meteredFile{meter: m}, nil }
func (*meter) Rename(_, _ string) error              { return nil }
func (*meter) List() ([]string, error)               { return nil, nil }
func (meteredFile) Sync() error                      { return nil }
func (meteredFile) Close() error                     { return nil }

func (f meteredFile) WriteAt(b []byte, _ int64) (int, error) {
	f.meter.written += int64(len(b))
	return len(b), nil
}

// A churn uses a set as a shard does, keeping the number of coins level.
type churn struct {
	set          *Set
	dir          storage.FS
	coins, swaps uint64
	batch        [2][batchSwaps]protocol.Hash

	cp            storage.Checkpoint
	peakDiskBytes int64 // when a save is written and the blobs before it are not yet removed
}

const batchSwaps = 250

// newChurn starts from the first coins of the random series.
func newChurn(t testing.TB, dir storage.FS, options Options, coins uint64) *churn {
	c := &churn{dir: dir, coins: coins}
	var err error
	c.set, err = found(dir, options, series(coins))
	check(t, err)
	return c
}

func series(coins uint64) func(func(protocol.Hash) bool) {
	return func(yield func(protocol.Hash) bool) {
		for n := uint64(0); n < coins && yield(random(n)); n++ {
		}
	}
}

// swap spends a batch of coins and makes as many, and returns the time spent in the set.
func (c *churn) swap(t testing.TB) time.Duration {
	const stride = 1_000_003 // a prime, so that each coin is spent once in every generation
	spent, made := c.batch[0][:], c.batch[1][:]
	for i := range spent {
		n := c.swaps/c.coins*c.coins + c.swaps%c.coins*stride%c.coins
		spent[i], made[i] = random(n), random(n+c.coins)
		c.swaps++
	}
	start := time.Now()
	c.set.Prefetch(spent)
	c.set.Prefetch(made)
	for i := range spent {
		if !c.set.Remove(&spent[i]) || !c.set.Add(&made[i]) {
			t.Fatalf("swap %d failed", c.swaps)
		}
	}
	check(t, c.set.Maintain())
	return time.Since(start)
}

func (c *churn) save(t testing.TB) { c.finish(t, c.set.Save()) }

func (c *churn) finish(t testing.TB, save storage.Save) {
	both := map[storage.Blob]bool{}
	for _, blob := range c.cp.Blobs {
		both[blob] = true
	}
	c.cp = finish(t, c.dir, save)
	for _, blob := range c.cp.Blobs {
		both[blob] = true
	}
	var bytes int64
	for blob := range both {
		bytes += blob.Size
	}
	c.peakDiskBytes = max(c.peakDiskBytes, bytes)
}
