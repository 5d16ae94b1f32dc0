package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
)

// assemblyName is the file of a directory's one assembly. [SweepBlobs] spares it.
const assemblyName = "assembly" + DraftSuffix

// ErrAssemblyLost says that an [Assembly] must be begun again.
var ErrAssemblyLost = errors.New("the file being assembled is missing or short")

// An Assembly is a blob that is too large to write in one save, and so is written
// a little in each. It is a value, so that a save that is given up changes nothing.
// It does not outlive its process. The zero Assembly is empty.
type Assembly struct {
	size int64
	sum  xxhash.Digest
}

// Extend returns the assembly with more at its end. If what it held is gone, the
// error is [ErrAssemblyLost]. After any other error the original still holds.
func (a Assembly) Extend(dir FS, write func(io.Writer) error) (Assembly, error) {
	file, err := a.open(dir)
	if err != nil {
		return Assembly{}, err
	}
	defer file.Close()
	if a.size == 0 {
		a.sum.Reset()
	}
	a.size, err = stream(file, a.size, &a.sum, write)
	return a, err
}

func (a Assembly) open(dir FS) (File, error) {
	if a.size == 0 {
		return dir.Create(assemblyName)
	}
	file, err := dir.Open(assemblyName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrAssemblyLost
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err == nil && size < a.size {
		err = ErrAssemblyLost
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Finish turns the assembly into a blob, whose name is durable after the next [FS.Sync].
func (a Assembly) Finish(dir FS, label string) (Blob, error) {
	file, err := a.open(dir)
	if err != nil {
		return Blob{}, err
	}
	defer file.Close()
	blob := Blob{label, a.size, a.sum.Sum64()}
	return blob, dir.Rename(assemblyName, blob.Name())
}

// DiscardAssembly removes the file of any assembly that will not be finished.
func DiscardAssembly(dir FS) error {
	if err := dir.Remove(assemblyName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("discarding an assembly: %w", err)
	}
	return nil
}
