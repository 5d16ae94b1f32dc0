//go:build long || race

package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestOutcomesAreDeletedOnlyByACutThatHasWaitedItsDay(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest, AdmissionWindowSeconds: 8, OutcomeBucketSeconds: 1, TrialDaySeconds: 1})
	p := c.payment(coins[:1], 1, noteValue)
	paid, _ := c.send(p, c.key)
	paid()
	reason := func() api.Reason {
		result, _ := c.client.Submit(c.ctx, p.Encode())
		return result.Reason
	}

	text, err := os.ReadFile(c.Config.Path())
	c.check(err)
	c.check(os.WriteFile(c.Config.Path(), []byte(strings.Replace(string(text), "[tunables]", "[tunables]\noutcome_retention_seconds = 1", 1)), 0o644))
	coordinators := c.Config.NodesOf(protocol.Coordinator)
	c.Kill(coordinators...)
	c.check(c.Restart(coordinators...))
	c.check(c.WaitReady(c.ctx))
	c.await("the outcome is older than the file's period", func() bool {
		if got := reason(); got != api.Reason_REASON_SETTLED {
			t.Fatalf("with the period in the file, the payment is %v", got)
		}
		return time.Now().Unix() > p.Expiry+8
	})
	var notice strings.Builder
	root := Root()
	root.SetArgs([]string{"map", "--cluster", c.Config.Path()})
	root.SetOut(io.Discard)
	root.SetErr(&notice)
	if c.check(root.ExecuteContext(c.ctx)); !strings.Contains(notice.String(), "kestrel change retention 7d") {
		t.Errorf("the operator is told %q", notice.String())
	}

	c.run("change retention 7s")
	c.await("the outcome is deleted", func() bool { return reason() == api.Reason_REASON_TOO_OLD_TO_SAY })
	if said := c.run("change retention forever"); said != "Outcomes are kept for ever.\n" {
		t.Errorf("the command says %q", said)
	}
}

func TestACutOfTheRetentionCanBeTriedSeenAndCalledOff(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	for _, period := range []string{"30", "30m", "0", "0d", "1.5d", "99999999999999999999d"} {
		c.refused("change retention "+period, "is not a period")
	}
	c.refused("change retention 30s", "at least 7 days")
	c.refused("change retention 167h --dry-run", "at least 7 days")
	if said := c.run("change retention 30d --dry-run"); !strings.Contains(said, "that expired before") || len(c.status().Jobs) > 0 {
		t.Errorf("the dry run says %q, and leaves the jobs %v", said, c.status().Jobs)
	}
	c.run("change retention 30D")
	var status health.Status
	c.await("the cluster is healthy", func() bool { status = c.status(); return status.Level == health.Healthy })
	if len(status.Jobs) != 1 || !strings.Contains(status.Jobs[0].String(), "older than 30 days): waiting; it takes effect within 1 day") {
		t.Fatalf("the status has the jobs %v", status.Jobs)
	}
	c.run(fmt.Sprint("change call-off ", status.Jobs[0].Number))
	if said := c.run("change retention"); said != "Outcomes are kept for ever.\n" {
		t.Errorf("afterwards the command says %q", said)
	}
}
