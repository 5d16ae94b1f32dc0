package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// moveInterval is the time between looks for volumes to move, and at whether the archive answers.
	moveInterval = timing.Settle
	// moveBytesPerSecond spares the disk that has the log. It is 40 times the rate at which the peak makes volumes.
	moveBytesPerSecond = 64 << 20
	pieceBytes         = 1 << 20
)

// Reconcile makes the stubs agree with the archive, if that answers. It comes before the directory is used.
// A replica whose data directory is new thus finds its volumes again, and one whose archive is new knows that it must fetch them.
func (d *Dir) Reconcile() error {
	sizes, away := ask(d, d.listArchive)
	if away != nil {
		return nil
	}
	names, err := d.FS.List()
	has := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	for _, name := range names {
		if volume, isStub := strings.CutSuffix(name, storage.ArchivedSuffix); isStub && sizes[volume] == 0 {
			err = cmp.Or(err, d.FS.Remove(name))
		}
	}
	maps.DeleteFunc(sizes, func(volume string, _ int64) bool {
		return has(volume) || has(volume+storage.ArchivedSuffix) || has(volume+droppedSuffix)
	})
	d.locked(func() { d.found = sizes })
	return cmp.Or(err, d.FS.Sync())
}

// listArchive returns the size of each volume.
func (d *Dir) listArchive() (map[string]int64, error) {
	entries, err := os.ReadDir(d.folder)
	sizes := map[string]int64{}
	for _, entry := range entries {
		if isVolume(entry.Name()) {
			info, err := entry.Info()
			if err != nil {
				return nil, err
			}
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, err
}

func (d *Dir) writeStub(volume string, size int64) error {
	err := storage.WriteFile(d.FS, volume+storage.ArchivedSuffix, strconv.AppendInt(nil, size, 10))
	if err == nil {
		d.locked(func() { delete(d.found, volume) })
	}
	return err
}

// LacksVolumes reports whether some have moved to an archive that is away.
func (d *Dir) LacksVolumes() (lacking bool) {
	d.locked(func() { lacking = d.lacking })
	return lacking
}

// Trouble says why volumes cannot be read or moved, or is empty.
func (d *Dir) Trouble() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.trouble == nil {
		return ""
	}
	return d.trouble.Error()
}

// Run moves volumes, whenever it is allowed to, and watches the archive, until the directory's context ends.
func (d *Dir) Run(allowed func() bool) {
	var moving sync.Mutex // which a move that hangs keeps, while the watch goes on
	var moveErr error
	limiter := rate.NewLimiter(moveBytesPerSecond, pieceBytes)
	synced := false // the archive may be a copy that has just been made
	for ok := true; ok; ok = sleep.For(d.ctx, moveInterval) {
		away := d.watch()
		if d.folder == "" && away == nil {
			return
		}
		lacking := away != nil && len(d.moved()) > 0
		d.locked(func() {
			trouble := cmp.Or(away, moveErr)
			if trouble != nil && d.trouble == nil {
				d.log.Error("the archive fails", "error", trouble)
			}
			d.trouble, d.lacking = trouble, lacking
		})
		if away == nil && allowed() && moving.TryLock() {
			go func() {
				defer moving.Unlock()
				var err error
				if !synced {
					err = storage.SyncTrees(d.folder)
				}
				if synced = err == nil; synced {
					err = d.moveAll(limiter)
				}
				d.locked(func() { moveErr = err })
			}()
		}
	}
}

// moved lists the volumes that have stubs.
func (d *Dir) moved() (volumes []string) {
	names, _ := d.FS.List() // the replica meets any such error itself
	for _, name := range names {
		if volume, isStub := strings.CutSuffix(name, storage.ArchivedSuffix); isStub {
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

// watch returns an error if the archive is away, and is needed. It reads from a volume, since a file system that has failed can still show its folders.
func (d *Dir) watch() error {
	if moved := d.moved(); len(moved) > 0 {
		file := movedFile{dir: d, name: moved[0], size: 1}
		file.DropCache()
		if _, err := file.ReadAt(make([]byte, 1), 0); errors.Is(err, storage.ErrAway) {
			return err
		}
	} else if d.folder == "" {
		return nil
	}
	_, err := ask(d, func() (fs.FileInfo, error) { return os.Stat(d.folder) })
	return err
}

// moveAll moves the volumes that are in the data directory, and removes from the archive those that have been dropped.
func (d *Dir) moveAll(limiter *rate.Limiter) error {
	names, err := d.FS.List()
	work := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isVolume(strings.TrimSuffix(name, droppedSuffix)) })
	if err != nil || len(work) == 0 {
		return err
	}
	if _, err := os.Stat(d.folder); err != nil { // which opening would make, on the disk below a mount that is missing
		return err
	}
	archive, err := storage.OpenDir(d.folder)
	if err != nil {
		return err
	}
	defer archive.Close()
	archive.Log, archive.Stopping = d.log, d.ctx.Done()
	if err := storage.RemoveFiles(archive, func(name string) bool { return strings.HasSuffix(name, storage.DraftSuffix) }); err != nil {
		return err
	}
	for _, name := range work { // first, since that makes room, and a volume that was dropped may have come back
		if volume, dropped := strings.CutSuffix(name, droppedSuffix); dropped {
			if !slices.Contains(names, volume+storage.ArchivedSuffix) {
				err = cmp.Or(err, unlessMissing(archive.Remove(volume)), archive.Sync())
			}
			if err != nil {
				return err
			}
			err = unlessMissing(d.FS.Remove(name))
		}
	}
	for _, name := range work {
		if blob, ok := volumeNamed(name); ok && err == nil {
			err = d.move(archive, blob, limiter)
		}
	}
	return err
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// move passes over a volume that has been removed meanwhile, or is damaged and so is yet to be mended.
func (d *Dir) move(archive storage.FS, blob storage.Blob, limiter *rate.Limiter) (err error) {
	if blob.Size, err = d.sizeOf(blob.Name()); err != nil {
		return unlessMissing(err)
	}
	if _, err := storage.StreamBlob(archive, blob.Label, func(out io.Writer) error {
		return storage.CopyBlob(pacedWriter{d.ctx, limiter, out}, d.FS, blob)
	}); err != nil {
		return storage.UnlessDamaged(err)
	}
	err = archive.Sync()
	var reading storage.Inspection
	for ended := false; !ended && err == nil; {
		ended, err = reading.Continue(archive, blob, pieceBytes)
	}
	if err != nil {
		return fmt.Errorf("reading back the copy in %s: %w", d.folder, err)
	}
	// A sweep may take the stub's draft, and the volume then moves again.
	if err := d.writeStub(blob.Name(), blob.Size); err != nil {
		return unlessMissing(err)
	}
	if err := d.FS.Sync(); err != nil {
		return err
	}
	defer d.locked(func() { delete(d.fetched, blob.Name()) })
	return unlessMissing(d.FS.Remove(blob.Name()))
}

type pacedWriter struct {
	ctx     context.Context
	limiter *rate.Limiter
	out     io.Writer
}

func (w pacedWriter) Write(b []byte) (int, error) {
	if err := w.limiter.WaitN(w.ctx, min(len(b), pieceBytes)); err != nil {
		return 0, err
	}
	return w.out.Write(b)
}
