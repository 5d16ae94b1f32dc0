package node

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/storage"
)

// syncFiles comes before a node promises anything, since an operator may just have copied its files to this disk.
func (n *node) syncFiles() error {
	archive, _ := n.Cluster.ArchiveFolder(n.Self) // opening the replica reports any error
	return storage.SyncTreesAround(archive, n.DataDir, filepath.Dir(n.Cluster.DataDir(n.Self)), n.Cluster.Path(), n.Cluster.CAPath())
}

// A meteredDir is a data directory that times the syncs of its files.
type meteredDir struct {
	*storage.Dir
	path    string
	anchors cluster.AnchorPlace

	syncs sharedMeter

	free, size atomic.Int64 // in bytes, as last read
	unanchored atomic.Bool  // as last read too
	measuring  atomic.Bool
	history    atomic.Pointer[health.Room]
}

func (d *meteredDir) Create(name string) (storage.File, error) { return d.meter(d.Dir.Create(name)) }
func (d *meteredDir) Open(name string) (storage.File, error)   { return d.meter(d.Dir.Open(name)) }

func (d *meteredDir) meter(file storage.File, err error) (storage.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{file, d}, nil
}

// measureRoom reads how much room is free, and whether the place for anchors can be used, unless an earlier reading has yet to end.
func (d *meteredDir) measureRoom() {
	if d.measuring.Swap(true) {
		return
	}
	defer d.measuring.Store(false)
	if free, size, err := roomAt(d.path); err == nil {
		d.free.Store(free)
		d.size.Store(size)
	}
	d.unanchored.Store(d.anchors != cluster.AnchorsInMemory && storage.CheckAnchorDir(d.DurableAnchors, os.Geteuid()) != nil)
}

func roomAt(path string) (freeBytes, sizeBytes int64, _ error) {
	var fs unix.Statfs_t
	err := unix.Statfs(path, &fs)
	return int64(fs.Bavail) * int64(fs.Bsize), int64(fs.Blocks) * int64(fs.Bsize), err
}

// leastSpareBytes is far more than a replica writes between two looks at its disk, and mostSpareBytes than all of a host's do.
const leastSpareBytes, mostSpareBytes = 1 << 30, 4 << 30

func (n *node) roomToSpare() bool {
	free, size, err := roomAt(n.DataDir)
	return err == nil && free >= n.spareBytes(size)
}

// spareBytes returns how much of a disk a long log leaves to the host's replicas: a quarter, within those bounds.
// The upper one grows by a volume for each coordinator, since those write one at a stroke, and at all sites together.
func (n *node) spareBytes(diskBytes int64) int64 {
	most := int64(mostSpareBytes)
	for _, coordinator := range n.Cluster.NodesOf(protocol.Coordinator) {
		if n.shareAHost(n.Self, coordinator) {
			most += outcome.DefaultVolumeBytes
		}
	}
	return min(max(diskBytes/4, leastSpareBytes), most)
}

// watchRoom keeps a history of the free room, until ctx ends.
func (d *meteredDir) watchRoom(ctx context.Context) {
	for history := (health.Room{d.free.Load()}); sleep.For(ctx, health.RoomInterval); {
		d.measureRoom()
		history = history.Add(d.free.Load())
		d.history.Store(new(history))
	}
}

// report gives the room as it was at the last report, since a disk that hangs must not keep the node from answering.
func (d *meteredDir) report() *health.Disk {
	go d.measureRoom()
	syncs := d.syncs.report(health.Syncing).All
	disk := &health.Disk{Anchors: string(d.anchors), AnchorsUnusable: d.unanchored.Load(), FreeBytes: d.free.Load(), Syncs: syncs.Count(), SyncSeconds: syncs.Total.Seconds()}
	disk.SizeBytes = d.size.Load()
	disk.SyncSeconds += d.AnchorSyncTime().Seconds() // each follows one of the log's, and so is not counted again
	if history := d.history.Load(); history != nil {
		rate, watched := history.Trend()
		disk.FillsBytesPerDay, disk.WatchedMS = rate, watched.Milliseconds()
	}
	return disk
}

type meteredFile struct {
	storage.File
	dir *meteredDir
}

func (f meteredFile) Sync() error {
	began := time.Now()
	err := f.File.Sync()
	f.dir.syncs.add(time.Since(began))
	return err
}
