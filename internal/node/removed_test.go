package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestARemovedNodeStaysRemovedUnderTheNextAuthority(t *testing.T) {
	c := newFounders(t).Cluster
	c.RunAs(founder, 0)
	moved := c.Map().Next()
	to := moved.Nodes[founder]
	to.Generation = moved.Version
	moved.Nodes[founder] = to
	must(0, must(cluster.ReadOffline(c.OfflineDir(), c)).SignFirst(c, moved))
	must(0, c.WriteMap(founder, moved))
	for _, other := range c.NodesHere() {
		if other != founder {
			must(0, os.RemoveAll(filepath.Dir(c.DataDir(other))))
		}
	}
	trust := must(c.Trust())
	trust = trust.Begin(must(trust.Successor(time.Hour))).Reissue().Finish()
	must(0, c.SaveTrust(trust))

	if err := Run(t.Context(), Options{Cluster: must(cluster.Load(c.Path())), Self: founder, Log: slog.New(slog.DiscardHandler)}); err != nil {
		t.Errorf("it ends with %v", err)
	}
	bundle := t.TempDir()
	must(0, os.WriteFile(filepath.Join(bundle, "ca.pem"), trust.Begin(must(trust.Successor(time.Hour))).PEM(), 0o644))
	if _, err := cluster.OpenBundle(bundle, c.Dir()); err != nil {
		t.Errorf("the next rotation's bundle gets %v", err)
	}
}
