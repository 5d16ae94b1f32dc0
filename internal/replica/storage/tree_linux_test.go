package storage_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/replica/storage"
)

func TestSyncingANodesFilesKeepsOutOfAnArchiveBelowThem(t *testing.T) {
	node := t.TempDir()
	archive := filepath.Join(node, "mounted", "folder")
	check(t, os.MkdirAll(archive, 0o700))
	check(t, os.Mkdir(filepath.Join(node, "other"), 0o700))
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	check(t, err)
	defer unix.Close(watch)
	_, err = unix.InotifyAddWatch(watch, node, unix.IN_OPEN)
	check(t, err)

	check(t, storage.SyncTreesAround(archive, node))
	opened := make([]byte, 4096)
	n, err := unix.Read(watch, opened)
	if check(t, err); bytes.Contains(opened, []byte("mounted")) || !bytes.Contains(opened, []byte("other")) {
		t.Errorf("these were opened: %q", opened[:n])
	}
}
