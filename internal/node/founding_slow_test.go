//go:build long || tooling

package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// It is stopped while it waits, so two peers already have its token when it starts again.
func TestAReplicaIsFoundedOnlyWithTheLeaveOfThreePeers(t *testing.T) {
	f := newRestoredFounders(t)
	path := f.unpack(f.FoundingText(founder))
	f.open(1, 2)
	if founded, err := f.start(path, time.Second); founded || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("beside two peers, founded is %t, and the error %v", founded, err)
	}
	f.open(3)
	if founded, err := f.start(path, time.Minute); !founded || err != nil {
		t.Errorf("beside three peers, founded is %t, and the error %v", founded, err)
	}
}

// Of the peers that answer the second time, one is new, and one has lost its disk too.
func TestASecondUnpackingOfABundleFoundsNothing(t *testing.T) {
	f := newRestoredFounders(t)
	f.open(1, 2, 3)
	must(f.start(f.unpack(f.FoundingText(founder)), time.Minute))
	must(0, os.Remove(filepath.Join(f.DataDir(founder.At(1)), "..", "founder-a")))
	f.ports[2].Close()
	f.open(4)
	again := f.unpack(f.FoundingText(founder))
	if founded, err := f.start(again, time.Minute); founded || err != nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
	if _, err := os.Stat(filepath.Join(again, cluster.FoundingMarker)); err == nil {
		t.Error("the founding file is still there")
	}
}
