package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/replica/storage"
)

// In a bucket a volume is cut into parts, and an empty object says that it is whole:
//
//	parts/VOLUME/NUMBER
//	volumes/VOLUME.SIZE
//
// The second is written only after the parts have been read back, and is deleted before them. A volume's name has its checksum, so
// a part that is there already is either right or damaged, and a move that was interrupted carries on. See journal/history.md.
const (
	partsFolder   = "parts"
	volumesFolder = "volumes"
	// partBytes is part of the format.
	partBytes = 16 << 20
	// listInterval is how long volumes that others have copied into a bucket can go unnoticed. A year's at the peak take 50 requests to list.
	listInterval = 5 * time.Minute
)

// A bucket is a shelf in object storage.
type bucket struct {
	ctx      context.Context
	objects  store.Bucket
	unusable error // if that could not be opened
	progress func()
	windows  *windows

	mu       sync.Mutex
	sizes    map[string]int64
	listedAt time.Time
	changes  int // to sizes, by this process
}

func partName(volume string, number int64) string {
	return fmt.Sprintf("%s/%s/%06d", partsFolder, volume, number)
}

func (b *bucket) list(wanted func(name string) bool) (map[string]int64, error) {
	if err := b.listAgain(); err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	sizes := maps.Clone(b.sizes)
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return !wanted(name) })
	return sizes, nil
}

