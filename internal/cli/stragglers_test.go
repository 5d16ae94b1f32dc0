//go:build long

package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func startTwoShards(t *testing.T) changing {
	c, _ := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}})
	c.await("the cluster is whole", func() bool { return c.Whole(c.ctx) })
	return c
}

func TestADrainEndsThoughAFollowerAnswersAndHearsNoPeer(t *testing.T) {
	c := startTwoShards(t)
	defer c.WAN.CutWhere(func(from, to protocol.Node) bool { return to == nodeNamed("shard-1-e") && from.Role != protocol.Map })()
	c.check(c.Change(c.ctx, "drain-shard", "1"))
	c.says("audit --json", `"balanced":true`)
}

func TestADrainEndsThoughTheMapsLeaderCannotReachTheCoordinator(t *testing.T) {
	c := startTwoShards(t)
	var leaders []health.Report
	c.await("the map has a leader", func() bool {
		leaders = slices.DeleteFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Node.Role != protocol.Map || !r.Leads() })
		return len(leaders) == 1
	})
	defer c.WAN.Cut(wan.Nodes(leaders[0].Node), wan.Nodes(c.Config.NodesOf(protocol.Coordinator)...))()
	c.check(c.Change(c.ctx, "drain-shard", "1"))
}

func TestAMoveOutlivesTheReplacementOfTheAuthority(t *testing.T) {
	c := startTwoShards(t)
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprintf("change move-replica shard-0-e %s --no-wait --json --base-port %d", local.Host, c.SparePort()))), &job))
	c.run(fmt.Sprintf("bundle --host %s --out %s --anchors %s", local.Host, c.Config.Dir(), c.Anchors))
	c.check(c.AwaitMap(c.ctx))
	c.Stop(c.Config.AllNodes()...)
	c.run("authority replace " + string(c.trust().Issuing()))
	c.check(c.Restart(c.Config.AllNodes()...))
	c.check(c.StartArriving())
	c.await("the move is done", func() bool {
		c.check(errors.Join(c.Crashes()...))
		m, err := c.Config.ReadMap(nodeNamed("shard-0-a"))
		return err == nil && m.Nodes[nodeNamed("shard-0-e")].Generation == job.Number
	})
}

func TestANodeWhoseJobWasCalledOffLeavesItsPortsAlone(t *testing.T) {
	c, node := startTwoShards(t), nodeNamed("shard-2-a")
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprint("change add-shard --no-wait --json --base-port ", c.SparePort()))), &job))
	c.run(fmt.Sprintf("bundle --host %s --out %s --anchors %s", local.Host, c.Config.Dir(), c.Anchors))
	c.check(c.AwaitMap(c.ctx))
	at := c.Config.Endpoint(node)
	c.run(fmt.Sprint("change call-off ", job.Number))
	successor, err := at.Listen(at.AdminPort)
	c.check(err)
	defer successor.Close()
	c.run(fmt.Sprintf("node --name %s --generation %d", node, job.Number))
}

func TestADrainEndsThoughNoReplicaOfTheMapReachesTheCoordinatorsLeader(t *testing.T) {
	c := startTwoShards(t)
	var leaders []health.Report
	c.await("the coordinator's leader has no reason to move", func() bool {
		leaders = slices.DeleteFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Node.Role != protocol.Coordinator || !r.Leads() })
		return len(leaders) == 1 && leaders[0].Node.Site == c.Config.Ranking(leaders[0].Node)[0]
	})
	defer c.WAN.Cut(wan.Nodes(leaders[0].Node), wan.Nodes(c.Config.NodesOf(protocol.Map)...))()
	c.check(c.Change(c.ctx, "drain-shard", "1"))
}
