package scale

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// BenchmarkLarge counts the frames and bytes of layouts for millions of payments a second.
// The count of frames hardly depends on the rate, so that is low.
func BenchmarkLarge(b *testing.B) {
	const rate = 100_000
	for _, layout := range []protocol.Layout{{Validators: 1, Coordinators: 2, Shards: 2}, {Validators: 5, Coordinators: 15, Shards: 20}, {Validators: 35, Coordinators: 15, Shards: 30}, fiveMillion, thousand} {
		for _, placement := range cluster.Placements {
			b.Run(fmt.Sprintf("%d-%d-%d-%s", layout.Validators, layout.Coordinators, layout.Shards, placement), func(b *testing.B) {
				layout.Checkers = 0 // each talks only to its validators, whose gateways are not simulated here
				t := newTrial(b, layout, placement, settledCoinsFor(rate))
				busy, most := t.measureSettledLoad(rate), map[protocol.Role]int{}
				for node, frames := range busy.byNode {
					most[node.Role] = max(most[node.Role], frames)
				}
				for role, frames := range most {
					b.ReportMetric(float64(frames), "busiest-"+role.String()+"-frames/s")
				}
				for name, frames := range busy.frames {
					b.ReportMetric(float64(frames), name+"-frames/s")
				}
				peers := map[protocol.Node]int{}
				for pair := range busy.pairs {
					peers[pair[0]]++
				}
				b.ReportMetric(float64(len(busy.pairs)/2), "pairs")
				b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(peers)))), "peers-of-one-node")
				var bySite []int
				for _, sent := range busy.bytes {
					bySite = append(bySite, sum(sent[:]))
				}
				b.ReportMetric(float64(busy.allBytes())/rate, "wan-B/payment")
				b.ReportMetric(float64(slices.Max(bySite))/rate, "busiest-site-B/payment")
				b.ReportMetric(t.wait(0.5).Seconds()*1e3, "p50-ms")
				b.ReportMetric(t.wait(0.99).Seconds()*1e3, "p99-ms")
			})
		}
	}
}
