//go:build long || tooling

package restore_test

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestTrapB3OnlyOneBuildOfALedgerIsEverFetched(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	first, second := must(d.afresh().Build(ctx, allDestroyed, d.books(0))), must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	bundle := d.fetch("bundle")[0].Bundle
	if got := must(bundle.RestoreOf(shardA)); got.Build != second.Build || first.Build == second.Build || first.Nodes[shardA].Generation >= got.Version {
		t.Errorf("after builds %s and %s, the bundle is of %+v", first.Build, second.Build, got)
	}
	data := storage.OpenReadOnly(bundle.DataDir(shardA))
	defer data.Close()
	must(directory.ReadFirst(data, shardA, bundle.Genesis.Ledger(second.Build)))
	wantError[directory.First](t, "another build")(directory.ReadFirst(data, shardA, bundle.Genesis.Ledger(first.Build)))
	wantError[restore.Built](t, "restored already")(d.afresh().Build(ctx, allDestroyed, d.books(0)))

	// The restored cluster is lost before it has a backup. What it settled comes back by claims.
	again := restore.Options{FromBuild: second.Build, Claims: filepath.Join(d.dir, "claims")}
	d.time = second.LogTime
	d.writeClaims(again.Claims, protocol.Provider, d.transfer(1, d.coinAt(0)))
	wantError[restore.Built](t, "could still settle")(d.afresh().Build(ctx, again, d.books(0)))
	again.Destroyed = allDestroyed.Destroyed
	if third := must(d.afresh().Build(ctx, again, d.books(0))); third.Redone != 1 || len(d.fetch("third")[0].Bundle.Map().Topology.Restores) != 2 {
		t.Errorf("the build from a build is %+v", third.Plan)
	}
	wantError[restore.Built](t, "restored already")(d.afresh().Build(ctx, again, d.books(0)))
}

func TestTrapB26NeitherASecondStoreNorASecondOfflineAllowsASecondBuild(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	otherOffline, otherStore := d.afresh(), d.afresh()
	otherOffline.Offline = copyDir(d.Offline, filepath.Join(d.dir, "offline"))
	otherStore.Store.Store = must(store.Open(copyDir(filepath.Join(d.dir, "backup"), filepath.Join(d.dir, "second")), store.S3Options{}, false))
	must(otherOffline.Build(ctx, allDestroyed, d.books(0)))
	must(otherStore.Build(ctx, allDestroyed, d.books(0)))
	must(d.afresh().Build(ctx, allDestroyed, d.books(0)))
	d.fetch("bundle")
	for _, other := range []*restore.Desk{otherOffline, otherStore} {
		if _, _, err := other.Fetch(ctx, d.delivery("other")); err == nil || len(must(filepath.Glob(filepath.Join(d.dir, "other/nodes/*")))) > 0 {
			t.Errorf("a dropped build is fetched: %v", err)
		}
		wantError[restore.Built](t, "restored already")(other.Build(ctx, allDestroyed, d.books(0)))
	}
}

func TestTrapB24ASecondFetchGivesEmptyReplicas(t *testing.T) {
	d := newDesk(t).base()
	must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	for i, out := range []string{"first", "first", "second"} {
		for _, n := range d.fetch(out) {
			_, missing := os.Stat(filepath.Join(n.Bundle.DataDir(n.Node), cluster.FoundingMarker))
			if n.Kept != (i == 1) || n.Node.Role.HasLog() && (n.Empty != (i == 2) || n.Empty != (missing != nil)) {
				t.Errorf("fetch %d gives %+v, whose leave to found is: %v", i+1, n, missing)
			}
		}
	}
}

func TestUnpackInstallsAllOfABundle(t *testing.T) {
	d := newDesk(t).base()
	must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	to := d.delivery("bundle")
	to.Archive = filepath.Join(d.dir, "archive")
	_, _, err := d.afresh().Fetch(t.Context(), to)
	host, owners := filepath.Join(d.dir, "host"), map[protocol.Role]cluster.Owner{}
	for _, role := range protocol.NodeRoles {
		owners[role] = cluster.Owner{User: -1, Group: -1}
	}
	check(errors.Join(err, must(cluster.OpenBundle(to.Out, host)).Install(owners)))
	for _, pattern := range []string{"*", "nodes/*/*", "nodes/*/*/*"} {
		if got, want := must(fs.Glob(os.DirFS(host), pattern)), must(fs.Glob(os.DirFS(to.Out), pattern)); !slices.Equal(got, want) {
			t.Errorf("the host has %v, and the bundle %v", got, want)
		}
	}
}

