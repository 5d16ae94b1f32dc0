package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// moveInterval is the time between looks for volumes to move, and at whether the archive answers.
	moveInterval = timing.Settle
	// moveBytesPerSecond spares the disk that has the log. It is nine times the rate at which 200,000 payments a second make volumes.
	moveBytesPerSecond = 64 << 20
	pieceBytes         = 1 << 20
	// stuckAfter is how long a move may make no progress before that is reported. An archive can answer reads while its writes hang.
	stuckAfter = 6 * timing.Recover
)

// Reconcile makes the stubs agree with the archive, if that answers. It comes before the directory is used.
// A replica whose data directory is new thus finds its volumes again, and one whose archive is new knows that it must fetch them.
func (d *Dir) Reconcile() error {
	sizes, away := ask(d, func() (map[string]int64, error) { return d.shelf().list(isVolume) })
	if away != nil {
		return nil
	}
	for _, volume := range d.moved() {
		if size, err := d.readStub(volume); err != nil || size != sizes[volume] {
			if err := d.FS.Remove(volume + storage.ArchivedSuffix); err != nil {
				return err
			}
		}
	}
	unknown, err := d.unknownVolumes()
	maps.DeleteFunc(sizes, func(volume string, _ int64) bool { return !unknown(volume) })
	d.locked(func() { d.found = sizes })
	return cmp.Or(err, d.FS.Sync())
}

// find looks again for volumes that have no stub, since the archive may be mounted or copied after the start.
// It must not run beside [Dir.moveAll], or it could find one that is being removed.
func (d *Dir) find() (changed bool, _ error) {
	unknown, err := d.unknownVolumes()
	if err != nil {
		return false, err
	}
	sizes, err := d.shelf().list(unknown)
	if err != nil {
		return false, err
	}
	d.locked(func() { changed, d.found = !maps.Equal(d.found, sizes), sizes })
	return changed, nil
}

// unknownVolumes returns a test for the names of volumes of which the data directory has no trace.
func (d *Dir) unknownVolumes() (func(name string) bool, error) {
	names, err := d.FS.List()
	has := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	return func(name string) bool {
		return isVolume(name) && !has(name) && !has(name+storage.ArchivedSuffix) && !has(name+droppedSuffix)
	}, err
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
		idle, hasStubs := moving.TryLock(), len(d.moved()) > 0
		if idle {
			d.noteProgress()
		}
		d.locked(func() {
			trouble, lacking := cmp.Or(away, moveErr), away != nil && (hasStubs || len(d.found) > 0)
			if away == nil && time.Since(d.progressAt) > stuckAfter {
				trouble = fmt.Errorf("a move to %s has made no progress for over %v", d.folder, stuckAfter)
			}
			if trouble != nil && d.trouble == nil {
				d.log.Error("the archive fails", "error", trouble)
			}
			d.trouble, d.lacking = trouble, lacking
		})
		if idle {
			go func() {
				defer moving.Unlock()
				if away != nil {
					return
				}
				changed, err := d.find()
				if err == nil && (changed || !synced) {
					err = d.shelf().sync()
				}
				if synced = err == nil; synced && allowed() {
					err = d.moveAll(limiter)
				}
				d.locked(func() { moveErr = err })
			}()
		}
	}
}

func (d *Dir) noteProgress() { d.locked(func() { d.progressAt = time.Now() }) }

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
	_, err := ask(d, func() (any, error) { return nil, d.shelf().check() })
	return err
}

// moveAll moves the volumes that are in the data directory, and removes from the archive those that have been dropped.
func (d *Dir) moveAll(limiter *rate.Limiter) error {
	names, err := d.FS.List()
	work := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isVolume(strings.TrimSuffix(name, droppedSuffix)) })
	if err != nil || len(work) == 0 {
		return err
	}
	archive, err := d.shelf().open()
	if err != nil {
		return err
	}
	defer archive.Close()
	for _, name := range work { // first, since that makes room, and a volume that was dropped may have come back
		if volume, dropped := strings.CutSuffix(name, droppedSuffix); dropped {
			d.noteProgress()
			if !slices.Contains(names, volume+storage.ArchivedSuffix) {
				err = cmp.Or(err, archive.remove(volume))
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
func (d *Dir) move(archive stock, blob storage.Blob, limiter *rate.Limiter) (err error) {
	if blob.Size, err = d.sizeOf(blob.Name()); err != nil {
		return unlessMissing(err)
	}
	if err := archive.write(blob, func(out io.Writer) error {
		return storage.CopyBlob(pacedWriter{d, limiter, out}, d.FS, blob)
	}); err != nil {
		return storage.UnlessDamaged(err)
	}
	if err := archive.confirm(blob); err != nil {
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
	dir     *Dir
	limiter *rate.Limiter
	out     io.Writer
}

func (w pacedWriter) Write(b []byte) (int, error) {
	w.dir.noteProgress()
	if err := w.limiter.WaitN(w.dir.ctx, min(len(b), pieceBytes)); err != nil {
		return 0, err
	}
	return w.out.Write(b)
}
