//go:build long

package released

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// The last payment comes back by a claim, which has a tail that the release could not read.
func TestAnUpgradeCanBeRolledBackAfterARestore(t *testing.T) {
	released := program{t, buildCommit(t, "1bac1a95") + "/kestrel", t.TempDir()}
	dir := released.dir
	kestrel, store := todays(t, dir), "file://"+dir+"/store"
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 4}
	c, err := local.Start(ctx, local.Options{Dir: dir, Plan: cluster.Plan{Layout: layout, Level: release.Stamps, AdmissionWindowSeconds: 30}})
	check(err)
	defer c.Close()
	kestrel.wallet("issuer", "create", "--no-passphrase")
	kestrel.wallet("stall", "create", "--no-passphrase")
	kestrel.issue("mint", "700")
	kestrel.run("credential", "issue", "backup", "default")

	backup := exec.CommandContext(ctx, kestrel.path, "backup", "run", "--to", store, "--mount-point", "/")
	backup.Dir, backup.Env = dir, append(os.Environ(), commandVariable+"=1", "XDG_CACHE_HOME="+dir, "HOME="+dir)
	check(backup.Start())
	for _, err := kestrel.try("", "backup", "status", "--from", store); err != nil; _, err = kestrel.try("", "backup", "status", "--from", store) {
		if !sleep.For(ctx, time.Second) {
			t.Fatal(err)
		}
	}
	check(backup.Process.Kill())
	backup.Wait()
	sale := kestrel.wallet("issuer", "pay", kestrel.wallet("stall", "request", "tea", "30").URI, "--yes")

	c.Kill(c.EveryNode()...)
	kestrel.wallet("issuer", "claims", "--since", "1h", "--out", "issuer.claims")
	kestrel.run("restore", "build", "--from", store, "--claims", "issuer.claims", "--destroyed", "a,b,c,d,e", "--supply", "700", "--redeemed", "0", "--issuer", kestrel.firstIssuer())
	if _, err := released.try("", "restore", "fetch", "--from", store, "--out", dir, "--anchors", string(c.Anchors)); err == nil {
		t.Fatal("the release has fetched bundles that would not wait for their time")
	}
	kestrel.run("restore", "fetch", "--from", store, "--out", dir, "--anchors", string(c.Anchors))
	check(c.StartRestored(ctx))
	if level := c.Config.Map().Topology.Level; level != release.Stamps {
		t.Fatalf("the restore has raised the level to %d", level)
	}

	nodes := c.Config.AllNodes()
	c.Stop(nodes...)
	c.Install(released.path, nodes...)
	check(c.Restart(nodes...), c.WaitReady(ctx))
	kestrel.wallet("stall", "receive", sale.Receipt)
	kestrel.wantBalance("stall", "default", 30)
	released.wantAudit(700, 0)
}
