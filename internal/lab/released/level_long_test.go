//go:build long

package released

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/nextlevel"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestTrapA3TheReleasedProgramIsAClientAfterAFinalise(t *testing.T) {
	released := program{t, buildRelease(t) + "/kestrel", t.TempDir()}
	next := program{t, nextlevel.Next.Build(t), released.dir}
	ctx, c := start(t, released.dir)
	nodes := c.Config.AllNodes()
	c.Kill(nodes...)
	c.Install(next.path, nodes...)
	if err := c.Restart(nodes...); err != nil {
		t.Fatal(err)
	}
	next.run("upgrade", "status", "--wait")
	next.run("upgrade", "finalise")
	for slices.ContainsFunc(c.Reports(ctx), func(r health.Report) bool { return r.Level <= release.Newest }) {
		sleep.For(ctx, 100*time.Millisecond)
	}
	released.wallet("issuer", "create", "--no-passphrase")
	released.issue("mint", "700")
	released.wallet("stall", "create", "--no-passphrase")
	sale := released.wallet("issuer", "pay", released.wallet("stall", "request", "tea", "30").URI, "--yes")
	released.wallet("stall", "receive", sale.Receipt)
	released.wantBalance("stall", "default", 30)
	released.issue("redeem", "9")
	released.wantAudit(700, 9)
}
