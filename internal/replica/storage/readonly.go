package storage

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// A ReadOnlyDir is an [FS] that looks at a directory which another process may be using. It takes no lock, opens
// no anchor, and accepts every change without making it. So the code that opens a replica can run on it unchanged.
//
// It lists the directory once. From a file's first opening it keeps the file, at the size that it then had, even if that is removed.
type ReadOnlyDir struct {
	path string
	list func() ([]string, error)

	givenUp givenUp

	mu    sync.Mutex
	files map[string]frozenFile
	open  []*os.File
}

// OpenReadOnly returns a view of a directory. It opens no file yet.
func OpenReadOnly(path string) *ReadOnlyDir {
	d := &ReadOnlyDir{path: path, files: map[string]frozenFile{}}
	entries, _ := os.ReadDir(path) // the listing gives any error again
	d.givenUp.learn(entries)
	d.list = sync.OnceValues(d.freezeLog)
	return d
}

// freezeLog lists the directory, and opens the log from its end. No segment grows once the next has begun, so the view has no gap.
func (d *ReadOnlyDir) freezeLog() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	names := d.givenUp.fileNames(entries)
	for _, name := range slices.Backward(names) {
		if strings.HasSuffix(name, SegmentSuffix) {
			d.Open(name) // whoever needs it gets the error again
		}
	}
	return names, err
}

// List implements [FS].
func (d *ReadOnlyDir) List() ([]string, error) {
	names, err := d.list()
	return slices.Clone(names), err
}

// Open implements [FS].
func (d *ReadOnlyDir) Open(name string) (File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if frozen, found := d.files[name]; found {
		return frozen, nil
	}
	file, err := os.Open(d.Path(name))
	if err != nil && isBlob(name) {
		if standIn, standInErr := os.Open(filepath.Join(d.path, name+standInSuffix)); standInErr == nil {
			file, err = standIn, nil
		}
	}
	if err != nil {
		return nil, err
	}
	d.open = append(d.open, file)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	d.files[name] = frozenFile{io.NewSectionReader(file, 0, info.Size())}
	return d.files[name], nil
}

// Path returns where a file is, which may be a stand-in.
func (d *ReadOnlyDir) Path(name string) string { return filepath.Join(d.path, d.givenUp.actual(name)) }

// Close lets go of the files.
func (d *ReadOnlyDir) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range d.open {
		file.Close()
	}
}

// The rest of [FS] does nothing.

var emptyFile = frozenFile{io.NewSectionReader(nil, 0, 0)}

func (*ReadOnlyDir) Create(string) (File, error)     { return emptyFile, nil }
func (*ReadOnlyDir) Remove(string) error             { return nil }
func (*ReadOnlyDir) Rename(_, _ string) error        { return nil }
func (*ReadOnlyDir) Sync() error                     { return nil }
func (*ReadOnlyDir) Identity(string) (string, error) { return "", nil }

func (*ReadOnlyDir) OpenAnchors(string) (_, _ File, _ error) { return emptyFile, nil, nil }

// A frozenFile can be read up to the size that it once had. It ignores writes.
type frozenFile struct{ *io.SectionReader }

func (f frozenFile) Size() (int64, error)                 { return f.SectionReader.Size(), nil }
func (frozenFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }
func (frozenFile) Truncate(int64) error                   { return nil }
func (frozenFile) Sync() error                            { return nil }
func (frozenFile) Close() error                           { return nil }
func (frozenFile) DropCache()                             {}
