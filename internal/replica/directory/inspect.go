package directory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrel.example/kestrel/internal/replica/storage"
)

// A replica that starts on a directory with one of these errors fetches a peer's state.
var (
	ErrEmpty        = errors.New("the data directory is empty or missing")
	ErrNoCheckpoint = errors.New("the replica has no checkpoint of its own, and is fetching a peer's")
)

// Inspect reads a [storage.ReadOnlyDir] as a start would, in place of [Directory.Open], and loads the machine, which the caller closes.
// Whatever a start would have the peers mend is an error here. Of the archive it checks only that the files are there.
func (d *Directory) Inspect() (Machine, Contents, error) {
	dir, cfg := d.fs.(*storage.ReadOnlyDir), d.cfg
	// The checkpoint's files are opened before the log is listed, so that the log leads on from them. Any error comes again below.
	m, _ := readManifest(dir)
	for _, blob := range slices.DeleteFunc(slices.Clone(m.blobs), cfg.Archived) {
		dir.Open(blob.Name())
	}
	names, err := dir.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, Contents{}, err
	}
	lacks := func(blob storage.Blob) bool {
		_, found := slices.BinarySearch(names, blob.Name())
		_, moved := slices.BinarySearch(names, blob.Name()+storage.ArchivedSuffix)
		return !found && !moved
	}
	c, err := read(dir, cfg)
	switch {
	case !slices.Contains(names, storage.ManifestName) && !slices.ContainsFunc(names, isSegment):
		return nil, Contents{}, ErrEmpty
	case err != nil:
		return nil, Contents{}, err
	case m.dropped:
		return nil, Contents{}, ErrNoCheckpoint
	case m.damaged:
		return nil, Contents{}, fmt.Errorf("one of the manifest's two copies is %w", storage.ErrDamaged)
	case !m.filling && slices.ContainsFunc(m.blobs, lacks):
		return nil, Contents{}, fmt.Errorf("%s is missing: %w", m.blobs[slices.IndexFunc(m.blobs, lacks)].Name(), storage.ErrDamaged)
	case c.Tail.After != m.at:
		return nil, Contents{}, fmt.Errorf("the log does not lead on from the checkpoint: %w", cmp.Or(c.Log.TakeDamage(), storage.ErrDamaged))
	}
	if err := d.build(m.checkpoint); err != nil {
		return nil, Contents{}, err
	}
	return *d.unclaimed.Load(), c, nil
}