func TestBuildAndFetchCanBeKilledAtEveryWrite(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	var nodes []*restore.Fetched
	for _, step := range []func(*restore.Desk) error{
		func(at *restore.Desk) (err error) { _, err = at.Build(ctx, allDestroyed, d.books(0)); return err },
		func(at *restore.Desk) (err error) { _, nodes, err = at.Fetch(ctx, d.delivery("bundle")); return err },
	} {
		for writes, err := int64(0), errKilled; err != nil; writes++ {
			at, left := d.afresh(), new(atomic.Int64)
			left.Store(writes)
			at.Store.Store = failingStore{at.Store.Store, left}
			if err = step(at); err != nil && !errors.Is(err, errKilled) || err == nil && writes == 0 {
				t.Fatalf("with %d writes: %v", writes, err)
			}
		}
	}
	for _, n := range nodes {
		must(n.Bundle.NodeCredential(n.Node))
		if _, missing := os.Stat(filepath.Join(n.Bundle.DataDir(n.Node), cluster.FoundingMarker)); n.Node.Role.HasLog() && missing != nil {
			t.Errorf("%s has lost its leave to found", n.Node)
		}
	}
}

// Trap B14 is the first run, without which the base is not whole. Trap B10 is the sealed file, which no replay reads.
func TestTrapB16EveryDamagedObjectIsNamed(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	d.transfer(1, d.coinAt(0)).settled()
	d.pass(200)
	first := d.base().Next.Runs
	d.transfer(1, d.coinAt(0)).settled()
	second := d.ship()
	d.ship()
	names := slices.Concat(must(d.Store.Store.List(ctx, "objects")), must(d.Store.Store.List(ctx, "index"))[:2])
	for _, name := range names {
		path := filepath.Join(d.dir, "backup", name)
		sound := must(os.ReadFile(path))
		check(os.WriteFile(path, append([]byte{0}, sound...), 0o600))
		wantError[restore.Plan](t, name)(d.Plan(ctx, allDestroyed))
		check(os.Remove(path))
		wantError[restore.Plan](t, name)(d.Plan(ctx, allDestroyed))
		check(os.WriteFile(path, sound, 0o600))
	}
	wantError[restore.Plan](t, "the base needs it")(d.Plan(ctx, restore.Options{EndBefore: []string{first[1].Object.String()}}))
	if plan := must(d.Plan(ctx, restore.Options{EndBefore: []string{second[1].Object.String()}})); len(plan.Lost) != 1 || len(plan.Notes) != 1 {
		t.Errorf("without a shard's last run, the plan is %+v", plan)
	}
}

// This is trap B9 too.
func TestTrapB25AnOldDiskDoesNotOpenInTheNewCluster(t *testing.T) {
	d := newDesk(t).base()
	d.found(shardA)
	must(d.afresh().Build(t.Context(), allDestroyed, d.books(0)))
	d.fetch("bundle")
	bundle := must(cluster.Load(filepath.Join(d.dir, "bundle", cluster.FileName)))
	wantError[node.Checked](t, "the data directory belongs to")(node.Check(node.Options{Cluster: bundle, Self: shardA, DataDir: d.Cluster.DataDir(shardA), Log: slog.New(slog.DiscardHandler)}))
	o := restore.Options{Records: filepath.Join(d.dir, "records")}
	must(restore.Retire(bundle, shardA, "", o.Records, true))
	wantError[restore.Plan](t, "another founding")(d.Plan(t.Context(), o))
}

func TestAPeaksLogIsRedoneWhole(t *testing.T) {
	must(drill.TimeRestore(t.Context(), t.TempDir(), drill.Size{Coins: drill.LeastTimedCoins, Payments: 30_000, Coordinators: 3, Shards: 2}, io.Discard))
}
