package kv

import (
	"errors"
	"os"
	"testing"
)

// A rottenDevice gives zeros for so many reads, and then the file.
type rottenDevice struct {
	*os.File
	badReads int
}

func (d *rottenDevice) read(offset int64) []byte {
	chunk := make([]byte, deviceChunkBytes)
	n, _ := d.ReadAt(chunk, offset)
	if d.badReads--; d.badReads >= 0 {
		clear(chunk)
	}
	return chunk[:n]
}

func TestWhatADeviceHasLostIsWrittenAgain(t *testing.T) {
	defer func() { openDevice = openDirect }()
	store, mirror, _ := twoMirrors(t)
	for _, rotten := range []string{store, mirror} {
		for badReads, want := range []error{nil, ErrMended, ErrDamaged} {
			openDevice = func(path string) (device, error) {
				if path != rotten {
					return openDirect(path)
				}
				return &rottenDevice{must(os.Open(path)), badReads}, nil
			}
			must(0, use(store, "", func(db *DB) error {
				found := db.Verify()
				later := db.Update(func(tx *Tx) error { tx.Set([]byte("a"), []byte("b")); return nil })
				if !errors.Is(found, want) || (later != nil) != (want == ErrDamaged) {
					t.Errorf("after %d bad reads of %s, the check gave %v, and an update %v", badReads, rotten, found, later)
				}
				return nil
			}))
		}
	}
}
