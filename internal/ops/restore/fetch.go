package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// draftFolder is where a bundle's nodes are written. Each moves into the bundle once it is whole.
const draftFolder = ".fetching"

// clockSlack is how far the clock may have been set back between a build and its first fetch.
const clockSlack = time.Minute

// A Delivery says which bundles to write.
type Delivery struct {
	Host string // or all, if it is empty
	Out  string // by default, bundles/HOST beside the cluster file
	// Archive, if set, is where coordinators' volumes go, in the place of their data directories. They reach a bucket only once the nodes run.
	Archive string
	Anchors [protocol.Sites]cluster.AnchorPlace
}

// A Fetched is one node's directory in a bundle.
type Fetched struct {
	Node   protocol.Node    `json:"node"`
	Host   string           `json:"host"`
	Bundle *cluster.Cluster `json:"-"`
	Path   string           `json:"bundle"`
	// Kept says that the bundle had it already, and Empty that its checkpoint has been fetched before, so it will copy its peers' state.
	Kept  bool `json:"kept,omitempty"`
	Empty bool `json:"empty,omitempty"`
	// Opens is the [Report.Opens] of its build.
	Opens int64 `json:"-"`

	draft *cluster.Cluster
	token []byte
}

func (f *Fetched) home() string      { return filepath.Dir(f.Bundle.DataDir(f.Node)) }
func (f *Fetched) draftHome() string { return filepath.Dir(f.draft.DataDir(f.Node)) }

type fetching struct {
	*Desk
	Delivery
	*build
	name      string // of the build
	keys      cluster.Offline
	registers [2]register
	copied    atomic.Int64
}

// Fetch writes the bundles of the last build, and brings the cluster file up to date. It may be killed, and run again.
//
// Founding a replica twice would make it forget its promises, and bring spent coins back. So only one bundle ever gets a replica's first
// checkpoint, and the replica's peers let only one unpacking of that bundle use it.
func (d *Desk) Fetch(ctx context.Context, to Delivery) (name string, nodes []*Fetched, err error) {
	f, c := &fetching{Desk: d, Delivery: to}, d.Cluster
	if f.keys, err = cluster.ReadOffline(d.Offline, c); err != nil {
		return "", nil, fmt.Errorf("%w. Run this where offline/ is, or name that with --offline", err)
	}
	if f.registers, err = d.registers(); err != nil {
		return "", nil, err
	}
	var fate string
	if f.build, err = d.readBuild(ctx, func(l listing) bool { f.name, fate = l.Build, l.fate; return true }); err != nil {
		return "", nil, err
	}
	if fate != fetched { // after which it cannot be replaced, though another host's files may have been pruned
		if f.isAhead() {
			return "", nil, fmt.Errorf("the build is dated %s, and this machine's clock says only %s. Set it right. If it is right, build again, or the new cluster's time would be ahead",
				instant(f.At.Unix()), instant(time.Now().Unix()))
		}
		if err := d.Store.CheckPresent(ctx, slices.Concat(slices.Collect(maps.Values(f.Groups))...)); err != nil {
			return "", nil, fmt.Errorf("the build is not whole, so build again: %w", err)
		}
	}
	first, err := d.presentNotary().DecodeCopy(f.Map, nil) // as the nodes will
	if err != nil && fate == fetched {
		return "", nil, fmt.Errorf("no node could read the build's map (%w), as after a change of the authority. If the restored cluster runs, bring the host in with `kestrel change move-site`. "+
			"If not, destroy its bundles and nodes, and build again with --from-build %s", err, f.name)
	} else if err != nil {
		return "", nil, fmt.Errorf("no node could read the build's map (%w): if the authority has been replaced since it was built, build again", err)
	}
	c.Adopt(first)
	if nodes, err = f.startDrafts(ctx); err != nil {
		return "", nil, err
	}
	fresh := slices.DeleteFunc(slices.Clone(nodes), func(n *Fetched) bool { return n.Kept })
	if err := f.copyAll(ctx, fresh); err != nil { // first, so that a build which is damaged can still be replaced
		return "", nil, err
	}
	if fate != fetched { // or the ledger may have been founded under an earlier release, which kept no licences
		if err := licence.Announce(d.Offline, c, f.founding(f.name)); err != nil {
			return "", nil, err
		}
	}
	for _, r := range slices.Backward(f.registers[:]) {
		if err := r.take(ctx, f.name); err != nil {
			return "", nil, err
		}
	}
	for _, n := range fresh {
		if err := f.finish(ctx, n); err != nil {
			return "", nil, fmt.Errorf("%s: %w", n.Node, err)
		}
	}
	for _, n := range nodes {
		if _, _, err := c.WriteBundle(n.Host, n.Path, d.Offline); err != nil {
			return "", nil, err
		}
		if err := os.RemoveAll(n.draft.Dir()); err != nil {
			return "", nil, err
		}
		os.Remove(filepath.Dir(n.draft.Dir())) // unless another host's is there
	}
	return f.name, nodes, c.SaveNodesOfMap()
}

