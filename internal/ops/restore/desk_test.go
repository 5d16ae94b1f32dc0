package restore_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

var (
	allDestroyed = restore.Options{Destroyed: restore.Nodes{Sites: 0b11111}}
	shardA       = protocol.Node{Role: protocol.Shard}
)

// A desk is a story that is told to a real store, beside a real cluster's files.
type desk struct {
	*story
	*drill.Backup
	dir     string
	shipped map[backup.Group]int
}

func newDesk(t *testing.T) *desk {
	t.Parallel()
	d := &desk{dir: t.TempDir()}
	d.Backup = must(drill.NewBackup(t.Context(), d.dir, layout, firstCoins*coinValue))
	d.story = storyOf(t, d.Backup.Keys, must(d.Cluster.TrialIssuerKeys())[:2], backup.MachinesOf(d.Cluster, d.Backup.Keys))
	t.Cleanup(func() { storage.RemoveAnchors(storage.MemoryAnchors(), d.Cluster.AnchorPrefix()) })
	return d
}

// base stores the checkpoints, and then an audit. It calls each before it writes a site's.
func (d *desk) base(each ...func(story, protocol.Site) story) *desk {
	d.checkpoints()
	check(d.PutBase(d.Context(), func(to storage.FS, group backup.Group, site protocol.Site) (storage.Checkpoint, error) {
		s, dir := *d.story, newDisk().FS()
		for _, change := range each {
			s = change(s, site)
		}
		cp := s.checkpoint(dir, group)
		for _, blob := range cp.Blobs {
			must(storage.WriteBlob(to, blob.Label, must(storage.ReadBlob(dir, blob, nil))))
		}
		return cp, nil
	}))
	d.shipped = maps.Clone(d.inBase)
	d.audit()
	d.ship()
	return d
}

func (d *desk) ship() []backup.Run {
	for group, entries := range d.entries {
		for _, entry := range entries[d.shipped[group]:] {
			d.Append(group, entry.Data)
		}
		d.shipped[group] = len(entries)
	}
	check(d.Flush(d.Context()))
	return d.Next.Runs
}

// books returns the first issuer's, which have no mint since genesis.
func (d *desk) books(redeemed uint64) restore.Terms {
	return restore.Terms{Supply: money.JSONAmountOf(firstCoins*coinValue - redeemed), Redeemed: money.JSONAmountOf(redeemed), Issuer: d.Cluster.Genesis.Issuer()}
}

// afresh returns the desk as a new run of the program would find it.
func (d *desk) afresh() *restore.Desk {
	fresh := d.Desk
	fresh.Cluster = must(cluster.Load(d.Cluster.Path()))
	return &fresh
}

func (d *desk) delivery(out string) (to restore.Delivery) {
	to.Out = filepath.Join(d.dir, out)
	for site := range to.Anchors {
		to.Anchors[site] = cluster.AnchorsInMemory
	}
	return to
}

func (d *desk) fetch(out string) (nodes []*restore.Fetched) {
	_, nodes, err := d.afresh().Fetch(d.Context(), d.delivery(out))
	check(err)
	return nodes
}

func wantError[T any](t *testing.T, words string) func(T, error) {
	return func(_ T, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("the error is %v, want %q", err, words)
		}
	}
}

func copyDir(from, to string) string {
	check(os.CopyFS(to, os.DirFS(from)))
	for _, secret := range must(filepath.Glob(filepath.Join(to, "*.*"))) {
		check(os.Chmod(secret, 0o600))
	}
	return to
}

func (d *desk) writeClaims(path string, role protocol.Role, p *pay) {
	file := must(os.Create(path))
	defer file.Close()
	must(client.WriteClaims(file, d.Cluster.ClientConfig(must(d.Cluster.Credential(role, "")), 0), func(yield func(client.Claim, error) bool) { yield(client.Claim{Payment: p.raw}, nil) }))
}

// A failingStore takes so many writes. It reports the last as lost, though it has landed.
type failingStore struct {
	store.Store
	left *atomic.Int64
}

var errKilled = errors.New("killed")

func (s failingStore) Put(ctx context.Context, name string, content []byte) error {
	left := s.left.Add(-1)
	if left < 0 {
		return errKilled
	}
	if err := s.Store.Put(ctx, name, content); left > 0 {
		return err
	}
	return errKilled
}

func TestPlanChangesNothingAndBuildChecksWhatItIsGiven(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	d.redeem(7).settled()
	d.ship()
	readOnly := d.afresh()
	readOnly.Store.Store = failingStore{readOnly.Store.Store, new(atomic.Int64)}
	before := len(must(os.ReadDir(d.Offline)))
	if plan := must(readOnly.Plan(ctx, restore.Options{})); plan.Supply != "6393" || len(plan.Unfenced) != 4 || len(must(os.ReadDir(d.Offline))) != before {
		t.Errorf("the plan is %+v", plan)
	}
	wantError[restore.Built](t, "supply is 6393, and not 6400")(d.Build(ctx, allDestroyed, d.books(0)))
	o := restore.Options{Claims: filepath.Join(d.dir, "claims")}
	d.writeClaims(o.Claims, protocol.Auditor, d.transfer(1, d.coinAt(0)))
	wantError[restore.Plan](t, "is not a provider's")(d.Plan(ctx, o))

	terms := d.books(7)
	terms.Hosts = []cluster.Host{{Site: 0, Name: "127.0.0.9"}}
	built := must(d.Build(ctx, allDestroyed, terms))
	if other := shardA.At(1); built.Nodes[shardA].Host != "127.0.0.9" || built.Nodes[other].PeerPort != d.Cluster.Nodes[other].PeerPort {
		t.Errorf("the nodes are at %v", built.Nodes)
	}
}

