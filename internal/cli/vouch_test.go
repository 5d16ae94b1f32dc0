//go:build long || race

package cli

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func (c changing) reboot(sites ...protocol.Site) {
	c.t.Helper()
	c.check(c.CutPower(c.At(sites...)...))
	c.check(c.Restart(c.At(sites...)...))
}

// bundleAMove begins to move a replica, and writes its bundle without naming a place for its anchors.
func (c changing) bundleAMove(replica string) (job health.Job) {
	c.t.Helper()
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprintf("change move-replica %s %s --no-wait --json --base-port %d", replica, local.Host, c.SparePort()))), &job))
	c.run("bundle --host " + local.Host + " --out " + c.Config.Dir())
	c.check(c.AwaitMap(c.ctx))
	return job
}

// It runs the command that the status gives. The map has no majority either, and one of the site's replicas is moving.
func TestTheWordForASiteEndsTheWaitAfterItsReboot(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	before := c.passOn(coins[:10])
	c.wantConfirmed("before", before, 30*time.Second)
	job := c.bundleAMove("shard-0-c")
	c.Kill(c.At(3, 4)...) // so the move cannot end
	c.check(c.StartArriving())
	c.await("the new host has the state", func() bool {
		reports := c.Admin.GatherAt(c.ctx, c.Config.Map().Arriving())
		return len(reports) == 1 && reports[0].Copy != nil && reports[0].Copy.Complete
	})
	c.reboot(2)

	var command []string
	c.await("the status asks for the word", func() bool {
		command = regexp.MustCompile("`kestrel (vouch --cluster [^`]*)`").FindStringSubmatch(c.statusText())
		return command != nil
	})
	c.refused("vouch --site c", "nothing has changed")
	c.refused("vouch --site d --current-and-only-copy", "no replica at site d answers")
	if got := c.outcomes(c.passOn(coins[10:11]), 2*time.Second); got["confirmed"] > 0 {
		t.Fatal("a rebooted site made a majority on nobody's word")
	}
	said := c.run(command[1])
	for _, name := range []string{"coordinator-0-c", "map-0-c", "shard-0-c", fmt.Sprint("shard-0-c.", job.Number)} {
		if !strings.Contains(said, name+" counts again") {
			t.Errorf("the word did not reach %s:\n%s", name, said)
		}
	}
	c.wantConfirmed("afterwards", append(before, c.passOn(coins[11:])...), 30*time.Second)
}

func TestASiteThatChoosesDurableAnchorsNeedsNoWordAndPassesTheChoiceOn(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	c.refused("anchors data --site c", "is running")
	c.Stop(c.At(2)...)
	c.run("anchors data --site c")
	c.check(c.Restart(c.At(2)...))
	c.await("two sites may be rebooted", func() bool {
		_, err := c.Kestrel(c.ctx, "status", "--may-reboot", "a,b")
		return err == nil
	})
	c.refused("status --may-reboot a,b,c", "do not reboot a and b and c")
	if sites := c.status().Reboots.Sites; !slices.Equal(sites[1].Anchors, []string{"memory"}) || !slices.Equal(sites[2].Anchors, []string{"data"}) {
		t.Errorf("the status has %+v", sites)
	}

	job := c.bundleAMove("shard-0-c")
	c.check(c.StartArriving())
	c.check(c.Await(c.ctx, job.Number))
	c.check(c.WaitReady(c.ctx))

	c.Kill(c.At(3, 4)...)
	c.reboot(2)
	c.wantConfirmed("after the reboot", c.passOn(coins), 30*time.Second)
}