func (f *fetching) startDrafts(ctx context.Context) (nodes []*Fetched, err error) {
	c, drafts := f.Cluster, map[string]*cluster.Cluster{}
	for _, node := range c.AllNodes() {
		n := &Fetched{Node: node, Host: c.Endpoint(node).Host, Opens: f.Opens}
		if f.Host != "" && f.Host != n.Host {
			continue
		}
		n.Path = cmp.Or(f.Out, c.BundleDir(n.Host))
		if drafts[n.Host] == nil {
			// It would go to the host with the new nodes. A directory that the operator names may be a host's own, which is not unpacked.
			if old := c.NodeFromBefore(n.Path); old != "" && f.Out == "" {
				return nil, fmt.Errorf("%s still has a bundle of the old cluster, with %s: destroy that bundle, and run this again", n.Path, old)
			}
			if drafts[n.Host], _, err = c.WriteBundle(n.Host, filepath.Join(n.Path, draftFolder, n.Host), f.Offline); err != nil {
				return nil, err
			}
		}
		n.Bundle, n.draft = c.At(n.Path), drafts[n.Host]
		_, missing := os.Stat(n.home())
		if n.Kept, nodes = missing == nil, append(nodes, n); n.Kept || !node.Role.HasLog() {
			continue
		}
		if n.token, err = tokenIn(n.draftHome() + ".token"); err != nil {
			return nil, err
		}
		for _, r := range f.registers {
			token, err := r.Get(ctx, f.founderName(node))
			if n.Empty = n.Empty || err == nil && string(token) != string(n.token); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the build has no node on a host named %q: write it as `kestrel restore build` did", f.Host)
	}
	return nodes, nil
}

func (f *fetching) founderName(node protocol.Node) string {
	return path.Join(foundersFolder, f.name, node.String())
}

// tokenIn returns the random text of a file, which it first writes unless a run that was killed has.
func tokenIn(path string) ([]byte, error) {
	token, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		token = []byte(rand.Text())
		err = cluster.ReplaceFile(path, token, 0o600)
	}
	return token, err
}

func (f *fetching) copyAll(ctx context.Context, nodes []*Fetched) error {
	var total int64
	filesOf := func(n *Fetched) []backup.File { return f.Groups[backup.Group{Role: n.Node.Role, Number: n.Node.Group}] }
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *Fetched) bool { return n.Empty || len(filesOf(n)) == 0 })
	for _, n := range nodes {
		for _, file := range filesOf(n) {
			total += file.Size
		}
	}
	defer f.showProgress(ctx, func() string { return fmt.Sprintf("copied %d of %d MiB", f.copied.Load()>>20, total>>20) })()
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, n := range nodes {
		copying.Go(func() error { return f.copyCheckpoint(ctx, n, filesOf(n)) })
	}
	return copying.Wait()
}

func (f *fetching) copyCheckpoint(ctx context.Context, n *Fetched, files []backup.File) error {
	data, err := storage.OpenDir(n.draft.DataDir(n.Node))
	if err != nil {
		return err
	}
	defer data.Close()
	volumes := data
	if f.Archive != "" && !cluster.InBucket(f.Archive) && n.Node.Role == protocol.Coordinator {
		if volumes, err = storage.OpenDir(n.draft.ArchiveFolderIn(f.Archive, n.Node)); err != nil {
			return err
		}
		defer volumes.Close()
	}
	_, cp, err := f.Store.NewLog(backup.Group{}, files).Open(ctx)
	if err != nil {
		return err
	}
	for _, file := range files[:len(cp.Blobs)] {
		to := data
		if outcome.IsVolume(file.Blob) {
			to = volumes
		}
		if storage.FindBlob(to, file.Blob) != nil {
			if err := f.Store.CopyFile(ctx, file, to); err != nil {
				return err
			}
		}
		f.copied.Add(file.Size)
	}
	return cmp.Or(volumes.Sync(), directory.First{Checkpoint: cp, Opens: f.Opens}.Write(data, n.Node, f.Cluster.Genesis.Ledger(f.name)))
}

// finish gives a node its credential, and moves it into the bundle.
func (f *fetching) finish(ctx context.Context, n *Fetched) error {
	for i := 0; i < len(f.registers) && n.token != nil && !n.Empty; i++ {
		first, err := f.registers[i].putOnce(ctx, f.founderName(n.Node), n.token)
		if n.Empty = !first; err != nil {
			return err
		}
	}
	data := n.draft.DataDir(n.Node)
	left, _ := filepath.Glob(filepath.Join(n.draftHome(), "*.*")) // by a run that was killed
	for _, path := range append(left, filepath.Join(data, cluster.FoundingMarker)) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	_, err := f.keys.WriteFounder(f.Cluster, n.Node, n.draft.Dir())
	if err == nil {
		err = n.draft.BundleAnchorPlace(n.Node, f.Anchors[n.Node.Site])
	}
	if err == nil && f.Archive != "" && n.Node.Role == protocol.Coordinator {
		if err = n.draft.SetArchive(n.Node, f.Archive); err == nil && !cluster.InBucket(f.Archive) {
			err = storage.MakeDir(n.draft.ArchiveFolderIn(f.Archive, n.Node))
		}
	}
	if err == nil && n.Empty {
		err = os.RemoveAll(data)
	}
	if err := cmp.Or(err, durable.MkdirAll(filepath.Dir(n.home()), 0o755)); err != nil {
		return err
	}
	if err := durable.Rename(n.draftHome(), n.home()); err != nil {
		return err
	}
	return os.RemoveAll(n.draftHome() + ".token")
}
