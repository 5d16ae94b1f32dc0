package storage

import (
	"errors"
	"fmt"
	"io"
)

// PartialSuffix marks a blob that is arriving in pieces.
const PartialSuffix = ".part"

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
	file, err := openOrCreate(dir, blob.Name()+PartialSuffix)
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
	file, err := openSaved(dir, partial)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := verify(io.Discard, retryingFile{file}, blob); err != nil {
		return errors.Join(err, dir.Remove(partial))
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return dir.Rename(partial, blob.Name())
}
