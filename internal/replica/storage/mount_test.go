package storage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/replica/storage"
)

// A node starts before its disk is mounted, and so locks the empty directory beneath. The mount then gives that
// path to the real directory, as the renames here do. The node must not write to a directory that it has never read.
func TestADiskThatIsMountedLateIsNotWrittenOver(t *testing.T) {
	root := t.TempDir()
	path, elsewhere := filepath.Join(root, "data"), filepath.Join(root, "disk")
	disk := must(storage.OpenDir(elsewhere))
	coins := must(storage.WriteBlob(disk, "coins", []byte("the coins")))
	check(t, storage.WriteManifest(disk, storage.Manifest{Body: []byte("the voter"), Original: true}))
	check(t, disk.Close())

	beneath := must(storage.OpenDir(path))
	check(t, os.Rename(path, filepath.Join(root, "hidden")))
	check(t, os.Rename(elsewhere, path))
	_ = storage.WriteManifest(beneath, storage.Manifest{Body: []byte("a new identity"), Original: true}) // either may fail
	_ = storage.SweepBlobs(beneath, nil)
	check(t, beneath.Close())

	disk = must(storage.OpenDir(path))
	defer disk.Close()
	if m := must(storage.ReadManifest(disk)); string(m.Body) != "the voter" {
		t.Errorf("the disk's manifest is now that of %s", m.Body)
	}
	if err := storage.VerifyBlob(disk, coins); err != nil {
		t.Error(err)
	}
}

func TestAReplicaStopsOnceItsPathNamesAnotherDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	dir := must(storage.OpenDir(path))
	defer dir.Close()
	check(t, storage.CreateLog(dir, storage.Owner{}, storage.Origin))
	log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
	defer log.Close()
	check(t, log.CheckPresent())

	check(t, os.Rename(path, path+".hidden"))
	check(t, os.Mkdir(path, 0o700))
	for _, err := range []error{log.CheckPresent(), dir.Sync()} {
		if err == nil || !strings.Contains(err.Error(), "mounted") {
			t.Errorf("got %v, want an error that names the cause", err)
		}
	}
}
