package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// deviceChunkBytes is how much of a file is compared with its device while updates wait.
const deviceChunkBytes = 1 << 20

// A device reads a file past the page cache.
type device interface {
	// read returns up to deviceChunkBytes, which are good until the next call. It stops short at an error, or at the end of the file.
	read(offset int64) []byte
	io.Closer
}

// openDevice returns nil if the file cannot be read past the cache. Tests replace it.
var openDevice = openDirect

// CheckDevices compares the store and the mirror, as they are on their devices, with the page cache, which is all that other
// checks read. Call it once those have passed. It writes again whatever a device has lost, and then returns [ErrMended].
func (db *DB) CheckDevices() (err error) {
	for _, f := range db.files() {
		err = errors.Join(err, db.checkDevice(f))
	}
	return err
}

func (db *DB) files() []*file {
	if db.mirror == nil {
		return []*file{db.store}
	}
	return []*file{db.store, db.mirror.file}
}

func (db *DB) checkDevice(f *file) error {
	d, err := openDevice(f.path)
	if d == nil {
		return err
	}
	defer d.Close()
	var mended error
	cached := make([]byte, deviceChunkBytes)
	for offset, n := int64(0), len(cached); n == len(cached); offset += deviceChunkBytes {
		err := db.exclusively(func() (err error) {
			if err := f.checkUnreplaced(); err != nil {
				return err
			}
			if n, err = f.raw.ReadAt(cached, offset); err != nil && err != io.EOF {
				return db.stop(f.damage(err))
			}
			if bytes.Equal(cached[:n], d.read(offset)) {
				return nil
			}
			_, err = f.raw.WriteAt(cached[:n], offset)
			if errors.Join(err, f.raw.Sync()) != nil || !bytes.Equal(cached[:n], d.read(offset)) {
				return db.stop(f.damage("its disk has lost a part of it, and does not take that part again"))
			}
			mended = fmt.Errorf("the disk had lost a part of %s, which %w", f.path, errMendedFrom("the copy in memory"))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return mended
}
