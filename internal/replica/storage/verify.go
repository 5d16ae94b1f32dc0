package storage

import (
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
)

const verifyBufferBytes = 256 << 10

func (b Blob) failsChecksum() error {
	return fmt.Errorf("%s fails its checksum: %w", b.Name(), ErrDamaged)
}

// VerifyBlob returns [ErrDamaged] if a blob is missing or altered.
func VerifyBlob(dir FS, blob Blob) error { return CopyBlob(io.Discard, dir, blob) }

// CopyBlob writes out a blob. If the error is [ErrDamaged], what it wrote is wrong.
func CopyBlob(out io.Writer, dir FS, blob Blob) error {
	file, err := OpenBlob(dir, blob)
	if err != nil {
		return err
	}
	defer file.Close()
	return verify(out, file, blob)
}

func verify(out io.Writer, file File, blob Blob) error {
	sum := xxhash.New()
	buf := make([]byte, min(blob.Size, verifyBufferBytes)+1)
	size, err := io.CopyBuffer(io.MultiWriter(out, sum), io.NewSectionReader(file, 0, blob.Size+1), buf)
	if err == nil && (size != blob.Size || sum.Sum64() != blob.Sum) {
		return blob.failsChecksum()
	}
	return err
}

// An Inspection is [VerifyBlob] a piece at a time. The zero Inspection has read nothing.
type Inspection struct {
	offset int64
	sum    xxhash.Digest
}

// Offset returns how many bytes have been read.
func (in *Inspection) Offset() int64 { return in.offset }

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
		file.DropCache()
	}
	n, err := io.Copy(&in.sum, io.NewSectionReader(file, in.offset, pieceBytes))
	if in.offset += n; err != nil || in.offset < blob.Size {
		return false, err
	}
	if in.sum.Sum64() != blob.Sum {
		return true, blob.failsChecksum()
	}
	return true, nil
}
