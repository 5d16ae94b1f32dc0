//go:build long || race

package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Two sites are lost for good just after the map has swapped a replica. Three sites still hold all of the shard.
func TestAShardSurvivesTheLossOfTwoSitesJustAfterASwap(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	moving := nodeNamed("shard-0-a")
	job, err := c.Begin(c.ctx, "move-replica", moving.String(), local.Host)
	c.check(err)
	for m := c.Config.Map(); m.Nodes[moving].Generation == 0; m, _ = c.Admin.Latest(c.ctx) {
		time.Sleep(20 * time.Millisecond)
	}
	defer c.WAN.Isolate(wan.Sites(3, 4))()
	c.Kill(c.At(3, 4)...)
	time.Sleep(3 * time.Second) // until the old replica and its peers have all heard of the swap
	c.wantConfirmed("with sites a, b and c", c.passOn(coins[:10]), 40*time.Second)
	if !t.Failed() {
		return
	}
	t.Log(c.statusText())
	for _, line := range []string{
		fmt.Sprint("change call-off ", job.Number), "node --name shard-0-a --generation 0",
		"change move-replica shard-0-d localhost --no-wait", "change move-site d --site d=localhost --no-wait",
	} {
		ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
		output, err := c.Kestrel(ctx, strings.Fields(line)...)
		cancel()
		t.Logf("kestrel %s: %s %v", line, output, err)
	}
	c.wantConfirmed("after all that an operator can do", c.passOn(coins[10:]), 15*time.Second)
}

// The version that retires the old host must be signed at three sites, one of which is the moving replica's.
func TestTheMapSurvivesTheLossOfTwoSitesInTheSwapOfItsOwnReplica(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	moving := nodeNamed("map-0-c")
	job, err := c.Begin(c.ctx, "move-replica", moving.String(), local.Host)
	c.check(err)
	arriving := c.Config.Map().Arriving()
	for votes := len(arriving) == 0; !votes && c.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		votes = slices.ContainsFunc(c.Admin.GatherAt(c.ctx, arriving), func(r health.Report) bool { return r.Replica != nil && r.Replica.Votes() })
	}
	c.Kill(c.At(3, 4)...)
	c.check(c.Await(c.ctx, job.Number))
	c.run("credential limit default 0")
}
