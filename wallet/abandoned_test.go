//go:build long || tooling

package wallet_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// Whichever write fails, the store goes on with one of the two mirrors. Nobody may be led to take the other for the latest.
func TestMirrorThatTheStoreNeverUsedRestoresNothing(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	for failing, commits := 1, 1; commits >= failing-1; failing++ {
		l, w, second := newLedger(), mirrored(t), filepath.Join(t.TempDir(), "second")
		check(w.Close())
		commits, kv.Commit = 0, func(tx *bolt.Tx) error {
			if commits++; commits >= failing {
				return errLost
			}
			return tx.Commit()
		}
		if s, err := wallet.Open(w.path, wallet.Options{Mirror: second}); err == nil {
			check(s.Close())
		}
		kv.Commit = (*bolt.Tx).Commit

		w = open(t, w.path)
		inUse := w.store.Mirror()
		check(restore(t, copyOf(t, inUse)).Close())
		w.receiveAll(t, l, l.give(w.Address(), 1, 100))
		check(w.Close())
		if _, err := os.Stat(second); err != nil || inUse == second {
			continue
		}
		wantError(t, errorOf(wallet.Restore(filepath.Join(t.TempDir(), "new"), phrase, wallet.Options{Mirror: copyOf(t, second)})), "cut short")
		wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: second})), "cut short")
	}
}

// A backup could not reach the mirror, and started one of its own. The store itself has gone on since.
func TestStoreIsNotCalledOldForAMirrorThatItsBackupStarted(t *testing.T) {
	l, w, other := newLedger(), mirrored(t), filepath.Join(t.TempDir(), "other")
	backup, mirror := copyOf(t, w.path), w.store.Mirror()
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	check(w.Close())
	check(os.Remove(mirror))
	check(must(wallet.Open(backup, wallet.Options{Mirror: other})).Close())
	if _, err := wallet.Open(w.path, wallet.Options{Mirror: other}); err == nil || strings.Contains(err.Error(), "this wallet file is an old copy") {
		t.Errorf("got %v", err)
	}
}

// The store keeps the path in JSON, which would change it.
func TestMirrorWhosePathIsNotUTF8IsRefused(t *testing.T) {
	w := mirrored(t)
	check(w.Close())
	s, err := wallet.Open(w.path, wallet.Options{Mirror: filepath.Join(t.TempDir(), "M\xfcller")})
	if err == nil {
		check(s.Close())
	}
	wantError(t, err, "UTF-8")
	if s, err = wallet.Open(w.path, wallet.Options{}); err != nil {
		t.Fatal(err)
	}
	check(s.Close())
}
