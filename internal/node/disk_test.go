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
