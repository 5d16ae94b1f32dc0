package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// founders is a new cluster, in which only the admin ports of one shard can be opened.
type founders struct {
	*cluster.Cluster
	t       *testing.T
	ports   [protocol.Sites]net.Listener
	states  [protocol.Sites]atomic.Pointer[health.Replica]
	restore protocol.Restore // whose bundles are unpacked, if any
}

var founder = protocol.Node{Role: protocol.Shard}

func newFounders(t *testing.T) *founders {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // for the anchors
	f := &founders{t: t}
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}, Nodes: map[protocol.Node]cluster.Endpoint{}}
	for i, node := range cluster.FirstNodes(plan.Layout) {
		endpoint := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 100 + i, AdminPort: 200 + i}
		if node.Role == protocol.Validator {
			endpoint.APIPort = 300 + i
		} else if node.Role == protocol.Shard {
			port := must(net.Listen("tcp", "127.0.0.1:0"))
			t.Cleanup(func() { port.Close() })
			f.ports[node.Site], endpoint.AdminPort = port, port.Addr().(*net.TCPAddr).Port
		}
		plan.Nodes[node] = endpoint
	}
	f.Cluster = must(cluster.Create(t.TempDir(), plan))
	return f
}

// newRestoredFounders returns founders that can do without a fifth site.
func newRestoredFounders(t *testing.T) *founders {
	f := newFounders(t)
	f.restore.Build = "a build"
	return f
}

func (f *founders) open(sites ...protocol.Site) {
	for _, site := range sites {
		port := admin.Port{Cluster: f.Cluster, Credential: must(f.NodeCredential(founder.At(site))), Log: slog.New(slog.DiscardHandler)}
		port.Report = func() health.Report { return health.Report{Replica: f.states[site].Load()} }
		go port.Serve(f.t.Context(), f.ports[site])
	}
}

// unpack returns a new data directory, whose founding file has some text.
func (f *founders) unpack(text string) string {
	path := f.t.TempDir()
	must(0, os.WriteFile(filepath.Join(path, cluster.FoundingMarker), []byte(text), 0o600))
	if f.restore.Build != "" {
		dir := must(storage.OpenDir(path))
		defer dir.Close()
		must(0, directory.First{}.Write(dir, founder, f.Genesis.Ledger(f.restore.Build)))
	}
	return path
}

// start does what the replica at site a does first, and reports whether that has made it a voter.
func (f *founders) start(path string, patience time.Duration) (founded bool, err error) {
	n := &node{Options: Options{Cluster: f.Cluster, Self: founder, DataDir: path, Log: slog.New(slog.DiscardHandler)}, credential: must(f.NodeCredential(founder)), restore: f.restore}
	n.admin = admin.NewClient(f.Cluster, n.credential)
	dir := must(storage.OpenDir(path))
	defer dir.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	err = n.foundIfNew(ctx, dir)
	return slices.Contains(must(dir.List()), storage.ManifestName), err
}

// The bundle is kept as hard links, as in a container's image, so its founding file is the very same one.
func TestAHardLinkedBundleFoundsOnlyOnce(t *testing.T) {
	f := newFounders(t)
	f.open(1, 2, 3, 4)
	bundle := f.unpack(f.FoundingText(founder))
	for _, first := range []bool{true, false} {
		path := t.TempDir()
		must(0, os.Link(filepath.Join(bundle, cluster.FoundingMarker), filepath.Join(path, cluster.FoundingMarker)))
		if founded, err := f.start(path, time.Minute); founded != first || err != nil {
			t.Errorf("first is %t, founded is %t, and the error %v", first, founded, err)
		}
	}
}

func TestAnotherReplicasFoundingFileFoundsNothing(t *testing.T) {
	f, other := newFounders(t), newFounders(t)
	f.open(1, 2, 3, 4)
	for text, own := range map[string]bool{f.FoundingText(founder): true, f.FoundingText(founder.At(1)): false, other.FoundingText(founder): false} {
		if founded, err := f.start(f.unpack(text), time.Minute); (err == nil) != own || founded != own {
			t.Errorf("with %q, the error is %v", text, err)
		}
	}
}
