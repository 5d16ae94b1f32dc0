package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

func TestABundleWithOnlyACoinKeyIsFromBeforeARestoreToo(t *testing.T) {
	c, bundle := new(Cluster), t.TempDir()
	c.Adopt(&clustermap.Map{Topology: protocol.Topology{Restores: []protocol.Restore{{Version: clustermap.FirstVersion(1)}}}})
	home := filepath.Join(bundle, "nodes", "checker-0-a")
	if err := errors.Join(os.MkdirAll(home, 0o700), os.WriteFile(filepath.Join(home, coinKeyName), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if got := c.NodeFromBefore(bundle); got != "nodes/checker-0-a" {
		t.Errorf("got %q", got)
	}
}
