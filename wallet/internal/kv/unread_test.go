package kv

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"
)

// openLarge opens a store as the wallet does.
func openLarge(store string, do ...func(*DB) error) error {
	err := use(store, "", append([]func(*DB) error{(*DB).FinishChecks}, do...)...)
	if errors.Is(err, ErrDamaged) && !errors.Is(err, ErrMended) {
		if mended := MendStore(store, func([]byte) (Keys, error) { return testKeys(), nil }); errors.Is(mended, ErrMended) {
			return mended
		}
	}
	return err
}

func TestDamageToALargeFileIsFoundWithinADayAndThenMended(t *testing.T) {
	for _, file := range []string{"store", "mirror"} {
		for _, finder := range []string{"a check", "a day"} {
			t.Run(file+", "+finder, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testLargeFileIsMended(t, file == "store", finder == "a check") })
			})
		}
	}
}

func testLargeFileIsMended(t *testing.T, inStore, checked bool) {
	mirror := filepath.Join(t.TempDir(), "mirror")
	store := newStore(t, mirror)
	lower(t, &maxCheckedBytes, 0)
	must(0, openLarge(store, func(db *DB) error {
		return db.Update(func(tx *Tx) error { tx.Set([]byte("second"), []byte("row")); return nil })
	}))
	path, bucket, key := mirror, logBucket, recordKey(1)
	if inStore {
		path, bucket, key = store, dataBucket, []byte("first")
	}
	file := must(bolt.Open(path, 0o600, nil))
	must(0, errors.Join(file.Update(func(tx *bolt.Tx) error { return tx.Bucket(bucket).Delete(key) }), file.Close()))
	if err := openLarge(store); err != nil {
		t.Fatalf("it was read through again at once: %v", err)
	}
	var finding []func(*DB) error
	if checked {
		finding = append(finding, (*DB).Verify)
	} else {
		time.Sleep(25 * time.Hour)
	}
	if err := use(store, "", append(finding, (*DB).FinishChecks)...); !errors.Is(err, ErrDamaged) {
		t.Fatalf("looking for the damage gives %v", err)
	}
	if err := openLarge(store); !errors.Is(err, ErrMended) {
		t.Fatalf("the next opening gives %v", err)
	}
	must(0, openLarge(store, (*DB).Verify))
	must(0, openLarge(store, func(db *DB) error {
		if rows := contentsOf(db); len(rows) != 2 || !db.store.isLarge || !db.mirror.isLarge {
			t.Errorf("it has %v, or is still read through", rows)
		}
		return nil
	}))
}
