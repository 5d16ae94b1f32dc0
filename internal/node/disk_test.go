package node

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAReplicaReportsThatItsDirectoryForAnchorsHasGone(t *testing.T) {
	present, missing := filepath.Join(t.TempDir(), "anchors"), filepath.Join(t.TempDir(), "anchors")
	if err := os.Mkdir(present, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{present, missing} {
		dir := &meteredDir{Dir: &storage.Dir{DurableAnchors: path}, anchors: cluster.AnchorPlace(path)}
		dir.measureRoom()
		if report := dir.report(); report.AnchorsUnusable != (path == missing) {
			t.Errorf("for %s it reports %+v", path, report)
		}
	}
}

func TestADurableAnchorsSyncCountsInTheDisksTime(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	locked, err := storage.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer locked.Close()
	locked.DurableAnchors = t.TempDir()
	dir := &meteredDir{Dir: locked}
	memory, durable, err := dir.OpenAnchors("anchor")
	if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	defer durable.Close()
	if err := durable.Sync(); err != nil || dir.report().SyncSeconds == 0 || dir.report().Syncs != 0 {
		t.Errorf("the sync gives %v, and the report %+v", err, dir.report())
	}
}
