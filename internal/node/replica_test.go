package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// claimant returns a new replica whose process has stopped while it waited for the map's answer to its claim.
func claimant(t *testing.T) (*node, storage.FS) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // for the anchors
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "localhost"})
	}
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, 1))}))
	added := c.Map().Next()
	self := must(added.Add(must(c.PlaceMore(added, must(added.NewNodes(protocol.Shard, 1)), nil, 0)))).Nodes[0]
	c.Adopt(added)
	if _, _, err := c.WriteBundle("localhost", c.Dir(), c.OfflineDir()); err != nil {
		t.Fatal(err)
	}
	n := &node{Options: Options{Cluster: c, Self: self, DataDir: c.DataDir(self), Log: slog.New(slog.DiscardHandler)}}
	n.admin = admin.NewClient(c, must(c.NodeCredential(self)))
	dir := must(storage.OpenDir(n.DataDir))
	t.Cleanup(func() { dir.Close() })

	stopped, stop := context.WithCancel(t.Context())
	stop()
	if n.foundIfNew(stopped, dir) == nil {
		t.Fatal("it did not wait for the map")
	}
	return n, dir
}

// The map grants its claim, and it starts again.
func TestTheRightToFoundAReplicaOutlivesACrash(t *testing.T) {
	n, dir := claimant(t)
	granted := n.Cluster.Map().Next()
	granted.ClaimFounding(n.Self, fmt.Sprintf("%x", sha256.Sum256(must(os.ReadFile(filepath.Join(n.DataDir, claimName))))))
	n.Cluster.Adopt(granted)
	err := n.foundIfNew(t.Context(), dir)
	if names := must(dir.List()); err != nil || !slices.Contains(names, storage.ManifestName) || slices.Contains(names, claimName) {
		t.Errorf("after the restart the directory has %v, and the error is %v", names, err)
	}
}

func TestAReplicaWhoseClaimHasLostFoundsNothing(t *testing.T) {
	n, dir := claimant(t)
	granted := n.Cluster.Map().Next()
	granted.ClaimFounding(n.Self, "the token of an earlier directory")
	n.Cluster.Adopt(granted)
	err := n.foundIfNew(t.Context(), dir)
	if names := must(dir.List()); err != nil || slices.Contains(names, storage.ManifestName) {
		t.Errorf("the directory has %v, and the error is %v", names, err)
	}
}
