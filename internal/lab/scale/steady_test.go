package scale

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// BenchmarkSteadyWaits is BenchmarkLeaders without the first two seconds, in which the windows are still opening.
func BenchmarkSteadyWaits(b *testing.B) {
	const rate, seconds = 50_000, 4
	for _, placement := range cluster.Placements {
		b.Run(string(placement), func(b *testing.B) {
			t := newTrial(b, protocol.Layout{Validators: 1, Coordinators: 5, Shards: 5}, placement, rate*seconds*coinsEach)
			interval := pace.BatchInterval(t.layout.Shards)
			for _, node := range t.layout.Nodes(protocol.Validator) {
				t.After(t.Between(0, interval), func() { t.keepSubmitting(t.Host(node), rate/protocol.Sites, interval) })
			}
			t.Run(2 * time.Second)
			t.waits = nil
			busy := t.measure((seconds - 2) * time.Second)
			b.ReportMetric(t.wait(0.5).Seconds()*1e3, "p50-ms")
			b.ReportMetric(t.wait(0.99).Seconds()*1e3, "p99-ms")
			b.ReportMetric(float64(busy.allFrames())/(seconds-2), "frames/s")
		})
	}
}
