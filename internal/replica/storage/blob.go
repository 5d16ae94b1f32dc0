package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A Checkpoint is a state machine at one position of its log: a small head, and
// blobs that hold the bulk. Successive checkpoints share most of their blobs, so
// saving one costs only what changed, and so does fetching one from a peer.
type Checkpoint struct {
	Head  []byte
	Blobs []Blob // oldest first
}

// A Save is a checkpoint that has been captured but not yet written. A state
// machine has at most one under way.
type Save struct {
	// Write writes the new blobs. It runs beside the state machine, and touches
	// nothing that the machine still changes.
	Write func(FS) (Checkpoint, error)
	// Done runs on the machine's goroutine once the checkpoint is durable. The
	// blobs that it no longer lists are removed afterwards.
	Done func()
}

// A Blob is a file of a checkpoint. It never changes, and is named by its content. Logs and
// reports call it a file, since that is what an operator sees.
type Blob struct {
	Label string // lower-case letters, digits and dashes, chosen by the state machine
	Size  int64
	Sum   uint64
}

// BlobSuffix ends the name of every blob's file.
const BlobSuffix = ".blob"

// Name returns the name of the blob's file.
func (b Blob) Name() string { return fmt.Sprintf("%s-%016x%s", b.Label, b.Sum, BlobSuffix) }

const maxLabelBytes = 100

// Valid reports whether the blob's name is a plain file name. Check a blob that a
// peer has named before touching the disk with it.
func (b Blob) Valid() bool {
	return b.Size >= 0 && b.Label != "" && len(b.Label) <= maxLabelBytes &&
		strings.Trim(b.Label, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

// WriteBlob saves the chunks, one after another, as a blob. Its name is durable
// after the next [FS.Sync].
func WriteBlob(dir FS, label string, chunks ...[]byte) (Blob, error) {
	blob, sum := Blob{Label: label}, xxhash.New()
	for _, chunk := range chunks {
		sum.Write(chunk)
		blob.Size += int64(len(chunk))
	}
	blob.Sum = sum.Sum64()
	return blob, WriteFile(dir, blob.Name(), chunks...)
}

// DraftSuffix marks a file that is renamed once it is whole.
const DraftSuffix = ".tmp"

// WriteFile replaces a file atomically. The change is durable after the next
// [FS.Sync].
func WriteFile(dir FS, name string, chunks ...[]byte) error {
	file, err := dir.Create(name + DraftSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	size := 0
	for _, chunk := range chunks {
		size += len(chunk)
	}
	w := bufio.NewWriterSize(&syncingWriter{file: file}, min(size, maxUnsyncedBytes)) // one write for each sync, and all of whole pages
	for _, chunk := range chunks {
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	if err := w.Flush(); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return dir.Rename(name+DraftSuffix, name)
}

// ReadBlob returns a blob's content, in buf if that has room. A blob that is
// missing or altered is [ErrDamaged].
func ReadBlob(dir FS, blob Blob, buf []byte) ([]byte, error) {
	file, err := OpenBlob(dir, blob)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if int64(cap(buf)) < blob.Size {
		buf = make([]byte, blob.Size)
	}
	buf = buf[:blob.Size]
	if n, err := file.ReadAt(buf, 0); n < len(buf) {
		return nil, fmt.Errorf("reading %s: %w", blob.Name(), err)
	}
	if xxhash.Sum64(buf) != blob.Sum {
		return nil, blob.failsChecksum()
	}
	return buf, nil
}

// FindBlob returns [ErrDamaged] if a blob is missing or of the wrong size. It reads none of it.
func FindBlob(dir FS, blob Blob) error {
	file, err := OpenBlob(dir, blob)
	if err != nil {
		return err
	}
	return file.Close()
}

// OpenBlob opens a blob and checks its size, but not its content.
func OpenBlob(dir FS, blob Blob) (File, error) {
	file, err := openSaved(dir, blob.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: %w", blob.Name(), ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err == nil && size != blob.Size {
		err = fmt.Errorf("%s has %d bytes, not %d: %w", blob.Name(), size, blob.Size, ErrDamaged)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return retryingFile{file}, nil
}
