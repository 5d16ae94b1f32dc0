//go:build long || tooling

package fund

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// That the shards really hold the coins is tested in package bench, by spending
// and auditing them.

func declared(t *testing.T, coins int64) (*cluster.Cluster, []protocol.Node) {
	t.Helper()
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // for the anchors
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: site.String()})
	}
	var err error
	if plan.Nodes, err = cluster.Place(plan.Layout, hosts, cluster.DefaultBasePort); err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Create(t.TempDir(), plan)
	if err == nil {
		err = Declare(c, Plan{Seed: 1, Coins: coins})
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, []protocol.Node{{Role: protocol.Shard}}
}

func TestAReplicaIsFundedOnlyOnce(t *testing.T) {
	c, replicas := declared(t, MinCoins)
	if err := Write(t.Context(), c, replicas, io.Discard); err != nil {
		t.Fatal(err)
	}
	if err := Write(t.Context(), c, replicas, io.Discard); err == nil || !strings.Contains(err.Error(), "waits to be funded") {
		t.Errorf("funding again: %v", err)
	}
	if Declare(c, Plan{Coins: MinCoins}) == nil {
		t.Error("declared a second population")
	}
}

func TestAnInterruptedRunFoundsNothing(t *testing.T) {
	c, replicas := declared(t, MaxCoins)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if Write(ctx, c, replicas, io.Discard) == nil {
		t.Fatal("an interrupted run succeeded")
	}
	if entries, _ := os.ReadDir(c.DataDir(replicas[0])); len(entries) != 1 || entries[0].Name() != unfundedMarker {
		t.Errorf("the data directory holds %v", entries)
	}
}
