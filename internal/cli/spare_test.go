//go:build long

package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

var oneChecker = protocol.Layout{Validators: 1, Checkers: 1, Coordinators: 1, Shards: 1, PartBits: 2}

func TestPaymentsSettleWithoutWhateverTheStatusCallsSpare(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: oneChecker})
	defer c.WAN.Cut(wan.Nodes(oneChecker.Nodes(protocol.Validator)...), wan.Nodes(oneChecker.Nodes(protocol.Checker)[1:]...))()
	var status health.Status
	c.await("the status names the blocked ways, and spares a site", func() bool {
		text, _ := c.Kestrel(c.ctx, "status", "--json")
		return json.Unmarshal(text, &status) == nil && strings.Contains(fmt.Sprint(status.Problems), "validator-0-a to checker-0-b") && status.Reboots.Sites[1].MayReboot
	})
	if status.Level != health.Degraded || status.SitesToSpare != 0 {
		t.Errorf("the status is %s: %s", status.Level, status.Summary)
	}
	if _, err := c.Kestrel(c.ctx, "status", "--may-reboot", "a"); err == nil {
		t.Error("site a may reboot")
	}
	c.refused("credential revoke checker-0-a", "cannot spare")
	m, reports, err := c.Admin.SurveyWays(c.ctx, surveyTimeout)
	c.check(err)
	for i := range reports {
		reports[i].JustStarted = false
	}
	if plan := m.PlanRestarts(0, reports, func(r health.Report) bool { return r.Node.Site == 0 }); plan.Next != clustermap.AwaitSites {
		t.Errorf("the next step of an upgrade is: %s %s", plan.Next, plan.Site)
	}
	c.await("the map's leader would refuse too", func() bool {
		revoke := clustermap.Command{Verb: clustermap.Revoke, Serial: nodeNamed("checker-0-a").Serial(0)}
		return !slices.ContainsFunc(m.Evidence(revoke, c.Reports(c.ctx)), func(r health.Report) bool { return r.Checker != nil && r.Node.Site > 0 })
	})
	c.await("sites b and c may reboot", func() bool {
		_, err := c.Kestrel(c.ctx, "status", "--may-reboot", "b,c")
		return err == nil
	})
	c.Stop(c.At(1, 2)...)
	c.wantConfirmed("without sites b and c", c.passOn(coins[:5]), time.Minute)
}

func TestPaymentsSettleOnceTheFirstCheckersAreReplaced(t *testing.T) {
	layout := oneChecker
	layout.Checkers = 3
	c, coins := startQuiet(t, cluster.Plan{Layout: layout})
	c.await("the status is healthy", func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") })
	old := layout.Nodes(protocol.Checker)[:2*protocol.Sites]
	for _, node := range old {
		c.run("credential revoke " + node.String())
	}
	c.await("they have stopped", func() bool { return !slices.ContainsFunc(old, c.Running) })
	c.wantConfirmed("afterwards", c.passOn(coins[:5]), time.Minute)
}
