package storage

import (
	"fmt"
	"os"
)

// ArchivedSuffix marks a small file that stands for a blob which has been moved to another file system.
const ArchivedSuffix = ".archived"

// ErrAway says that such a blob cannot be read now. Like damage it must not stop the process, but a peer's copy would not mend it.
var ErrAway = fmt.Errorf("the archive is away, so its files count as %w", ErrDamaged)

// An Adopter is an [FS] that can also read blobs which are not its own, and never removes those.
type Adopter interface {
	// Adopt makes some blobs its own, since a checkpoint lists them.
	Adopt([]Blob) error
}

// DropCache is [File.DropCache] for a file that is in no [Dir].
func DropCache(file *os.File) { osFile{File: file}.DropCache() }
