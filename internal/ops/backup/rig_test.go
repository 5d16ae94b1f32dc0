package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A memory is a store. Its hook runs before each change, and an error from that fails the change, which may have landed anyway.
type memory struct {
	sync.Mutex
	objects map[string][]byte
	hook    func(ctx context.Context, name string) (lands bool, err error)
}

func (m *memory) change(ctx context.Context, name string, do func() error) (err error) {
	m.Lock()
	hook, lands := m.hook, true
	if m.Unlock(); hook != nil {
		lands, err = hook(ctx, name)
	}
	m.Lock()
	defer m.Unlock()
	if lands {
		return cmp.Or(do(), err)
	}
	return err
}

func (m *memory) setHook(hook func(context.Context, string) (bool, error)) {
	m.Lock()
	defer m.Unlock()
	m.hook = hook
}

func (m *memory) Put(ctx context.Context, name string, content []byte) error {
	return m.change(ctx, name, func() error {
		if m.objects[name] != nil {
			return fs.ErrExist
		}
		m.objects[name] = append([]byte{}, content...)
		return nil
	})
}

func (m *memory) Delete(ctx context.Context, name string) error {
	return m.change(ctx, name, func() error { delete(m.objects, name); return nil })
}

func (m *memory) Get(_ context.Context, name string) ([]byte, error) {
	m.Lock()
	defer m.Unlock()
	if m.objects[name] == nil {
		return nil, fs.ErrNotExist
	}
	return m.objects[name], nil
}

func (m *memory) List(_ context.Context, folder string) ([]string, error) {
	m.Lock()
	defer m.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, folder+"/") }), nil
}

func (m *memory) clone() *memory {
	m.Lock()
	defer m.Unlock()
	return &memory{objects: maps.Clone(m.objects)}
}

// A rig stands for a cluster whose logs grow by ten entries a second, on a fake clock. No state machine could load what it serves.
type rig struct {
	*cluster.Cluster
	t          *testing.T
	credential *pki.Credential
	store      *memory
	began      time.Time
	roundTrip  time.Duration

	mu      sync.Mutex
	dropped uint64           // the replicas' logs begin after this entry
	silent  protocol.SiteSet // sites that have vanished
	liars   protocol.SiteSet // sites that alter what they give
	kept    map[protocol.Node]uint64
	told    admin.BackupStatus
	fetched map[string]int // pieces, by label
}

func withRig(t *testing.T, test func(*rig)) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "localhost"})
	}
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := must(cluster.Create(dir, cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, cluster.DefaultBasePort))}))
		credential := must(must(pki.LoadAuthority(c.AuthorityPath())).Issue(protocol.Backup, "test"))
		test(&rig{Cluster: c, t: t, credential: credential, store: &memory{objects: map[string][]byte{}}, began: time.Now(), kept: map[protocol.Node]uint64{}, fetched: map[string]int{}})
	})
}

func (r *rig) set(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *rig) applied() uint64 { return r.appliedAt(time.Now()) }

func (r *rig) appliedAt(t time.Time) uint64 { return 2 + uint64(t.Sub(r.began)/(100*time.Millisecond)) }

// reach reports whether a host lies. It waits in vain for one that has vanished.
func (r *rig) reach(ctx context.Context, h admin.Host) (lies bool, _ error) {
	var silent bool
	if r.set(func() { silent, lies = r.silent.Has(h.Site), r.liars.Has(h.Site) }); silent {
		<-ctx.Done()
	}
	time.Sleep(r.roundTrip + time.Duration(1+h.Site)*time.Millisecond)
	return lies, ctx.Err()
}

func (r *rig) Latest(context.Context) (*clustermap.Map, error) { return r.Map(), nil }

func (r *rig) KeepLog(ctx context.Context, h admin.Host, stored uint64) (span directory.Span, _ error) {
	lies, err := r.reach(ctx, h)
	r.set(func() {
		r.kept[h.Node], span = stored, directory.Span{Base: max(r.dropped, storage.Origin.Index), Applied: r.applied(), Leads: h.Site == 4}
	})
	if lies {
		span.Applied += 1000
	}
	return span, err
}

func trueEntry(g Group, index uint64) []byte { return fmt.Append(nil, g, " ", index) }

func inForm(form admin.Form, content []byte) []byte {
	if sum := sha256.Sum256(content); form == admin.Sum {
		return sum[:]
	}
	return content
}

func (r *rig) Run(ctx context.Context, h admin.Host, form admin.Form, after, through uint64) ([]byte, error) {
	lies, err := r.reach(ctx, h)
	run := storage.Run{After: storage.Position{Index: after, Term: 1}}
	for index := after + 1; index <= through; index++ {
		if run.Entries = append(run.Entries, storage.Entry{Term: 1, Data: trueEntry(Group{h.Role, h.Group}, index)}); lies {
			run.Entries[0].Data = []byte("forged")
		}
	}
	return inForm(form, storage.AppendRun(nil, run)), err
}

// Each checkpoint has a volume that never changes, a file that only its site has and that never changes, and a head.
func (r *rig) Borrow(ctx context.Context, h admin.Host, _ uint64) (directory.Loan, error) {
	_, err := r.reach(ctx, h)
	loan := directory.Loan{At: storage.Position{Index: r.applied(), Term: 1}}
	for _, label := range []string{"volume-1-to-2", "coins-" + h.Site.String(), fmt.Sprint("head-", loan.At.Index)} {
		content := h.At(0).String() + label
		loan.Blobs = append(loan.Blobs, storage.Blob{Label: label, Size: int64(len(content)), Sum: xxhash.Sum64String(content)})
	}
	return loan, err
}

