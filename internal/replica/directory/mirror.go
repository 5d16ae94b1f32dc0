package directory

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrel.example/kestrel/internal/replica/storage"
)

const mirrorChunkBytes = 4 << 20

var errOvertaken = errors.New("the replica saved a checkpoint while it was being copied")

// Mirror brings dir up to date with the directory of a running replica that it is to replace,
// and copies only files that it lacks. It only reads the source.
//
// The copy gets a new identity, so it is never the same voter as its source: it joins as a
// learner that happens to have most of the log. After an error, dir is empty or still a
// usable copy, and another call goes on from where this one ended.
func Mirror(dir, source storage.FS, id uint64) error {
	m, err := readManifest(source)
	if err != nil {
		return err
	}
	if m.dropped || m.filling || m.verdict != sound {
		return errors.New("the replica has no whole checkpoint")
	}
	for _, blob := range m.blobs {
		if storage.FindBlob(dir, blob) != nil {
			if err := mirrorFile(dir, source, blob.Name()); err != nil {
				return err
			}
		}
	}
	segments, err := mirrorLog(dir, source)
	if err != nil {
		return err
	}
	// A later checkpoint may have let the source drop log that this one needs.
	if now, err := readManifest(source); err != nil || now.at != m.at {
		return errors.Join(err, errOvertaken)
	}
	m.id, m.original = id, true
	if err := m.write(dir); err != nil {
		return err
	}
	return errors.Join(storage.SweepBlobs(dir, m.blobs),
		storage.RemoveFiles(dir, func(name string) bool { return isSegment(name) && !slices.Contains(segments, name) }))
}

// mirrorLog leaves in dir what a crash of the source would have left, and returns its segments.
func mirrorLog(dir, source storage.FS) (segments []string, err error) {
	names, err := source.List()
	if err != nil {
		return nil, err
	}
	if segments = slices.DeleteFunc(names, func(name string) bool { return !isSegment(name) }); len(segments) == 0 {
		return nil, errors.New("the replica has no log")
	}
	// A log ends in an empty segment, which the source may have begun to use since the listing.
	last := len(segments) - 1
	if err := storage.WriteFile(dir, segments[last]); err != nil {
		return nil, err
	}
	for _, name := range segments[:last] {
		if err := mirrorFile(dir, source, name); err != nil {
			return nil, err
		}
	}
	return segments, nil
}

// mirrorFile copies a file, unless dir has one of that name and size.
func mirrorFile(dir, source storage.FS, name string) error {
	from, err := source.Open(name)
	if err != nil {
		return err
	}
	defer from.Close()
	size, err := from.Size()
	if err != nil {
		return err
	}
	if had, err := dir.Open(name); err == nil {
		hadSize, err := had.Size()
		if had.Close(); err == nil && hadSize == size {
			return nil
		}
	}
	to, err := dir.Create(name + storage.DraftSuffix)
	if err != nil {
		return err
	}
	defer to.Close()
	chunk := make([]byte, min(size, mirrorChunkBytes))
	for at := int64(0); at < size; at += int64(len(chunk)) {
		chunk = chunk[:min(size-at, mirrorChunkBytes)]
		if n, err := from.ReadAt(chunk, at); n < len(chunk) {
			return fmt.Errorf("copying %s: %w", name, errors.Join(err, io.ErrUnexpectedEOF))
		}
		if _, err := to.WriteAt(chunk, at); err != nil {
			return err
		}
		if err := to.Sync(); err != nil { // a little at a time, so that no neighbour's sync waits long
			return err
		}
	}
	return dir.Rename(name+storage.DraftSuffix, name)
}
