//go:build long || tooling

package cluster

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestARestoresBundleIsDatedButNotThatOfAMapFoundedAgain(t *testing.T) {
	for _, restored := range []bool{true, false} {
		c, node := create(t), protocol.Node{Role: protocol.Map}
		next := must(c.Map().Refound(c.Nodes, time.Now()))
		if restored {
			next.Topology.Restores = []protocol.Restore{{Build: "1", Version: next.Version}}
		}
		c.newest.Store(next)
		bundle := must(must(ReadOffline(c.OfflineDir(), c)).WriteFounder(c, node, t.TempDir()))
		if written, dated := bundle.BundleWritten(node); dated != restored || (time.Since(written).Abs() < 24*time.Hour) != restored {
			t.Errorf("restored is %t, and dated %t", restored, dated)
		}
	}
}
