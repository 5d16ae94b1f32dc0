package world

import (
	"io"
	"maps"
	"slices"

	"kestrel.example/kestrel/internal/replica/storage"
)

// Anchors are the contents of a host's anchors in one place, by name.
type Anchors map[string][]byte

// SaveDurableAnchors takes a snapshot of the device that has the durable anchors.
func (d *Disk) SaveDurableAnchors() Anchors { return maps.Clone(d.durableAnchors) }

// RestoreDurableAnchors gives that device a snapshot, which may be another host's. The host must be down.
func (d *Disk) RestoreDurableAnchors(saved Anchors) { d.durableAnchors = maps.Clone(saved) }

func (m *mount) OpenAnchors(name string) (memory, durable storage.File, err error) {
	err = m.read(func() error {
		memory = &anchorFile{mount: m, home: m.disk.memoryAnchors, name: name}
		if m.disk.DurableAnchors {
			durable = &anchorFile{mount: m, home: m.disk.durableAnchors, name: name}
		}
		return nil
	})
	return memory, durable, err
}

// An anchorFile is only ever read, written or emptied whole.
type anchorFile struct {
	storage.File
	mount *mount
	home  Anchors
	name  string
}

func (f *anchorFile) ReadAt(b []byte, _ int64) (n int, err error) {
	err = f.mount.read(func() error { n = copy(b, f.home[f.name]); return io.EOF })
	return n, err
}

func (f *anchorFile) WriteAt(b []byte, _ int64) (int, error) {
	return len(b), f.mount.read(func() error { f.home[f.name] = slices.Clone(b); return nil })
}

func (f *anchorFile) Truncate(int64) error {
	_, err := f.WriteAt(nil, 0)
	return err
}

func (*anchorFile) Sync() error  { return nil }
func (*anchorFile) Close() error { return nil }
