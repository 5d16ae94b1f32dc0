//go:build findings

package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestFreshBundlesThatAreInstalledTwiceFoundOneLedger(t *testing.T) {
	f := newRestoredFounders(t)
	f.open(1, 2, 3)
	must(f.start(f.unpack(f.FoundingText(founder)), time.Minute))
	for _, record := range must(filepath.Glob(filepath.Join(f.Dir(), "nodes/*/founder-*"))) {
		must(0, os.Remove(record))
	}
	if founded, _ := f.start(f.unpack(f.FoundingText(founder)), time.Minute); founded {
		t.Error("the replica has been founded a second time")
	}
}
