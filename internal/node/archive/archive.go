// Package archive moves a coordinator's volumes of old outcomes from its data directory to a folder on a cheaper file system, or to a bucket in object storage.
//
// A [Dir] shows both places as one directory. A volume that has moved leaves a stub, which holds its size. So:
//
//   - Only the reading of a volume's content touches the archive. Listing, opening and removing do not, and so no checkpoint waits for it.
//   - A read that the archive does not answer in time fails with [storage.ErrAway], and so do all others until that one has ended.
//     So does any failure for which the archive as a whole is to blame. Such a volume is not fetched again.
//   - A volume that is missing or damaged in an archive that works is mended like any other file. It arrives in the data directory, and moves on.
//   - A volume leaves the data directory only once its copy has been synced and read back.
//   - A volume leaves the archive only if a checkpoint of this data directory has listed it, and a later one does not. The directory
//     may be an old one that was started by mistake, so any other volume can be read, but gets no stub and is never removed.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// droppedSuffix marks the stub of a volume that has been removed, until the archive's file has been too.
	droppedSuffix = ".dropped"
	// patience is how long the archive may take to answer.
	patience = timing.GiveUp
	// maxFetchedBytes bounds the volumes that have come from peers and have yet to move. Beyond it, fetching another waits.
	maxFetchedBytes = 8 << 30
)

var errNoFolder = errors.New("none is set: name it with `kestrel archive`")

// A Dir is a data directory, and the archive to which its volumes move. It is safe for concurrent use.
type Dir struct {
	storage.FS         // the data directory
	folder     string  // or the name of the place in a bucket
	bucket     *bucket // nil unless it is that
	log        *slog.Logger
	ctx        context.Context
	patience   time.Duration
	maxFetched int64

	overdue atomic.Int32 // calls to the archive that have run out of time, and not yet ended

	mu      sync.Mutex
	fetched map[string]int64 // see maxFetchedBytes
	found   map[string]int64 // the sizes of the archive's volumes that have no stub
	trouble error
	lacking bool // see [Dir.LacksVolumes]

	progressAt time.Time // see stuckAfter
}

// New returns the directory of a process that runs until ctx ends. With no folder, nothing moves, and any volume that has is away.
func New(ctx context.Context, data storage.FS, folder string, log *slog.Logger) *Dir {
	return &Dir{FS: data, folder: folder, log: log, ctx: ctx, patience: patience, maxFetched: maxFetchedBytes, fetched: map[string]int64{}}
}

// NewInBucket is [New] for a place like s3://BUCKET/PREFIX. If the options are of no use the archive is away, and the replica goes on without it.
func NewInBucket(ctx context.Context, data storage.FS, place string, options store.S3Options, log *slog.Logger) *Dir {
	objects, err := store.OpenBucket(place, options)
	d := New(ctx, data, place, log).in(objects)
	d.bucket.unusable = err
	return d
}

func (d *Dir) in(objects store.Bucket) *Dir {
	d.bucket = &bucket{ctx: d.ctx, objects: objects, progress: d.noteProgress}
	d.bucket.windows = newWindows(d.bucket.fetch)
	return d
}

// volumeNamed returns the volume that has a name, but not its size.
func volumeNamed(name string) (blob storage.Blob, ok bool) {
	const sumDigits = 16
	rest, isBlob := strings.CutSuffix(name, storage.BlobSuffix)
	if !isBlob || len(rest) <= sumDigits {
		return blob, false
	}
	blob.Label = rest[:len(rest)-sumDigits-1]
	blob.Sum, _ = strconv.ParseUint(rest[len(rest)-sumDigits:], 16, 64)
	return blob, blob.Valid() && blob.Name() == name && outcome.IsVolume(blob)
}

func isVolume(name string) bool {
	_, is := volumeNamed(name)
	return is
}

// List implements [storage.FS].
func (d *Dir) List() ([]string, error) {
	names, err := d.FS.List()
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, droppedSuffix) })
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, storage.ArchivedSuffix)
	}
	d.locked(func() { names = slices.AppendSeq(names, maps.Keys(d.found)) })
	slices.Sort(names)
	return slices.Compact(names), err
}

// Open implements [storage.FS]. A volume's stub is there before the volume goes, so one of the two is always found.
func (d *Dir) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	if !errors.Is(err, fs.ErrNotExist) || !isVolume(name) {
		return file, err
	}
	if size := d.sizeOfFound(name); size > 0 {
		return &movedFile{dir: d, name: name, size: size}, nil
	}
	size, err := d.readStub(name)
	if err != nil {
		return nil, err
	}
	return &movedFile{dir: d, name: name, size: size}, nil
}

