package story

import (
	"strings"

	"kestrel.example/kestrel/internal/replica/storage"
)

// An awayDir is a directory whose volumes have their sizes, but cannot be read while the archive is away.
type awayDir struct {
	storage.FS
	away *bool
}

type awayFile struct{ storage.File }

func (d awayDir) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	if err == nil && *d.away && strings.HasPrefix(name, "volume-") && strings.HasSuffix(name, storage.BlobSuffix) {
		return awayFile{file}, nil
	}
	return file, err
}

func (awayFile) ReadAt([]byte, int64) (int, error) { return 0, storage.ErrAway }
