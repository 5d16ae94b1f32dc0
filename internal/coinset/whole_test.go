package coinset

import (
	"testing"
	"time"
)

// BenchmarkWholeSnapshot takes one snapshot. Run it with -benchtime 1x.
func BenchmarkWholeSnapshot(b *testing.B) {
	c := newChurn(b, &meter{}, Options{PartBits: 12}, *benchCoins)
	defer c.set.Close()
	c.save(b)
	start := time.Now()
	save, err := c.set.SaveWhole()
	check(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1000, "ms/pause")
	b.ReportMetric(float64(residentBytes())/float64(c.coins), "resident-B/coin")
	c.finish(b, save)
	b.ReportMetric(float64(c.peakDiskBytes)/float64(c.coins*32), "peak-disk/set")
}
