package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// initTrial founds a cluster that is never started, with a host of its own at each site.
func initTrial(t *testing.T) (dir string) {
	dir = filepath.Join(t.TempDir(), "cluster")
	args := []string{"init", "--dir", dir, "--trial-issuer-keys", "3", "--validators", "1", "--coordinators", "1", "--shards", "1"}
	for _, site := range "abcde" {
		args = append(args, "--site", fmt.Sprintf("%c=%[1]c1.example", site))
	}
	if err := execute(t.Context(), "", io.Discard, args...); err != nil {
		t.Fatal(err)
	}
	return dir
}

// docs/operating.md says of an operator's credential that is lost: "Issue another."
func TestLostOperatorCredentialIsReplacedWithTheAuthorityAlone(t *testing.T) {
	dir := initTrial(t)
	if err := os.Remove(filepath.Join(dir, "credentials", "operator-default.pem")); err != nil {
		t.Fatal(err)
	}
	if err := execute(t.Context(), "", io.Discard, "credential", "issue", "operator", "second", "--cluster", filepath.Join(dir, cluster.FileName)); err != nil {
		t.Error(err)
	}
}

// After such a move, the loss of sites d and e stops shard-0, though the status says that any two sites can be lost.
func TestReplicaIsNotMovedToAHostOfAnotherSite(t *testing.T) {
	c, err := cluster.Load(filepath.Join(initTrial(t), cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	node := protocol.Node{Role: protocol.Shard, Site: 1}
	if to, err := c.PlaceMore(c.Map(), []protocol.Node{node}, []cluster.Host{{Site: node.Site, Name: "d1.example"}}, 0); err == nil {
		t.Errorf("%s is placed on %s, which also runs shard-0-d", node, to[node].Host)
	}
}

func TestMistypedCommandFails(t *testing.T) {
	for _, command := range []string{"credential revok default", "issuer sumbit mint.json", "wallet recieve kesr1", "change drain 1"} {
		if execute(t.Context(), "", io.Discard, strings.Fields(command)...) == nil {
			t.Errorf("kestrel %s does nothing, and exits with 0", command)
		}
	}
}

// The help of refound-map says so. A replica of the map may also go where a coordinator may, and that host has none yet.
func TestAMapIsFoundedAgainOnItsOldHosts(t *testing.T) {
	c, err := cluster.Load(filepath.Join(initTrial(t), cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	m, replicas := c.Map().Next(), c.NodesOf(protocol.Map)
	for _, node := range replicas {
		m.Nodes[node] = cluster.Endpoint{Host: "map-" + node.Site.String(), PeerPort: 1, AdminPort: 2, Generation: 1}
	}
	to, err := c.PlaceMore(m, replicas, nil, 0)
	for _, node := range replicas {
		if err != nil || to[node].Host != m.Nodes[node].Host {
			t.Errorf("%s goes to %q: %v", node, to[node].Host, err)
		}
	}
}

func TestAnInterruptedStatusGivesNoVerdict(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	var out strings.Builder
	if err := execute(ctx, "", &out, "status", "--cluster", filepath.Join(initTrial(t), cluster.FileName)); !errors.Is(err, context.Canceled) || out.Len() > 0 {
		t.Errorf("got %v and\n%s", err, &out)
	}
}
