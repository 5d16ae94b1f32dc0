//go:build findings

package kv

import (
	"errors"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// Until the day's check, the loss of the store would leave only that damaged mirror.
func TestRotInALargeMirrorIsFoundAtTheNextOpening(t *testing.T) {
	mirror := filepath.Join(t.TempDir(), "mirror")
	store := newStore(t, mirror)
	lower(t, &maxCheckedBytes, 0)
	must(0, openLarge(store, func(db *DB) error {
		return db.Update(func(tx *Tx) error { tx.Set([]byte("second"), []byte("row")); return nil })
	}))
	file := must(bolt.Open(mirror, 0o600, nil))
	must(0, errors.Join(file.Update(func(tx *bolt.Tx) error { return tx.Bucket(logBucket).Delete(recordKey(1)) }), file.Close()))
	if openLarge(store) == nil {
		t.Error("the wallet opens as if its mirror were sound")
	}
}
