package storage

import (
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

// An Inspection is [VerifyBlob] a piece at a time. The zero Inspection has read nothing.
type Inspection struct {
	offset int64
	sum    xxhash.Digest
}

// Continue reads the next piece of a blob, and reports whether the blob has ended.
// Damage is [ErrDamaged].
func (in *Inspection) Continue(dir FS, blob Blob, pieceBytes int64) (ended bool, err error) {
	file, err := OpenBlob(dir, blob)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if in.offset == 0 {
		in.sum.Reset()
	}
	n, err := io.Copy(&in.sum, io.NewSectionReader(file, in.offset, pieceBytes))
	if in.offset += n; err != nil || in.offset < blob.Size {
		return false, err
	}
	if in.sum.Sum64() != blob.Sum {
		return true, fmt.Errorf("%s fails its checksum: %w", blob.Name(), ErrDamaged)
	}
	return true, nil
}
