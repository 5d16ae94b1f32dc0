//go:build long

package cli

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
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
	var leaders []protocol.Node
	c.await("the map has a leader", func() bool {
		leaders = slices.DeleteFunc(c.Leaders(c.ctx), func(n protocol.Node) bool { return n.Role != protocol.Map })
		return len(leaders) == 1
	})
	defer c.WAN.Cut(wan.Nodes(leaders...), wan.Nodes(c.Config.NodesOf(protocol.Coordinator)...))()
	c.check(c.Change(c.ctx, "drain-shard", "1"))
}
