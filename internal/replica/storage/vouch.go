package storage

import "errors"

// Vouch makes a copy of a replica's directory count as the original. The caller's word is all that shows
// that the copy is whole and current, and that no other will run. It syncs the files, which copying need not have done.
func Vouch(dir FS) error {
	manifest, err := ReadManifest(dir)
	if err != nil {
		return err
	}
	names, err := dir.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		file, err := dir.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	end, err := markedEnd(dir)
	if err != nil {
		return err
	}
	if _, err := newMarks(dir, end); err != nil {
		return err
	}
	manifest.Original = true
	return WriteManifest(dir, manifest)
}
