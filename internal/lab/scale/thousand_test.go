package scale

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The layout for five million payments a second and four billion coins, and one with a node on each of 1,000 small machines.
var (
	fiveMillion = protocol.Layout{Validators: 20, Checkers: 10, Coordinators: 50, Shards: 50}
	thousand    = protocol.Layout{Validators: 50, Checkers: 29, Coordinators: 50, Shards: 70}
)

// BenchmarkMapAndStatus measures what every node and every operator of the largest clusters must handle.
func BenchmarkMapAndStatus(b *testing.B) {
	for _, layout := range []protocol.Layout{fiveMillion, thousand} {
		b.Run(fmt.Sprint(len(cluster.FirstNodes(layout))), func(b *testing.B) {
			layout.PartBits = 14
			plan := cluster.Plan{Layout: layout, Nodes: map[protocol.Node]cluster.Endpoint{}}
			var reports []health.Report
			for _, node := range cluster.FirstNodes(layout) {
				endpoint, report := cluster.Endpoint{Host: node.String() + ".example", PeerPort: 7400, AdminPort: 7401}, health.Report{Node: node, Ready: true}
				switch {
				case node.Role == protocol.Validator:
					endpoint.APIPort, report.Validator = 7402, &health.Validator{Checker: "checker-0-a"}
				case node.Role == protocol.Checker:
					report.Checker = new(health.Checker)
				case node.Site == 0:
					report.Replica = &health.Replica{State: health.Leading, Witness: true}
				default:
					report.Replica = &health.Replica{State: health.Following, Witness: true}
				}
				plan.Nodes[node], reports = endpoint, append(reports, report)
			}
			c, err := cluster.Create(b.TempDir(), plan)
			if err != nil {
				b.Fatal(err)
			}
			began := time.Now()
			if status := c.Map().Diagnose(reports); !status.Settling {
				b.Fatalf("a sound cluster has the problems %+v", status.Problems)
			}
			pings, most := 0, 0
			for _, r := range reports {
				needed := len(r.MayNeed(reports))
				pings, most = pings+needed, max(most, needed)
			}
			b.ReportMetric(time.Since(began).Seconds()*1e3, "status-ms")
			b.ReportMetric(float64(pings), "pings")
			b.ReportMetric(float64(most), "pings-of-one-node")
			b.ReportMetric(float64(len(cluster.EncodeCopy(c.Map()))), "map-B")
		})
	}
}
