//go:build long

package released

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

// The store is of level 1, and its last seconds come back by claims, which have tails.
func TestAnUpgradeCanBeRolledBackAfterARestore(t *testing.T) {
	dir := unpackArchive(t, founded)
	kestrel, told, store := todays(t, dir), readRecord(t, dir), "file://"+dir+"/store"
	released := program{t, buildCommit(t, "1bac1a95") + "/kestrel", dir}
	kestrel.run("restore", "build", "--from", store, "--claims", "claims", "--retired", "records", "--destroyed", "a,b,c",
		"--supply", fmt.Sprint(minted+told.MintedLater-redeemed), "--redeemed", fmt.Sprint(redeemed))
	if err := os.RemoveAll(dir + "/nodes"); err != nil {
		t.Fatal(err)
	}
	if _, err := released.try("", "restore", "fetch", "--from", store, "--out", dir, "--anchors", "memory"); err == nil {
		t.Fatal("the release has fetched bundles that would not wait for their time")
	}
	kestrel.run("restore", "fetch", "--from", store, "--out", dir, "--anchors", "memory")

	ctx, c := start(t, dir)
	if level := c.Config.Map().Topology.Level; level != release.Stamps {
		t.Fatalf("the restore has raised the level to %d", level)
	}
	nodes := c.Config.AllNodes()
	c.Stop(nodes...)
	c.Install(released.path, nodes...)
	if err := errors.Join(c.Restart(nodes...), c.WaitReady(ctx)); err != nil {
		t.Fatal(err)
	}
	wantRestored(ctx, t, c, told)
	released.wantAudit(minted+told.MintedLater, redeemed)
}
