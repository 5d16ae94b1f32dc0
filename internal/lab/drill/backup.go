package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// A Backup is the store of a cluster that has never run. Its maker writes the checkpoints and the logs.
type Backup struct {
	restore.Desk
	Keys *coinkey.Keys
	// Next is the record that [Backup.Flush] will write.
	Next backup.Record

	credential *pki.Credential
	unlisted   map[backup.Group][]storage.Entry
}

// NewBackup makes the files of a cluster whose genesis has minted so much, and an empty store, in a directory.
func NewBackup(ctx context.Context, dir string, layout protocol.Layout, minted uint64) (*Backup, error) {
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
	}
	nodes, err := cluster.Place(layout, hosts, cluster.DefaultBasePort)
	if err != nil {
		return nil, err
	}
	c, err := cluster.Create(filepath.Join(dir, "cluster"), cluster.Plan{Layout: layout, Nodes: nodes})
	if err != nil {
		return nil, err
	}
	offline, err := cluster.ReadOffline(c.OfflineDir(), c)
	if err == nil && minted > 0 {
		err = offline.StartWith(c, minted)
	}
	if err != nil {
		return nil, err
	}
	keys, keysErr := c.OfflineCoinKeys(c.OfflineDir())
	authority, authorityErr := pki.LoadAuthority(c.AuthorityPath())
	opened, storeErr := store.Open(filepath.Join(dir, "backup"), store.S3Options{}, true)
	if err := cmp.Or(keysErr, authorityErr, storeErr); err != nil {
		return nil, err
	}
	b := &Backup{Keys: keys, Next: backup.Record{Number: 1, Logs: map[backup.Group]backup.Log{}}, unlisted: map[backup.Group][]storage.Entry{}}
	if b.credential, err = authority.Issue(protocol.Backup, cluster.DefaultName); err != nil {
		return nil, err
	}
	b.Desk = restore.Desk{Cluster: c, Offline: c.OfflineDir(), Store: backup.Reader{Store: opened, Trust: b.credential.Trust, Ledger: c.Genesis.Digest()}, Progress: func(string) {}}
	b.Next.Setup.Map, err = b.Store.PutObject(ctx, 1, cluster.EncodeCopy(c.Map()))
	return b, err
}

// FirstCheckpoint returns that of a group of genesis, if the shards have some coins between them.
func FirstCheckpoint(dir storage.FS, layout protocol.Layout, group backup.Group, coins iter.Seq[protocol.Hash]) (storage.Checkpoint, error) {
	if group.Role != protocol.Shard {
		return storage.Checkpoint{}, nil
	}
	set, err := coinset.Create(dir, coinset.Options{PartBits: layout.PartBits}, func(yield func(protocol.Hash) bool) {
		coins(func(h protocol.Hash) bool { return layout.ShardOf(&h) != group.Number || yield(h) })
	})
	return shard.Genesis(layout, set), err
}

// PutBase stores two sites' checkpoints of each group, from before any entry. The first entry of every log must then be that of audit 1.
func (b *Backup) PutBase(ctx context.Context, write func(storage.FS, backup.Group, protocol.Site) (storage.Checkpoint, error)) error {
	base := backup.Base{Audit: 1, Groups: map[backup.Group]backup.BaseGroup{}}
	var mu sync.Mutex
	var writing errgroup.Group
	for nodes := range slices.Chunk(b.Cluster.NodesOf(protocol.Coordinator, protocol.Shard), protocol.Sites) {
		writing.Go(func() error {
			group, g := backup.Group{Role: nodes[0].Role, Number: nodes[0].Group}, backup.BaseGroup{Closing: storage.Origin.Index + 1}
			for site := range protocol.Site(len(g.Checkpoints)) {
				upload := b.Store.NewUpload(ctx, b.Next.Number, nil)
				cp, err := write(upload, group, site)
				if g.Checkpoints[site] = (backup.Checkpoint{Site: site, At: storage.Origin}); err == nil {
					g.Checkpoints[site].Files, err = upload.Finish(cp)
				}
				if err != nil {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			base.Groups[group] = g
			return nil
		})
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	text, _ := json.Marshal(base)
	ref, err := b.Store.PutObject(ctx, b.Next.Number, text)
	b.Next.Base = backup.BaseRef{Number: ref.Number, Sum: ref.Sum, At: time.Now()}
	return err
}

// Append adds an entry to a group's log.
func (b *Backup) Append(group backup.Group, entry []byte) {
	b.unlisted[group] = append(b.unlisted[group], storage.Entry{Term: storage.Origin.Term, Data: entry})
}

// Flush stores the new entries, and lists them in a record.
func (b *Backup) Flush(ctx context.Context) error {
	var storing errgroup.Group
	b.Next.Runs, b.Next.At = make([]backup.Run, len(b.unlisted)), time.Now()
	for i, group := range slices.SortedFunc(maps.Keys(b.unlisted), backup.Group.Compare) {
		run := storage.Run{After: cmp.Or(b.Next.Logs[group].Last, storage.Origin), Entries: b.unlisted[group]}
		b.Next.Runs[i], b.Next.Logs[group] = backup.Run{Group: group, After: run.After, Last: run.Last()}, backup.Log{Last: run.Last()}
		storing.Go(func() (err error) {
			b.Next.Runs[i].Object, err = b.Store.PutObject(ctx, b.Next.Number, storage.AppendRun(nil, run))
			return err
		})
	}
	if clear(b.unlisted); storing.Wait() != nil {
		return storing.Wait()
	}
	defer func() { b.Next.Number++ }()
	return b.Store.PutRecord(ctx, b.credential, b.Next)
}
