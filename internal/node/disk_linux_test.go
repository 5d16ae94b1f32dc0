package node

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/replica/storage"
)

// The plain directory is the measure, since a file system that lives in memory has no device to read.
func TestAScrubReadsTheDeviceThroughTheNodesDirectory(t *testing.T) {
	plain := must(storage.OpenDir(t.TempDir()))
	defer plain.Close()
	blob := must(storage.WriteBlob(plain, "blob", make([]byte, 64<<10)))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readsDevice := func(dir storage.FS) bool {
		for range 20 { // the kernel may keep a page that is busy
			var before, after unix.Rusage
			unix.Getrusage(unix.RUSAGE_THREAD, &before)
			must(new(storage.Inspection).Continue(dir, blob, blob.Size))
			unix.Getrusage(unix.RUSAGE_THREAD, &after)
			if (after.Inblock-before.Inblock)*512 >= blob.Size/2 {
				return true
			}
		}
		return false
	}
	if readsDevice(plain) && !readsDevice(&meteredDir{Dir: plain}) {
		t.Error("the scrub read only the page cache")
	}
}
