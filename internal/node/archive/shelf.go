package archive

import (
	"io"

	"kestrel.example/kestrel/internal/replica/storage"
)

// A shelf is where an archive keeps its volumes: a folder, or a bucket. Any call may hang.
type shelf interface {
	// list returns the size of each volume that is wanted.
	list(wanted func(name string) bool) (map[string]int64, error)
	// read returns some of a volume. Its error is [io.EOF], [storage.ErrAway] or [storage.ErrDamaged].
	read(name string, volumeSize, offset int64, size int, uncached bool) ([]byte, error)
	// foresee says where small reads of a volume will soon come. It does not wait.
	foresee(name string, volumeSize int64, offsets []int64)
	// check returns an error unless the shelf is there.
	check() error
	// sync makes durable whatever others have put there.
	sync() error
	open() (stock, error)
}

// A stock is a shelf that is open for changes, by one goroutine.
type stock interface {
	// write stores a volume. It leaves a sound copy as it is, unless the content is whole. Damage to the content is [storage.ErrDamaged].
	write(blob storage.Blob, content func(io.Writer) error) error
	// confirm returns nil once that copy is durable, and has been read back and found to match its checksum.
	confirm(blob storage.Blob) error
	remove(name string) error
	io.Closer
}

func (d *Dir) shelf() shelf {
	if d.bucket != nil {
		return d.bucket
	}
	return folder{d.folder, d}
}
