//go:build long

package released

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// buildRelease is buildCommit for the first release.
func buildRelease(t *testing.T) string { return buildCommit(t, "bccdaaf2") }

// buildCommit builds kestrel and testdata/write from the repository's history, and returns their directory.
func buildCommit(t *testing.T, commit string) string {
	tree := t.TempDir()
	const script = `git -C ../../.. archive "$1" | tar -x -C "$0"
		cp -R testdata/write "$0/cmd"
		go build -C "$0" -tags "$1" -trimpath -o bin/ ./cmd/kestrel ./cmd/write`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, tree, commit).CombinedOutput(); err != nil {
		t.Fatalf("%v (this test needs a clone with its history): %s", err, output)
	}
	return filepath.Join(tree, "bin")
}

// written has the release leave a killed cluster, and returns that program.
func written(t *testing.T) program {
	programs := buildRelease(t)
	released := program{t, programs + "/kestrel", t.TempDir()}
	if output, err := exec.CommandContext(t.Context(), programs+"/write", released.path, released.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return released
}

// These directories are no copies, so nobody vouches for them, and their payments have yet to expire.
func TestOneRestartUpgradesAClusterOfTheRelease(t *testing.T) {
	ctx, c := start(t, written(t).dir)
	wantWhole(ctx, t, c)
}

func TestTheReleasedProgramIsAClientOfAnUpgradedCluster(t *testing.T) {
	released := written(t)
	ctx, c := start(t, released.dir)
	wantService(ctx, t, c, released, minted, redeemed)
}

func TestTheReleasedProgramIsAClientOfANewCluster(t *testing.T) {
	released := program{t, buildRelease(t) + "/kestrel", t.TempDir()}
	ctx, c := start(t, released.dir)
	released.wallet("issuer", "create", "--no-passphrase")
	wantService(ctx, t, c, released, 0, 0)
}

func TestTheSecondReleaseIsAClientOfANewCluster(t *testing.T) { wantAClient(t, "1bac1a95") }
func TestTheThirdReleaseIsAClientOfANewCluster(t *testing.T)  { wantAClient(t, "1952eb96") }

func wantAClient(t *testing.T, commit string) {
	released := program{t, buildCommit(t, commit) + "/kestrel", t.TempDir()}
	ctx, c := start(t, released.dir)
	released.wallet("issuer", "create", "--no-passphrase")
	wantService(ctx, t, c, released, 0, 0)

	token := released.wallet("issuer", "reserve", released.wallet("stall", "address").Address, "50", "--until", "1h").Token
	released.wallet("stall", "take-token", token, "--until", "10m")
	released.wallet("issuer", "receive", released.wallet("stall", "capture", token, "20").Receipt)
	released.wantBalance("stall", "default", 30+20)
	released.wantBalance("issuer", "default", 700-30-9-20)

	released.wallet("heir", "create", "--no-passphrase")
	released.run("issuer", "recover", "--wallet", "heir.wallet")
	released.run("mint", "4", "--wallet", "heir.wallet", "--trial-key", "offline/issuer-1.key", "--trial-key", "offline/issuer-2.key")
	released.wantAudit(700+4, 9)

	// A store that has taken a turn is refused, and not harmed, by a release that would pay without one.
	today := todays(t, released.dir)
	today.wallet("stall", "pay", today.wallet("heir", "address").Address, "1")
	if _, err := released.try("", "wallet", "balance", "--wallet", "stall.wallet"); err == nil || !strings.Contains(err.Error(), "upgrade this program") {
		t.Errorf("the release gives %v", err)
	}
	today.wantBalance("stall", "default", 30+20-1)
}

func TestTheSecondReleaseIsUpgradedOneSiteAtATime(t *testing.T) {
	wantARollingUpgrade(t, "1bac1a95", release.Stamps)
}

func TestTheThirdReleaseIsUpgradedOneSiteAtATime(t *testing.T) {
	wantARollingUpgrade(t, "1952eb96", release.Guards)
}

// wantARollingUpgrade takes each site in turn from a release to today's program. A payment settles while it is down, and again once it is back.
func wantARollingUpgrade(t *testing.T, commit string, level release.Level) {
	released := program{t, buildCommit(t, commit) + "/kestrel", t.TempDir()}
	ctx, c := startAt(t, released.dir, level)
	released.wallet("issuer", "create", "--no-passphrase")
	resume := func(path string, nodes []protocol.Node) {
		c.Install(path, nodes...)
		if err := errors.Join(c.Restart(nodes...), c.WaitReady(ctx)); err != nil {
			t.Fatal(err)
		}
		released.issue("mint", "1")
	}
	c.Kill(c.Config.AllNodes()...)
	resume(released.path, c.Config.AllNodes())
	for site := range protocol.Site(protocol.Sites) {
		c.Stop(c.At(site)...)
		todays(t, released.dir).run("credential", "issue", "provider", "bank-"+site.String())
		released.issue("mint", "1")
		resume("", c.At(site))
		for _, operator := range []program{released, todays(t, released.dir)} {
			for status, err := operator.try("", "status"); status.Level != "healthy"; status, err = operator.try("", "status") {
				if !sleep.For(ctx, time.Second) {
					t.Fatalf("with site %s upgraded, %s says: %v", site, operator.path, err)
				}
			}
		}
	}
	released.wantAudit(1+2*protocol.Sites, 0)
}

// wantService has the released program mint, sell, redeem and audit, with credentials that today's has issued.
func wantService(ctx context.Context, t *testing.T, c *local.Cluster, released program, minted, redeemed uint64) {
	operator := todays(t, released.dir)
	operator.run("credential", "issue", "provider", "new-bank", "--out", "bank.pem")
	operator.run("credential", "issue", "auditor", "new-auditor", "--out", "auditor.pem")
	if err := c.AwaitMap(ctx); err != nil {
		t.Fatal(err)
	}

	released.issue("mint", "700")
	released.wallet("stall", "create", "--no-passphrase")
	sale := released.wallet("issuer", "pay", released.wallet("stall", "request", "tea", "30").URI, "--yes", "--credential", "bank.pem")
	released.wallet("stall", "receive", sale.Receipt, "--site", "d")
	released.wallet("stall", "check")
	released.wantBalance("stall", "default", 30)
	released.issue("redeem", "9")
	released.wantAudit(minted+700, redeemed+9)
	if !released.run("audit", "--credential", "auditor.pem").Balanced {
		t.Error("the new auditor's audit does not balance")
	}
}
