package storage_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestOneProcessHoldsADirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data", "shard-0-a")
	first := must(storage.OpenDir(path))
	if _, err := storage.OpenDir(path); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("opening it twice: %v", err)
	}
	check(t, first.Close())
	check(t, must(storage.OpenDir(path)).Close())
}

func TestOnlyTheManifestThatWasWrittenIsOriginal(t *testing.T) {
	path := t.TempDir()
	dir, name := must(storage.OpenDir(path)), filepath.Join(path, storage.ManifestName)
	defer dir.Close()
	if _, err := storage.ReadManifest(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an empty directory: %v", err)
	}
	want := func(original bool, what string) {
		t.Helper()
		if m := must(storage.ReadManifest(dir)); m.Original != original || string(m.Body) != "a\x00body" {
			t.Errorf("%s reads as %+v", what, m)
		}
	}
	written := storage.Manifest{Body: []byte("a\x00body"), Original: true}
	check(t, storage.WriteManifest(dir, written))
	want(true, "the file itself")
	backup := must(os.ReadFile(name))

	check(t, storage.WriteManifest(dir, written))
	check(t, os.WriteFile(name, backup, 0o600))
	want(false, "a backup copied over its successor")

	written.Original = false
	check(t, storage.WriteManifest(dir, written))
	want(false, "one that nobody vouched for")
}

func TestAnUnknownVersionIsNotDamage(t *testing.T) {
	dir, future := world.NewDisk(1).FS(), []byte{255, 0}
	future = binary.LittleEndian.AppendUint32(future, crc32.Checksum(future, crc32.MakeTable(crc32.Castagnoli)))
	check(t, storage.WriteFile(dir, storage.ManifestName, future))
	if _, err := storage.ReadManifest(dir); err == nil || errors.Is(err, storage.ErrDamaged) {
		t.Errorf("got %v: a replica would rebuild over a newer version's data", err)
	}
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte{1, 0, 1, 2, 3, 4})
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := world.NewDisk(1)
		check(t, storage.WriteFile(disk.FS(), storage.ManifestName, data))
		if m, _ := storage.ReadManifest(disk.FS()); m.Original {
			t.Error("a stranger's file is original")
		}
		check(t, storage.WriteManifest(disk.FS(), storage.Manifest{Body: data}))
		disk.Corrupt(storage.ManifestName, len(data))
		if m, err := storage.ReadManifest(disk.FS()); err != nil || m.Damage == nil || !bytes.Equal(m.Body, data) {
			t.Errorf("after a flipped bit in one copy: %+v, %v", m, err)
		}
		disk.Corrupt(storage.ManifestName, disk.Size(storage.ManifestName)/2+len(data))
		if _, err := storage.ReadManifest(disk.FS()); !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("after a flipped bit: %v", err)
		}
	})
}

// A syncCounter notes the most that any of its files has had unsynced.
type syncCounter struct {
	storage.FS
	unsynced, most int
}

type countedFile struct {
	storage.File
	*syncCounter
}

func (c *syncCounter) Create(name string) (storage.File, error) {
	file, err := c.FS.Create(name)
	return countedFile{file, c}, err
}

func (f countedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.unsynced += len(b)
	f.most = max(f.most, f.unsynced)
	return f.File.WriteAt(b, offset)
}

func (f countedFile) Sync() error {
	f.unsynced = 0
	return f.File.Sync()
}

func TestALargeBlobReachesTheDeviceALittleAtATime(t *testing.T) {
	dir := &syncCounter{FS: world.NewDisk(1).FS()}
	blob := must(storage.WriteBlob(dir, "x", []byte("odd"), bytes.Repeat([]byte("content"), 1<<19)))
	check(t, storage.VerifyBlob(dir, blob))
	if dir.most > 1<<20 || dir.unsynced > 0 {
		t.Errorf("%d bytes were unsynced at once, and %d at the end", dir.most, dir.unsynced)
	}
}

