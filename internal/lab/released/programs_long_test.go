//go:build long

package released

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/local"
)

// buildRelease builds kestrel and testdata/write from the repository's history, and returns their directory.
func buildRelease(t *testing.T) string {
	tree := t.TempDir()
	const script = `git -C ../../.. archive bccdaaf2 | tar -x -C "$0"
		cp -R testdata/write "$0/cmd"
		go build -C "$0" -trimpath -o bin/ ./cmd/kestrel ./cmd/write`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, tree).CombinedOutput(); err != nil {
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
