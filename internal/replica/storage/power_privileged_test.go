//go:build privileged && linux

package storage_test

import (
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/internal/replica/storage"
)

var (
	fileSystem = flag.String("filesystem", "ext4", "the kind of file system whose power is cut, and which is filled")
	powerCuts  = flag.Int("cuts", 20, "how often its power is cut")
)

// A realDisk is a file system in a file.
type realDisk struct{ image, path string }

func run(t *testing.T, command ...string) {
	t.Helper()
	if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", command, err, output)
	}
}

func newRealDisk(t *testing.T) realDisk {
	d := realDisk{filepath.Join(t.TempDir(), "image"), t.TempDir()}
	run(t, "truncate", "--size=320M", d.image)
	run(t, "mkfs."+*fileSystem, "-q", d.image)
	d.mount(t, "-o", "loop", d.image)
	return d
}

// mount mounts a new file system until the test ends, and gives it an empty log.
func (d realDisk) mount(t *testing.T, arguments ...string) {
	run(t, slices.Concat([]string{"mount"}, arguments, []string{d.path})...)
	t.Cleanup(func() { unix.Unmount(d.path, unix.MNT_DETACH) })
	dir := must(storage.OpenDir(d.path))
	defer dir.Close()
	check(t, storage.CreateLog(dir, storage.Owner{}, storage.Origin))
}

// cutPower stops the file system at once. It loses whatever has not reached the device.
func (d realDisk) cutPower() error {
	const shutdown, noLogFlush = 0x8004587d, 2
	root := must(os.Open(d.path))
	defer root.Close()
	var own, parent unix.Stat_t
	if unix.Fstat(int(root.Fd()), &own) != nil || unix.Stat(filepath.Dir(d.path), &parent) != nil || own.Dev == parent.Dev {
		return errors.New("the disk is not mounted")
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush)
}

// entryAt gives sizes on both sides of that from which writes are direct.
func entryAt(index uint64) storage.Entry {
	source := rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)})
	data := make([]byte, 1+source.Uint64()%[]uint64{300, 130 << 10, 130 << 10, 1300 << 10}[index%4])
	source.Read(data)
	return storage.Entry{Term: storage.Origin.Term, Data: data}
}

// reopen checks the log from one index on, which must have at least what was saved, and then passes it to use.
func (d realDisk) reopen(t *testing.T, after, saved uint64, use func(*storage.Log)) {
	t.Helper()
	dir := must(storage.OpenDir(d.path))
	defer dir.Close()
	log, err := storage.OpenLog(dir, storage.Owner{}, 4<<20)
	check(t, err)
	defer log.Close()
	check(t, log.TakeDamage())
	_, last := log.Bounds()
	if last.Index < saved {
		t.Fatalf("the log ends at %d, and %d was saved", last.Index, saved)
	}
	for index := after + 1; index <= last.Index; index++ {
		if got, err := log.Read(index-1, index, math.MaxInt64); err != nil || !reflect.DeepEqual(got.Entries[0], entryAt(index)) {
			t.Fatalf("entry %d has changed, and %d was saved: %v", index, saved, err)
		}
	}
	use(log)
}

// appendWhile returns the index of the last entry whose Append had succeeded while the condition still held.
func appendWhile(log *storage.Log, condition func() bool) (saved uint64, err error) {
	for {
		_, last := log.Bounds()
		err := log.Append(log.State(), storage.Run{After: last, Entries: []storage.Entry{entryAt(last.Index + 1)}})
		if err != nil || !condition() {
			return last.Index, err
		}
	}
}

func TestLargeAppendsSurvivePowerCutsOnARealFileSystem(t *testing.T) {
	d := newRealDisk(t)
	after, saved := storage.Origin.Index, storage.Origin.Index
	for range *powerCuts {
		d.reopen(t, after, saved, func(log *storage.Log) {
			check(t, log.Compact(after, 0))
			var off atomic.Bool
			cut, appended := make(chan error), 0
			after = saved
			saved, _ = appendWhile(log, func() bool {
				if appended++; appended == 3 {
					time.AfterFunc(rand.N(10*time.Millisecond), func() { off.Store(true); cut <- d.cutPower() })
				}
				return !off.Load()
			})
			if appended < 3 {
				t.Fatal("an append failed with the power on")
			}
			check(t, <-cut)
		})
		run(t, "umount", d.path)
		run(t, "mount", "-o", "loop", d.image, d.path)
	}
	d.reopen(t, after, saved, func(*storage.Log) {})
}

func TestALargeAppendToAFullDiskFailsAndSpoilsNothing(t *testing.T) {
	d := newRealDisk(t)
	after, saved := storage.Origin.Index, storage.Origin.Index
	ballast := must(os.Create(filepath.Join(d.path, "ballast")))
	defer ballast.Close()
	size := int64(0)
	for unix.Fallocate(int(ballast.Fd()), 0, size, 1<<20) == nil {
		size += 1 << 20
	}
	for range 8 {
		size -= 3<<20 + 12345
		check(t, ballast.Truncate(size))
		check(t, ballast.Sync())
		d.reopen(t, after, saved, func(log *storage.Log) {
			var err error
			if saved, err = appendWhile(log, func() bool { return true }); !errors.Is(err, unix.ENOSPC) {
				t.Fatalf("got %v, want an error that names the cause", err)
			}
		})
	}
	check(t, ballast.Truncate(0))
	d.reopen(t, after, saved, func(*storage.Log) {})
}

func TestLargeAppendsAreKeptWhereDirectWritesAreRefused(t *testing.T) {
	d := realDisk{path: t.TempDir()}
	d.mount(t, "-t", "ramfs", "none")
	if _, err := os.OpenFile(filepath.Join(d.path, "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600); err == nil {
		t.Skip("this kernel's ramfs takes direct writes")
	}
	saved, left := storage.Origin.Index, 20
	d.reopen(t, saved, saved, func(log *storage.Log) {
		saved = must(appendWhile(log, func() bool { left--; return left > 0 }))
	})
	d.reopen(t, storage.Origin.Index, saved, func(*storage.Log) {})
}

func TestACopiedTreeThatIsSyncedSurvivesAPowerCut(t *testing.T) {
	d, content := newRealDisk(t), entryAt(1).Data
	path := filepath.Join(d.path, "node", "data", "copied")
	check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	check(t, storage.SyncTrees(filepath.Join(d.path, "node")))
	check(t, d.cutPower())
	run(t, "umount", d.path)
	run(t, "mount", "-o", "loop", d.image, d.path)
	if got, err := os.ReadFile(path); !slices.Equal(got, content) {
		t.Errorf("%d of %d bytes are left: %v", len(got), len(content), err)
	}
}