func TestTrapB13APoisonedBaseIsNotBuiltOn(t *testing.T) {
	d := newDesk(t)
	spent := d.transfer(1, d.unused[firstCoins-1]).Outputs[0]
	d.base(func(s story, site protocol.Site) story {
		if site == 1 {
			s.first = append(slices.Clone(s.first[:firstCoins]), spent)
		}
		return s
	})
	wantError[restore.Built](t, "faulty or stolen")(d.Build(t.Context(), allDestroyed, d.books(0)))
}

func TestTrapB8ALogEndsAtItsGap(t *testing.T) {
	d := newDesk(t).base()
	d.Next.Logs[home] = backup.Log{Last: storage.Position{Index: 9, Term: 1}}
	d.transfer(1, d.coinAt(0)).settled()
	d.ship()
	if plan := must(d.Plan(t.Context(), allDestroyed)); plan.Redone != 0 || len(plan.UnclaimedShares) != 2 || !strings.Contains(plan.Notes[0], "never had entries 3 to 9") {
		t.Errorf("the plan is %+v", plan)
	}
}

func (d *desk) found(self protocol.Node) {
	dir, _, err := node.OpenDir(d.Cluster, self, d.Cluster.DataDir(self))
	check(err)
	defer dir.Close()
	check(roles.Found(dir, self, layout, d.Cluster.Genesis.Digest(), slices.Values(d.first)))
}

func TestTrapB18ARetiredNodeNeverRunsAgain(t *testing.T) {
	d, ctx := newDesk(t).base(), t.Context()
	c, o := d.Cluster, restore.Options{Records: filepath.Join(d.dir, "records"), Destroyed: restore.Nodes{Sites: 0b11000}}
	d.found(shardA)
	for _, self := range slices.DeleteFunc(c.AllNodes(), func(n protocol.Node) bool { return n.Site != 0 || n == shardA }) {
		must(restore.Retire(c, self, "", o.Records, true))
	}
	wantError[restore.Built](t, "are left: shard-0, at sites a, b, c")(d.Build(ctx, o, d.books(0)))

	done := must(restore.Retire(c, shardA, "", o.Records, false))
	record := must(os.ReadFile(done.Record))
	check(os.Remove(done.Record))
	if must(restore.Retire(c, shardA, "", o.Records, false)); !slices.Equal(record, must(os.ReadFile(done.Record))) || done.Unreadable != "" {
		t.Errorf("a second run writes another record, or it is %+v", done)
	}
	if _, err := c.NodeCredential(shardA); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("its credential is left: %v", err)
	}
	if err := node.Run(ctx, node.Options{Cluster: c, Self: shardA, Log: slog.New(slog.DiscardHandler)}); !errors.Is(err, directory.ErrRetired) {
		t.Errorf("starting it gives %v", err)
	}
	dir, _, err := node.OpenDir(c, shardA, c.DataDir(shardA))
	check(errors.Join(err, replica.Vouch(dir), dir.Close()))
	data := storage.OpenReadOnly(c.DataDir(shardA))
	defer data.Close()
	if _, err := roles.Replay(data, roles.Config{Self: shardA, Layout: layout, Genesis: c.Genesis.Digest(), Log: slog.New(slog.DiscardHandler)}); !errors.Is(err, directory.ErrRetired) {
		t.Errorf("after the operator's word, opening the directory gives %v", err)
	}
	must(d.Build(ctx, o, d.books(0)))

	check(os.WriteFile(done.Record, []byte(strings.Replace(string(record), `"barred":false`, `"barred":true`, 1)), 0o600))
	wantError[restore.Plan](t, "no node of this cluster has signed it")(d.Plan(ctx, o))
}

func TestTrapB28TheNewMapKeepsNoJobGenerationOrRetention(t *testing.T) {
	d := newDesk(t)
	old := d.Cluster.Map().Next()
	fork := old.Next()
	fork.Revoked = []string{"1234"}
	added := must(d.Cluster.PlaceMore(old, must(old.NewNodes(protocol.Validator, 1)), nil, 0))
	must(old.Add(added))
	old.Topology.Retention, old.Topology.Goal.Shards = protocol.Retention{Seconds: 1}, []uint16{1}
	m := must(old.ForRestore(5, time.Now(), fork))
	if len(m.Jobs)+len(m.Arriving()) > 0 || m.Topology.Retention.Seconds != 0 || !slices.Equal(m.Revoked, fork.Revoked) || !slices.Equal(m.Topology.Shards, []uint16{1}) || len(m.Nodes) != 25 {
		t.Errorf("the map is %s", m.Encode())
	}
	for name, endpoint := range m.Nodes {
		if endpoint.Generation != clustermap.FirstVersion(5) || m.Knows(name, 0) || m.Roll().FoundedFrom < fork.Version {
			t.Errorf("%s is of generation %d, or an old one still counts", name, endpoint.Generation)
		}
	}
	rival := must(old.ForRestore(6, time.Now(), fork))
	m.Topology.Restores, rival.Topology.Restores = []protocol.Restore{{Build: "1"}}, []protocol.Restore{{Build: "2"}}
	if !d.Cluster.Adopt(m) || d.Cluster.Adopt(rival) {
		t.Error("a node does not take the restored map, or takes that of a rival build")
	}
}
