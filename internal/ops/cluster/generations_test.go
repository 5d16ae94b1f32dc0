//go:build long || tooling

package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// moving returns a cluster in which shard-0-a is being moved from host a1, and the bundle for its new host, which lies in dir or else in the cluster's own.
func moving(t *testing.T, host, dir string) (c, bundle *Cluster) {
	nodes := must(Place(testLayout, hostsOf("a=a1", "b=b1", "c=c1", "d=d1", "e=e1"), DefaultBasePort))
	c = must(Create(t.TempDir(), Plan{Layout: testLayout, Nodes: nodes}))
	m := c.Map().Next()
	to := Endpoint{Host: host, PeerPort: 1, AdminPort: 2, Generation: m.Version}
	m.Jobs = []*clustermap.Job{{Number: m.Version, Nodes: []protocol.Node{shardA}, Step: clustermap.Copying, To: map[protocol.Node]Endpoint{shardA: to}}}
	must(0, must(ReadOffline(c.OfflineDir(), c)).SignFirst(c, m))
	c.Adopt(m)
	if dir == "" {
		dir = c.Dir()
	}
	bundle, _, err := c.WriteBundle(host, dir, c.OfflineDir())
	return c, must(bundle, err)
}

func TestEachProcessOfAMoveWithinAHostHasItsOwnUnit(t *testing.T) {
	c, bundle := moving(t, "a1", "")
	must(0, c.WriteUnit(shardA, "a1", "/kestrel", "/files"))
	must(0, bundle.WriteUnit(shardA, "a1", "/kestrel", "/files"))
	for name, generation := range map[string]int{"shard-0-a": 0, "shard-0-a.2": 2} {
		unit, err := os.ReadFile(filepath.Join(c.Dir(), "systemd", "a1", "kestrel-"+name+".service"))
		for _, want := range []string{fmt.Sprintf("--name shard-0-a --generation %d\n", generation), `ReadWritePaths="/files/nodes/` + name + "\"\n"} {
			if !strings.Contains(string(unit), want) {
				t.Errorf("the unit of %s lacks %q; the error is %v", name, want, err)
			}
		}
	}
}

func TestAHostWantsOnlyTheGenerationsThatItHas(t *testing.T) {
	for _, move := range []struct {
		host, dir string
		want      []uint64
	}{{"a1", "", []uint64{0, 2}}, {"a2", t.TempDir(), []uint64{2}}} {
		_, bundle := moving(t, move.host, move.dir)
		must(0, os.Mkdir(filepath.Join(bundle.Dir(), "nodes", "shard-0-a.old"), 0o700))
		if got := must(Load(bundle.Path())).Wanted(shardA); !slices.Equal(got, move.want) {
			t.Errorf("%s wants the generations %v", move.host, got)
		}
	}
}
