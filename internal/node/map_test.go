package node

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestANodeReportsThatItCannotSaveTheMapUntilItCan(t *testing.T) {
	n := &node{Options: Options{Cluster: new(cluster.Cluster).At(t.TempDir()), Self: protocol.Node{Role: protocol.Validator}}, credential: new(pki.Credential)}
	if err := n.saveMap(); err == nil || !n.report().CannotSaveMap {
		t.Errorf("with no directory it reports no trouble, and saving returns %v", err)
	}
	if err := os.MkdirAll(filepath.Dir(n.Cluster.DataDir(n.Self)), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := n.saveMap(); err != nil || n.report().CannotSaveMap {
		t.Errorf("with its directory it reports trouble, and saving returns %v", err)
	}
}
