//go:build long || race

package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// It runs the command that the page gives.
func TestFiveMovedSitesStartAgainOnceTheOperatorVouches(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	before := c.passOn(coins[:10])
	c.wantConfirmed("before", before, 30*time.Second)
	page, err := os.ReadFile("../../docs/operating.md")
	c.check(err)
	line := regexp.MustCompile("`kestrel (vouch) --cluster cluster.toml( .*?)`").FindStringSubmatch(string(page))
	vouch := func(node protocol.Node) string {
		return line[1] + strings.Replace(line[2], "shard-0-a", node.String(), 1)
	}

	replicas := c.Config.NodesOf(protocol.Coordinator, protocol.Shard, protocol.Map)
	c.refused(vouch(replicas[0]), "another process is using")
	c.Stop(replicas...)
	for _, node := range replicas {
		dir := c.Config.DataDir(node)
		c.check(os.CopyFS(dir+".new", os.DirFS(dir)))
		c.check(os.RemoveAll(dir))
		c.check(os.Rename(dir+".new", dir))
	}
	c.check(c.CutPower(replicas...)) // or their anchors would show that the copies are current
	c.check(c.Restart(replicas...))
	if got := c.outcomes(c.passOn(coins[10:11]), 5*time.Second); got["confirmed"] > 0 {
		t.Fatal("copies settled a payment on nobody's word")
	}
	c.Stop(replicas...)
	c.refused("vouch --name shard-0-a", "nothing has changed")
	c.refused(vouch(protocol.Node{Role: protocol.Validator}), "is not the data directory")
	for _, node := range replicas {
		c.run(vouch(node))
	}
	c.check(c.Restart(replicas...))
	c.wantConfirmed("afterwards", append(before, c.passOn(coins[11:])...), 30*time.Second)
	if text := c.run("audit --json"); !strings.Contains(text, `"balanced":true`) {
		t.Errorf("the audit says %s", text)
	}
}

func TestNoSiteIsSpareWhileFourReachOnlyTheFifth(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.await("the status is healthy", func() bool { return c.status().Level == health.Healthy })
	for _, r := range c.Reports(c.ctx) {
		if r.Replica != nil && (r.Disk.FreeBytes == 0 || r.Disk.SyncSeconds == 0 || r.Links.RoundTripUS[(r.Node.Site+1)%protocol.Sites] < 30_000) {
			t.Errorf("%s reports %+v and %+v", r.Node, r.Disk, r.Links)
		}
	}
	for _, sites := range [][]protocol.Site{{0, 1, 3, 4}, {1, 3, 4}, {3, 4}} { // site c leads
		c.WAN.Cut(wan.Nodes(c.At(sites[0])...), wan.Nodes(c.At(sites[1:]...)...))
	}
	c.await("the status has no site to spare", func() bool {
		return strings.HasPrefix(c.statusText(), "DEGRADED: Payments are settling, but the loss of one more site")
	})
	if text := c.statusText(); !strings.Contains(text, "cannot talk between the sites a-b, a-d") {
		t.Errorf("the status is:\n%s", text)
	}
}
