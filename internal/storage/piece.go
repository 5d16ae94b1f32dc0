package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// DraftSuffix marks a file that is renamed once it is whole.
	DraftSuffix = ".tmp"
	// PartialSuffix marks a blob that is arriving in pieces.
	PartialSuffix = ".part"

	maxLabelBytes     = 100
	verifyBufferBytes = 256 << 10
)

// Valid reports whether the blob's name is a plain file name. Check a blob that a
// peer has named before touching the disk with it.
func (b Blob) Valid() bool {
	return b.Size >= 0 && b.Label != "" && len(b.Label) <= maxLabelBytes &&
		strings.Trim(b.Label, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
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
		return fmt.Errorf("%s fails its checksum: %w", blob.Name(), ErrDamaged)
	}
	return err
}

// ReadPiece fills piece from a blob. Only the whole blob has a checksum, so it is
// [FinishBlob] that finds damage.
func ReadPiece(dir FS, blob Blob, offset int64, piece []byte) error {
	file, err := OpenBlob(dir, blob)
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := file.ReadAt(piece, offset); n < len(piece) {
		return fmt.Errorf("reading %s: %w", blob.Name(), err)
	}
	return nil
}

// WritePiece stores part of a blob. Pieces may come in any order. Syncing now and
// then keeps a large blob from reaching the device all at once, ahead of the log.
func WritePiece(dir FS, blob Blob, offset int64, piece []byte, sync bool) error {
	file, err := dir.Open(blob.Name() + PartialSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = dir.Create(blob.Name() + PartialSuffix)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(piece, offset); err != nil || !sync {
		return err
	}
	return file.Sync()
}

// FinishBlob turns the pieces into the blob, in place of any damaged copy. If they
// do not add up to it, it discards them and returns [ErrDamaged].
func FinishBlob(dir FS, blob Blob) error {
	partial := blob.Name() + PartialSuffix
	file, err := dir.Open(partial)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := verify(io.Discard, file, blob); err != nil {
		return errors.Join(err, dir.Remove(partial))
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return dir.Rename(partial, blob.Name())
}

// RemoveFiles removes every file whose name is unwanted.
func RemoveFiles(dir FS, unwanted func(name string) bool) error {
	names, err := dir.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !unwanted(name) {
			continue
		}
		if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// SweepBlobs removes the blobs that are not listed, whole or partial, and all
// drafts but the [Assembly]. No blob or manifest may be being saved meanwhile.
func SweepBlobs(dir FS, listed []Blob) error {
	keep := make(map[string]bool, len(listed))
	for _, blob := range listed {
		keep[blob.Name()] = true
	}
	return RemoveFiles(dir, func(name string) bool {
		name = strings.TrimSuffix(name, PartialSuffix)
		return strings.HasSuffix(name, DraftSuffix) && name != assemblyName || strings.HasSuffix(name, BlobSuffix) && !keep[name]
	})
}
