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

func TestALeaderGetsPastAStragglerBeforeItMakesWay(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		m, moving := newBed(t).cluster.Map().Next(), protocol.Node{Role: protocol.Coordinator, Site: 4}
		m.Jobs = []*clustermap.Job{{Step: clustermap.Announcing, Announced: m.Version}, {Step: clustermap.Copying, Nodes: []protocol.Node{moving}}}
		madeWay := false
		k := Keeper{MakeWay: func() { madeWay = true }}
		for look := range 3 {
			if kept := k.goRound(m, []health.Report{{Node: moving.At(0), Ready: true}}); (len(kept) == 0) != (look > 0) || madeWay != (look > 1) {
				t.Errorf("look %d keeps %d reports, and makes way: %v", look, len(kept), madeWay)
			}
			time.Sleep(timing.Recover)
		}
	})
}
