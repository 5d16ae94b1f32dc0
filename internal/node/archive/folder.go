package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/kestrel/internal/replica/storage"
)

// probeName is written to a folder, to tell a fault of one file from a fault of all.
const probeName = "probe" + storage.DraftSuffix

// A folder is a shelf with a file for each volume. It holds nothing open, so it can be mounted again at any time.
type folder struct {
	path string
	dir  *Dir
}

func (f folder) list(wanted func(name string) bool) (map[string]int64, error) {
	entries, err := os.ReadDir(f.path)
	sizes := map[string]int64{}
	for _, entry := range entries {
		if wanted(entry.Name()) {
			info, err := entry.Info()
			if errors.Is(err, fs.ErrNotExist) { // whoever is copying has removed it
				continue
			} else if err != nil {
				return nil, err
			}
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, err
}

func (f folder) read(name string, volumeSize, offset int64, size int, uncached bool) ([]byte, error) {
	file, err := os.Open(filepath.Join(f.path, name))
	if err != nil {
		return nil, f.blame(err)
	}
	defer file.Close()
	if uncached {
		storage.DropCache(file)
	}
	content := make([]byte, size)
	n, err := file.ReadAt(content, offset)
	if err != nil && (err != io.EOF || offset+int64(n) < volumeSize) {
		return nil, f.blame(fmt.Errorf("reading %s: %v", file.Name(), err))
	}
	return content[:n], err
}

// blame says whether it is the folder or one of its files that has caused an error.
func (f folder) blame(err error) error {
	probe, probeErr := os.OpenFile(filepath.Join(f.path, probeName), os.O_WRONLY|os.O_CREATE, 0o600)
	if probeErr == nil {
		_, probeErr = probe.Write([]byte{0})
		probeErr = errors.Join(probeErr, probe.Sync(), probe.Close())
	}
	if probeErr != nil {
		return fmt.Errorf("%w: %w", storage.ErrAway, probeErr)
	}
	return fmt.Errorf("%w: %w", err, storage.ErrDamaged)
}

func (folder) foresee(string, int64, []int64) {}

func (f folder) check() error {
	_, err := os.Stat(f.path)
	return err
}

func (f folder) sync() error { return storage.SyncTrees(f.path) }

func (f folder) open() (stock, error) {
	if err := f.check(); err != nil { // opening would make it, on the disk below a mount that is missing
		return nil, err
	}
	files, err := storage.OpenDir(f.path)
	if err != nil {
		return nil, err
	}
	files.Log, files.Stopping = f.dir.log, f.dir.ctx.Done()
	if err := storage.RemoveFiles(files, func(name string) bool { return strings.HasSuffix(name, storage.DraftSuffix) }); err != nil {
		return nil, errors.Join(err, files.Close())
	}
	return openFolder{files, f.dir.noteProgress}, nil
}

type openFolder struct {
	*storage.Dir
	progress func()
}

func (f openFolder) write(blob storage.Blob, content func(io.Writer) error) error {
	_, err := storage.StreamBlob(f, blob.Label, content)
	return err
}

func (f openFolder) confirm(blob storage.Blob) error {
	err := f.Sync()
	var reading storage.Inspection
	for ended := false; !ended && err == nil; {
		f.progress()
		ended, err = reading.Continue(f, blob, pieceBytes)
	}
	return err
}

func (f openFolder) remove(name string) error { return cmp.Or(unlessMissing(f.Remove(name)), f.Sync()) }
