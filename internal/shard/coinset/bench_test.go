package coinset

import (
	"flag"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

var benchCoins = flag.Uint64("coins", 5_000_000, "the size of the set in benchmarks")

// saveSwaps is about how many swaps 16 MB of a shard's log hold.
const saveSwaps = 200_000

// residentBytes returns the most memory that the process has held.
func residentBytes() int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil || runtime.GOOS == "darwin" {
		return usage.Maxrss
	}
	return usage.Maxrss << 10
}

// BenchmarkSwap removes and adds a coin, with the images and saves that this
// causes, but no disk. For the effect of age, give -benchtime 1000000000x.
func BenchmarkSwap(b *testing.B) {
	if b.N == 1 {
		return // the trial run is not worth filling a set for
	}
	dir := &meter{}
	c := newChurn(b, dir, Options{PartBits: 12}, *benchCoins)
	defer c.set.Close()
	dir.written = 0
	var (
		tenths  [10]time.Duration
		longest time.Duration
	)
	b.ResetTimer()
	for c.swaps < uint64(b.N) {
		tenth := c.swaps * 10 / uint64(b.N)
		took := c.swap(b)
		tenths[tenth], longest = tenths[tenth]+took, max(longest, took)
		if c.swaps%saveSwaps == 0 {
			c.save(b)
		}
	}
	for i := range tenths {
		tenths[i] = tenths[i] * 10 / time.Duration(b.N)
	}
	b.Log("a swap in each tenth of the run:", tenths)
	b.ReportMetric(longest.Seconds()*1000, "ms/worst-batch")
	b.ReportMetric(float64(c.set.Bytes())/float64(c.coins), "table-B/coin")
	b.ReportMetric(float64(residentBytes())/float64(c.coins), "resident-B/coin")
	b.ReportMetric(float64(dir.written)/float64(c.swaps), "written-B/op")
	b.ReportMetric(float64(c.peakDiskBytes)/float64(c.coins*32), "peak-disk/set")
}

func BenchmarkHas(b *testing.B) {
	c := newChurn(b, &meter{}, Options{PartBits: 12}, *benchCoins)
	defer c.set.Close()
	for _, present := range []bool{true, false} {
		b.Run(map[bool]string{true: "hit", false: "miss"}[present], func(b *testing.B) {
			batch := c.batch[0][:]
			for n := uint64(0); n < uint64(b.N); n += batchSwaps {
				for i := range batch {
					if batch[i] = random((n + uint64(i)) % c.coins); !present {
						batch[i][31]++
					}
				}
				c.set.Prefetch(batch)
				for i := range batch {
					if c.set.Has(&batch[i]) != present {
						b.Fatalf("Has is not %v", present)
					}
				}
			}
		})
	}
}

// BenchmarkOpen restores a set whose journal has reached its full length.
func BenchmarkOpen(b *testing.B) {
	dir, err := storage.OpenDir(b.TempDir())
	check(b, err)
	defer dir.Close()
	options, start := Options{PartBits: 12}, time.Now()
	c := newChurn(b, dir, options, *benchCoins)
	created := time.Since(start)
	for c.swaps < c.set.roundSwaps() {
		if c.swap(b); c.swaps%saveSwaps == 0 {
			c.save(b)
		}
	}
	c.set.Close()
	for b.Loop() {
		set, err := Open(dir, c.cp, options)
		check(b, err)
		set.Close()
	}
	b.ReportMetric(created.Seconds(), "s/create")
	b.ReportMetric(float64(residentBytes())/float64(c.coins), "resident-B/coin")
}

// BenchmarkTinySet is the life of a set in the simulator, and in the demo.
func BenchmarkTinySet(b *testing.B) {
	coins := slices.Collect[protocol.Hash](series(50))
	for name, options := range map[string]Options{"simulator": {PartBits: 2}, "demo": {PartBits: 12}} {
		dir := world.NewDisk(1).FS()
		cp, err := Create(dir, options, slices.Values(coins))
		check(b, err)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				set, err := Open(dir, cp, options)
				check(b, err)
				set.Close()
			}
		})
	}
}
