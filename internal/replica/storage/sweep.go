package storage

import (
	"errors"
	"io/fs"
	"strings"
)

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
	if adopter, ok := dir.(Adopter); ok {
		if err := adopter.Adopt(listed); err != nil {
			return err
		}
	}
	keep := make(map[string]bool, len(listed))
	for _, blob := range listed {
		keep[blob.Name()] = true
	}
	return RemoveFiles(dir, func(name string) bool {
		name = strings.TrimSuffix(name, PartialSuffix)
		return strings.HasSuffix(name, DraftSuffix) && name != assemblyName || strings.HasSuffix(name, BlobSuffix) && !keep[name]
	})
}