func TestABlobArrivesInPieces(t *testing.T) {
	blob := must(storage.WriteBlob(world.NewDisk(1).FS(), "x", []byte("abcdef")))
	disk := world.NewDisk(2)
	dir := disk.FS()
	check(t, storage.WritePiece(dir, blob, 3, []byte("dXf"), false))
	check(t, storage.WritePiece(dir, blob, 0, []byte("abc"), true))
	if err := storage.FinishBlob(dir, blob); !errors.Is(err, storage.ErrDamaged) || len(disk.Files()) > 0 {
		t.Fatalf("a wrong piece gave %v, and left %v", err, disk.Files())
	}
	check(t, storage.WritePiece(dir, blob, 3, []byte("def"), false))
	check(t, storage.WritePiece(dir, blob, 0, []byte("abc"), false))
	check(t, storage.FinishBlob(dir, blob))
	check(t, storage.VerifyBlob(dir, blob))
}

func TestSweepLeavesListedBlobsAndOtherFiles(t *testing.T) {
	disk := world.NewDisk(1)
	dir := disk.FS()
	listed, other := must(storage.WriteBlob(dir, "a", nil)), must(storage.WriteBlob(dir, "b", nil))
	want := []string{listed.Name(), listed.Name() + storage.PartialSuffix, "notes"}
	for _, name := range []string{want[1], want[2], other.Name() + storage.PartialSuffix, "c" + storage.DraftSuffix} {
		must(dir.Create(name))
	}
	check(t, storage.SweepBlobs(dir, []storage.Blob{listed}))
	if !slices.Equal(disk.Files(), want) {
		t.Errorf("left %v, not %v", disk.Files(), want)
	}
}

func TestABadSectorInABlobIsDamage(t *testing.T) {
	dir := world.NewDisk(1).FS()
	blob, err := storage.WriteBlob(dir, "blob", []byte("content"))
	check(t, err)
	if err := storage.VerifyBlob(unreadableDir{dir}, blob); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("verifying gave %v", err)
	}
}

type unreadableDir struct{ storage.FS }

func (d unreadableDir) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	return unreadableFile{file}, err
}

type unreadableFile struct{ storage.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestACheckpointThatWasWrittenSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(50) {
		disk := world.NewDisk(seed)
		blob := must(storage.WriteBlob(disk.FS(), "x", []byte("content")))
		check(t, storage.WriteManifest(disk.FS(), storage.Manifest{}))
		disk.Crash()
		if _, err := storage.ReadManifest(disk.FS()); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if _, err := storage.ReadBlob(disk.FS(), blob, nil); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAShortageOfDescriptorsIsWaitedOutAndReported(t *testing.T) {
	dir := must(storage.OpenDir(t.TempDir()))
	defer dir.Close()
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	written := make(chan error, 1)
	go func() { written <- storage.WriteFile(dir, "file") }()
	for !dir.AwaitsDescriptor() && len(written) == 0 {
		runtime.Gosched()
	}
	reported := dir.AwaitsDescriptor()
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	if err := <-written; err != nil || !reported || dir.AwaitsDescriptor() {
		t.Errorf("the write ended with %v; the wait was reported: %v, and still is: %v", err, reported, dir.AwaitsDescriptor())
	}
}

func TestOpeningADirectoryWaitsForNoDescriptor(t *testing.T) {
	path := t.TempDir()
	check(t, must(storage.OpenDir(path)).Close()) // the runtime takes its own descriptors at the first opening
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	defer func() { check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	for limit := range usual.Cur {
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}))
		opened := make(chan error, 1)
		go func() {
			dir, err := storage.OpenDir(path)
			if err == nil {
				err = dir.Close()
			}
			opened <- err
		}()
		select {
		case err := <-opened:
			if !errors.Is(err, syscall.EMFILE) {
				check(t, err)
				return
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("with a limit of %d descriptors the opening waits, and nobody could end that", limit)
		}
	}
}

func TestAProcessThatIsStoppingWaitsForNoDescriptor(t *testing.T) {
	dir, stopping := must(storage.OpenDir(t.TempDir())), make(chan struct{})
	defer dir.Close()
	dir.Stopping = stopping
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	defer func() { check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	written := make(chan error, 1)
	go func() { written <- storage.WriteFile(dir, "file") }()
	for !dir.AwaitsDescriptor() && len(written) == 0 {
		runtime.Gosched()
	}
	close(stopping)
	if err := <-written; !errors.Is(err, syscall.EMFILE) || dir.AwaitsDescriptor() {
		t.Errorf("the write ended with %v", err)
	}
}
