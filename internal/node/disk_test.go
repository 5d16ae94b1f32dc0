package node

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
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

// Bug 6831. All sites bind a volume at the same entry, so their disks would fill together.
func TestALongLogLeavesEachCoordinatorOfItsHostRoomToBindAVolume(t *testing.T) {
	const coordinators, diskBytes = 3, 100 << 30
	layout := protocol.Layout{Validators: 1, Coordinators: coordinators, Shards: 1, PartBits: 2}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: site.String() + ".example"})
	}
	nodes, err := cluster.Place(layout, hosts, cluster.DefaultBasePort)
	if err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes})
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range []protocol.Role{protocol.Shard, protocol.Coordinator} {
		n := &node{Options: Options{Cluster: c, Self: protocol.Node{Role: role}}}
		if left := n.spareBytes(diskBytes) - coordinators*outcome.DefaultVolumeBytes; left < leastSpareBytes || left > mostSpareBytes {
			t.Errorf("beside the volumes, the log of %s leaves %d MiB", n.Self, left>>20)
		}
	}
}
