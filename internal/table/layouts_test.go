package table

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"
)

type layout struct {
	has, add, remove func(*[32]byte) bool
	prefetch         func([][32]byte)
	pool             *pool
}

// BenchmarkLayouts fills each layout with 50 million records, swaps 20 million,
// and reports the time for each record of every step. Run it with -benchtime 1x.
func BenchmarkLayouts(b *testing.B) {
	const records, swaps = 50_000_000, 20_000_000
	for _, name := range []string{"dense", "inline"} {
		b.Run(name, func(b *testing.B) {
			inline, dense := new(Inline), New[[32]byte](Options{PartBits: 12, GrowthPercent: 6})
			l := layout{inline.Has, inline.Add, inline.Remove, inline.Prefetch, &inline.pool}
			if name == "dense" {
				l = layout{
					func(r *[32]byte) bool { _, ok := dense.Find(r); return ok },
					func(r *[32]byte) bool { _, ok := dense.Add(r); return ok },
					func(r *[32]byte) bool { _, ok := dense.Remove(r); return ok },
					dense.Prefetch, &dense.pool,
				}
			}
			defer l.pool.close()
			spent, batch := map[string]time.Duration{}, make([][32]byte, 250)
			step := func(name string, first int, do func(*[32]byte) bool, want bool) {
				for i := range batch {
					for w := range 4 {
						x := uint64((first+i)*4+w+1) * 0x9e3779b97f4a7c15
						x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
						x = (x ^ x>>27) * 0x94d049bb133111eb
						binary.LittleEndian.PutUint64(batch[i][8*w:], x^x>>31)
					}
				}
				start := time.Now()
				l.prefetch(batch)
				for i := range batch {
					if do(&batch[i]) != want {
						b.Fatal(name, first+i)
					}
				}
				spent[name] += time.Since(start)
			}
			for n := 0; n < records; n += len(batch) {
				step("fill", n, l.add, true)
			}
			b.ReportMetric(float64(spent["fill"])/records, "ns/fill")
			delete(spent, "fill")
			for n := 0; n < swaps; n += len(batch) {
				step("hit", n+swaps, l.has, true)
				step("miss", n+3*records, l.has, false)
				step("remove", n, l.remove, true)
				step("add", n+records, l.add, true)
			}
			for name, d := range spent {
				b.ReportMetric(float64(d)/swaps, fmt.Sprint("ns/", name))
			}
			b.ReportMetric(float64(l.pool.bytes())/records, "B/record")
		})
	}
}
