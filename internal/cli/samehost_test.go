//go:build long || race

package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol/health"
)

// The host has restarted, and both processes are started by the same command. The old one has the vote, so it must come first.
func TestBothProcessesOfAMoveWithinAHostCanBeStartedByName(t *testing.T) {
	c := startChanging(t, smallest)
	node := nodeNamed("shard-0-a")
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprintf("change move-replica %s %s --no-wait --json --base-port %d", node, local.Host, c.SparePort()))), &job))
	c.run("bundle --host " + local.Host + " --out " + c.Config.Dir())
	c.check(c.AwaitMap(c.ctx))
	c.Kill(node)

	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	start := func() {
		if _, err := c.Kestrel(ctx, "node", "--name", node.String()); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
	}
	running.Go(start)
	c.await("the old process answers", func() bool {
		if c.Config.Endpoint(node).Generation != 0 {
			t.Fatal("the first command started the new process")
		}
		return slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Node == node })
	})
	running.Go(start)
	c.check(c.Await(c.ctx, job.Number))
}