func (b *bucket) listAgain() error {
	b.mu.Lock()
	fresh, changes := b.sizes != nil && time.Since(b.listedAt) < listInterval, b.changes
	b.mu.Unlock()
	if fresh || b.unusable != nil {
		return b.unusable
	}
	names, err := b.objects.List(b.ctx, volumesFolder)
	if err != nil {
		return err
	}
	sizes := map[string]int64{}
	for _, name := range names {
		suffix := path.Ext(name)
		if size, err := strconv.ParseInt(strings.TrimPrefix(suffix, "."), 10, 64); err == nil {
			sizes[strings.TrimSuffix(path.Base(name), suffix)] = size
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changes == changes { // or the list may be out of date already
		b.sizes, b.listedAt = sizes, time.Now()
	}
	return nil
}

// change keeps the list up to date with what this process has done to a volume. A size of 0 says that it is gone.
func (b *bucket) change(name string, size int64) {
	b.windows.forget(name)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changes++; size == 0 {
		delete(b.sizes, name)
	} else {
		b.sizes[name] = size
	}
}

func (b *bucket) read(name string, volumeSize, offset int64, size int, uncached bool) ([]byte, error) {
	wanted := span{name, offset, min(offset+int64(size), volumeSize)}
	if wanted.from >= wanted.to {
		return nil, io.EOF
	}
	fetch := b.fetch
	if !uncached {
		fetch = func(s span) ([]byte, error) { return b.windows.read(s, volumeSize) }
	}
	content, err := fetch(wanted)
	if err == nil && len(content) < size {
		err = io.EOF
	}
	return content, err
}

// fetch blames a volume only if the service says that a part of it is missing or short.
func (b *bucket) fetch(s span) ([]byte, error) {
	if b.unusable != nil {
		return nil, fmt.Errorf("%w: %w", storage.ErrAway, b.unusable)
	}
	content := make([]byte, 0, s.to-s.from)
	for at := s.from; at < s.to; at = s.from + int64(len(content)) {
		size := min(s.to-at, partBytes-at%partBytes)
		piece, err := b.get(partName(s.volume, at/partBytes), at%partBytes, size)
		if errors.Is(err, fs.ErrNotExist) || err == nil && int64(len(piece)) != size {
			return nil, fmt.Errorf("%s is missing or short: %w", partName(s.volume, at/partBytes), storage.ErrDamaged)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", storage.ErrAway, err)
		}
		content = append(content, piece...)
	}
	return content, nil
}

// get repeats a small request that is late. A service has such stragglers, and one would make the archive seem away for a minute.
func (b *bucket) get(name string, offset, size int64) (content []byte, err error) {
	if size > aheadBytes {
		return b.objects.GetRange(b.ctx, name, offset, size)
	}
	for _, limit := range []time.Duration{patience / 3, timing.Recover} {
		ctx, cancel := context.WithTimeout(b.ctx, limit)
		content, err = b.objects.GetRange(ctx, name, offset, size)
		late := ctx.Err() != nil
		if cancel(); err == nil || !late {
			break
		}
	}
	return content, err
}

func (b *bucket) foresee(name string, volumeSize int64, offsets []int64) {
	b.windows.foresee(name, volumeSize, offsets)
}

// check asks for an object that need not be there, since the answer shows that the service, the bucket and the keys all work.
func (b *bucket) check() error {
	if b.windows.dropOld(); b.unusable != nil {
		return b.unusable
	}
	_, err := b.get(probeName, 0, 1)
	return unlessMissing(err)
}

func (*bucket) sync() error  { return nil }
func (*bucket) Close() error { return nil }

func (b *bucket) open() (stock, error) { return b, b.listAgain() }

func (b *bucket) write(blob storage.Blob, content func(io.Writer) error) error {
	w := &partWriter{bucket: b, volume: blob.Name(), part: make([]byte, 0, min(blob.Size, partBytes))}
	w.checkContent = sync.OnceValue(func() error { return content(io.Discard) })
	if err := content(w); err != nil || len(w.part) == 0 {
		return err
	}
	return w.flush()
}

// A partWriter stores each part of a volume as soon as it is full.
type partWriter struct {
	*bucket
	volume       string
	number       int64
	part         []byte
	checkContent func() error
}

func (w *partWriter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := min(len(b)-written, partBytes-len(w.part))
		if w.part, written = append(w.part, b[written:written+n]...), written+n; len(w.part) == partBytes {
			err = w.flush()
		}
	}
	return written, err
}

func (w *partWriter) flush() error {
	name, part := partName(w.volume, w.number), w.part
	w.number, w.part = w.number+1, part[:0]
	if has, err := store.PutOnce(w.ctx, w.objects, name, part); has || err != nil {
		return err
	}
	if err := w.checkContent(); err != nil { // so it is our part that is damaged, and not the bucket's
		return err
	}
	if err := w.objects.Delete(w.ctx, name); err != nil {
		return err
	}
	return w.objects.Put(w.ctx, name, part)
}

// confirm reads the parts just as a question would, so it also shows that the service honours ranges.
func (b *bucket) confirm(blob storage.Blob) error {
	sum := xxhash.New()
	for at := int64(0); at < blob.Size; at += partBytes {
		b.progress()
		part, err := b.fetch(span{blob.Name(), at, min(at+partBytes, blob.Size)})
		if err != nil {
			return err
		}
		sum.Write(part)
	}
	if sum.Sum64() != blob.Sum {
		return fmt.Errorf("%s fails its checksum", blob.Name())
	}
	if _, err := store.PutOnce(b.ctx, b.objects, wholeName(blob.Name(), blob.Size), nil); err != nil {
		return err
	}
	b.change(blob.Name(), blob.Size)
	return nil
}

func wholeName(volume string, size int64) string {
	return fmt.Sprintf("%s/%s.%d", volumesFolder, volume, size)
}

func (b *bucket) remove(name string) error {
	sizes, err := b.list(func(listed string) bool { return listed == name })
	if size, listed := sizes[name]; listed {
		err = b.objects.Delete(b.ctx, wholeName(name, size))
	}
	if err != nil {
		return err
	}
	b.change(name, 0)
	parts, err := b.objects.List(b.ctx, path.Join(partsFolder, name))
	for i := 0; i < len(parts) && err == nil; i++ {
		b.progress()
		err = b.objects.Delete(b.ctx, parts[i])
	}
	return err
}