func (r *rig) Piece(ctx context.Context, h admin.Host, form admin.Form, blob storage.Blob, _ int64) ([]byte, error) {
	lies, err := r.reach(ctx, h)
	content := []byte(h.At(0).String() + blob.Label)
	if lies {
		content[0]++
	}
	if form == admin.Content {
		r.set(func() { r.fetched[blob.Label]++ })
	}
	return inForm(form, content), err
}

func (r *rig) Audit(ctx context.Context, h admin.Host) (admin.Audited, error) {
	_, err := r.reach(ctx, h)
	return admin.Audited{Number: r.applied(), Balanced: true}, err
}

func (*rig) SitesLead() (time.Duration, bool) { return 0, true }

func (r *rig) Tell(_ context.Context, _ admin.Host, status admin.BackupStatus) error {
	r.set(func() { r.told = status })
	return nil
}

// ship starts a backup, and returns a way to kill it, which gives the error with which it may have ended before.
func (r *rig) ship(baseEvery time.Duration) (kill func() error) { return r.shipFrom(r, baseEvery) }

func (r *rig) shipFrom(nodes Nodes, baseEvery time.Duration) (kill func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		ended <- Ship(ctx, Config{Cluster: r.Cluster, Credential: r.credential, Nodes: nodes, Store: r.store, Log: slog.New(slog.DiscardHandler), BaseEvery: baseEvery, BytesPerSecond: 1 << 20})
	}()
	kill = sync.OnceValue(func() error { cancel(); return <-ended })
	r.t.Cleanup(func() { kill() })
	return kill
}

func (r *rig) reader() Reader { return Reader{r.store, r.credential.Trust, r.Genesis.Digest()} }
func (r *rig) newest() Record { return must(r.reader().Newest(context.Background())) }

func (r *rig) status() (status admin.BackupStatus) {
	r.set(func() { status = r.told })
	return status
}

func (r *rig) wantTrouble(words string) {
	r.t.Helper()
	if said := strings.Join(r.status().Troubles, "\n"); !strings.Contains(said, words) || words == "" && said != "" {
		r.t.Fatalf("the backup's troubles are %q, where %q was expected", said, words)
	}
}

// problems does all of [Verify] that needs no state machine. It also compares each log with the truth, from the newest base on.
func (r *rig) problems(reader Reader) (histories []*history, _ error) {
	ctx := context.Background()
	v := &verifier{replayer: replayer{Reader: reader}, progress: func(string) {}, checked: map[Ref]bool{}}
	records, err := v.checkIndex(ctx)
	if err == nil {
		histories, err = v.checkBases(ctx, records, 0)
	}
	if err = errors.Join(append(v.Problems, err)...); err != nil {
		return nil, err
	}
	for _, h := range histories {
		at := max(min(h.Checkpoints[0].At.Index, h.Checkpoints[1].At.Index), storage.Origin.Index)
		for _, listed := range h.runs {
			for i, entry := range must(reader.run(ctx, listed)).Entries {
				if index := listed.After.Index + uint64(i) + 1; index > at+1 || !bytes.Equal(entry.Data, trueEntry(h.group, index)) {
					return nil, fmt.Errorf("%s has %q after entry %d", h.group, entry.Data, at)
				} else {
					at = max(at, index)
				}
			}
		}
		if at < h.Closing {
			return nil, fmt.Errorf("the log of %s ends at %d, before the base closes at %d", h.group, at, h.Closing)
		}
	}
	return histories, nil
}

func (r *rig) wantWhole() []*history {
	r.t.Helper()
	histories, err := r.problems(r.reader())
	if err != nil {
		r.t.Fatal(err)
	}
	return histories
}

func (r *rig) wantCurrent() {
	r.t.Helper()
	newest := r.newest()
	for group, log := range newest.Logs {
		if behind := r.applied() - log.Last.Index; !log.Ended && (behind > 50 || time.Since(newest.CurrentAt) > 5*time.Second || r.status().BehindMS > 5000) {
			r.t.Fatalf("%s is %d entries behind; the store is current at %s, and the status says %d ms", group, behind, newest.CurrentAt, r.status().BehindMS)
		}
	}
}

func (r *rig) setShards(shards ...uint16) { r.Adopt(r.withShards(r.Map(), shards...)) }

func (r *rig) withShards(m *clustermap.Map, shards ...uint16) *clustermap.Map {
	next := m.Next()
	for _, number := range next.Topology.Shards {
		if !slices.Contains(shards, number) {
			next.NextShard = max(next.NextShard, number+1)
		}
	}
	next.Topology.Shards, next.Topology.Goal.Shards = shards, shards
	maps.DeleteFunc(next.Nodes, func(n protocol.Node, _ cluster.Endpoint) bool { return !next.Topology.Has(n) })
	for _, node := range next.Topology.Nodes(protocol.Shard) {
		port := 30000 + 2*(int(node.Group)*protocol.Sites+int(node.Site))
		next.Nodes[node] = cmp.Or(next.Nodes[node], cluster.Endpoint{Host: "localhost", PeerPort: port, AdminPort: port + 1})
	}
	return next
}

func hostOf(g Group, site protocol.Site) admin.Host { return admin.Host{Node: g.at(site)} }

// shipper returns one that does nothing by itself.
func (r *rig) shipper() *shipper {
	return &shipper{Config: Config{Credential: r.credential, Nodes: r, Store: r.store}, reader: r.reader(), limiter: rate.NewLimiter(rate.Inf, 0)}
}
