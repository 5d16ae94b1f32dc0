//go:build long

package released

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestAClusterOfTheReleaseAddsCheckersWhileItRuns(t *testing.T) {
	released := written(t)
	ctx, c := start(t, released.dir)
	kestrel := todays(t, released.dir)
	warns := func() bool {
		m, _ := c.Admin.Latest(ctx)
		return strings.Contains(fmt.Sprint(m.Diagnose(c.Reports(ctx)).Problems), "add-checker")
	}
	if _, err := c.Begin(ctx, "add-checker"); !warns() || !strings.Contains(fmt.Sprint(err), "upgrade finalise") {
		t.Fatalf("before the upgrade is finalised, adding checkers gives %v, and the status warns: %t", err, warns())
	}
	kestrel.run("upgrade", "status", "--wait")
	kestrel.run("upgrade", "finalise")
	job, err := c.Begin(ctx, "add-checker")
	if err != nil {
		t.Fatal(err)
	}
	added, mints := make(chan error, 1), uint64(0)
	go func() { added <- c.Await(ctx, job.Number) }()
	for ; len(added) == 0; mints++ {
		released.issue("mint", "1")
	}
	if err := <-added; err != nil || warns() || len(c.Config.NodesOf(protocol.Checker)) != 2*protocol.Sites {
		t.Fatalf("the job ended with %v, and the status warns: %t", err, warns())
	}
	wantService(ctx, t, c, released, minted+mints, redeemed)
	if !slices.ContainsFunc(c.Reports(ctx), func(r health.Report) bool { return r.Checker != nil && r.Checker.Stamped > 0 }) {
		t.Error("no checker has stamped anything")
	}
}
