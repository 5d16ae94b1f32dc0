//go:build long || tooling

package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

func TestUnpackingAJobsBundleAgainLeavesTheNodesCopyOfTheMap(t *testing.T) {
	c := create(t)
	keys := must(ReadOffline(c.OfflineDir(), c))
	begun := c.Map().Next()
	to := begun.Nodes[shardA]
	to.Host, to.Generation = "new", begun.Version
	begun.Jobs = []*clustermap.Job{{Number: begun.Version, Nodes: []protocol.Node{shardA}, Step: clustermap.Copying, To: map[protocol.Node]Endpoint{shardA: to}}}
	later := begun.Next()
	must(0, keys.SignFirst(c, begun))
	must(0, keys.SignFirst(c, later))
	c.Adopt(begun)

	from, onHost := t.TempDir(), t.TempDir()
	if _, _, err := c.WriteBundle(to.Host, from, c.OfflineDir()); err != nil {
		t.Fatal(err)
	}
	must(0, os.CopyFS(onHost, os.DirFS(from)))
	host := must(Load(filepath.Join(onHost, FileName)))
	host.RunAs(shardA, to.Generation)
	if got := must(host.ReadMap(shardA)).Version; got != begun.Version {
		t.Fatalf("the new node starts from version %d", got)
	}
	must(0, host.WriteMap(shardA, later))
	for _, path := range must(filepath.Glob(filepath.Join(from, "nodes", "*", "*"))) {
		must(0, os.WriteFile(filepath.Join(onHost, must(filepath.Rel(from, path))), must(os.ReadFile(path)), 0o600))
	}
	if got := must(host.ReadMap(shardA)).Version; got != later.Version {
		t.Errorf("the node has gone back from version %d to %d", later.Version, got)
	}
}
