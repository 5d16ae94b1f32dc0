package admin

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestAJobWaitsOnlyAWhileForNodesThatNeverLearnOfIt(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		m := b.cluster.Map().Next()
		m.Jobs = []*clustermap.Job{{Number: m.Version, Nodes: b.cluster.NodesOf(protocol.Shard), Step: clustermap.Announcing, Announced: m.Version}}
		b.machine = must(clustermap.Open(m.Checkpoint()))
		b.report = func(node protocol.Node) health.Report {
			if node.Site >= protocol.Majority {
				return health.Report{Node: node, MapVersion: m.Version - 1}
			}
			return health.Report{Node: node, MapVersion: m.Version}
		}
		leader := b.start(0, 1, 2, 3, 4)[0]
		for _, want := range []clustermap.Step{clustermap.Announcing, clustermap.Spreading} {
			time.Sleep(timing.Recover * 9 / 10)
			if job := leader.Client.cluster.Map().Jobs[0]; job.Step != want {
				t.Errorf("got %s, want it %s", job.Summary(), want)
			}
		}
	})
}