// readStub returns the size of a volume that has moved.
func (d *Dir) readStub(name string) (int64, error) {
	stub, err := d.FS.Open(name + storage.ArchivedSuffix)
	if err != nil {
		return 0, err
	}
	defer stub.Close()
	const mostDigits = 20
	text, err := io.ReadAll(io.NewSectionReader(stub, 0, mostDigits))
	size, notANumber := strconv.ParseInt(string(text), 10, 64)
	if err := cmp.Or(err, notANumber); err != nil {
		return 0, fmt.Errorf("the stub of %s is %w: %w", name, storage.ErrDamaged, err)
	}
	return size, nil
}

func (d *Dir) sizeOfFound(name string) (size int64) {
	d.locked(func() { size = d.found[name] })
	return size
}

// Adopt implements [storage.Adopter]. A file of the wrong size gets no stub, since it may still be being copied.
func (d *Dir) Adopt(listed []storage.Blob) error {
	for _, blob := range listed {
		if size := d.sizeOfFound(blob.Name()); size > 0 && size == blob.Size {
			if err := d.writeStub(blob.Name(), size); err != nil {
				return err
			}
		}
	}
	return nil
}

// Create implements [storage.FS]. A volume that is being fetched waits for room, or a replica that has lost its archive would fill its disk.
func (d *Dir) Create(name string) (storage.File, error) {
	if volume, partial := strings.CutSuffix(name, storage.PartialSuffix); partial && isVolume(volume) {
		for d.fetchedBytes() >= d.maxFetched && sleep.For(d.ctx, timing.Tick) {
		}
	}
	return d.FS.Create(name)
}

func (d *Dir) fetchedBytes() (total int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, size := range d.fetched {
		total += size
	}
	return total
}

// Rename implements [storage.FS].
func (d *Dir) Rename(from, to string) error {
	if d.folder != "" && from == to+storage.PartialSuffix && isVolume(to) {
		if size, err := d.sizeOf(from); err == nil {
			d.locked(func() { d.fetched[to] = size })
		}
	}
	return d.FS.Rename(from, to)
}

func (d *Dir) sizeOf(name string) (int64, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

func (d *Dir) locked(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

// Remove implements [storage.FS]. It leaves the archive's file to [Dir.Run].
func (d *Dir) Remove(name string) error {
	err := d.FS.Remove(name)
	if !isVolume(name) {
		return err
	}
	d.locked(func() { delete(d.fetched, name) })
	if stubErr := d.FS.Rename(name+storage.ArchivedSuffix, name+droppedSuffix); errors.Is(err, fs.ErrNotExist) {
		return stubErr
	}
	return err
}

// ask makes a call to the archive. One that hangs cannot be interrupted, so it is left behind, and must share nothing with the caller.
func ask[T any](d *Dir, call func() (T, error)) (none T, _ error) {
	if d.folder == "" {
		return none, fmt.Errorf("%w: %w", storage.ErrAway, errNoFolder)
	}
	hangs := fmt.Errorf("%w: %s does not answer", storage.ErrAway, d.folder)
	if d.overdue.Load() > 0 {
		return none, hangs
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	timer := time.NewTimer(d.patience)
	defer timer.Stop()
	select {
	case err := <-done:
		return value, err
	case <-timer.C:
		d.overdue.Add(1)
		go func() { <-done; d.overdue.Add(-1) }()
		return none, hangs
	}
}

// A movedFile is a volume in the archive.
type movedFile struct {
	dir      *Dir
	name     string
	size     int64
	uncached atomic.Bool // the next read is to come from the device
}

func (f *movedFile) ReadAt(b []byte, offset int64) (int, error) {
	size, uncached := len(b), f.uncached.Swap(false)
	shelf := f.dir.shelf()
	content, err := ask(f.dir, func() ([]byte, error) { return shelf.read(f.name, f.size, offset, size, uncached) })
	return copy(b, content), err
}

// Foresee implements [storage.Foreseer].
func (f *movedFile) Foresee(offsets []int64) {
	if f.dir.overdue.Load() == 0 {
		f.dir.shelf().foresee(f.name, f.size, offsets)
	}
}

var errMoved = errors.New("a volume in the archive cannot be changed")

func (f *movedFile) Size() (int64, error)             { return f.size, nil }
func (f *movedFile) DropCache()                       { f.uncached.Store(true) }
func (*movedFile) WriteAt([]byte, int64) (int, error) { return 0, errMoved }
func (*movedFile) Truncate(int64) error               { return errMoved }
func (*movedFile) Sync() error                        { return nil }
func (*movedFile) Close() error                       { return nil }
