//go:build findings

package wallet_test

import (
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// Bug 175. The store is lost before it is opened again, so it never marks the old mirror.
func TestOnlyOneMirrorRestoresAfterAChangeThatWasCutShort(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	restores := func(mirror string) bool {
		s, err := wallet.Restore(filepath.Join(t.TempDir(), "new"), phrase, wallet.Options{Mirror: mirror})
		if err == nil {
			check(s.Close())
		}
		return err == nil
	}
	for failing, commits := 1, 1; commits >= failing-1; failing++ {
		w, second := mirrored(t), filepath.Join(t.TempDir(), "second")
		first := w.store.Mirror()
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
		if restores(second) && restores(first) {
			t.Errorf("after write %d failed, each mirror restores a wallet of its own", failing)
		}
	}
}

// Bug 176.
func TestAMirrorIsMadeWhereItWasNamedUnderASymbolicLink(t *testing.T) {
	disk, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	check(os.Mkdir(filepath.Join(disk, "sub"), 0o700))
	check(os.Symlink(filepath.Join(disk, "sub"), link))
	path := link + "/../mirror"
	w := createWith(t, phrase, wallet.Options{Mirror: path})
	if _, err := os.Stat(path); err != nil {
		t.Errorf("the mirror was made at %s: %v", w.store.Mirror(), err)
	}
}
