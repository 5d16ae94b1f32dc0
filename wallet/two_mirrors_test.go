//go:build long || tooling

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

// These are the writes of a change of mirror, in order.
const (
	fillingNew = iota + 1
	namingNew
	markingOld
	forgettingOld
	finishingNew
)

// changeMirrorUntil fails one write of a change of mirror, and all that follow.
func changeMirrorUntil(failing int, store, mirror string) error {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	commits := 0
	kv.Commit = func(tx *bolt.Tx) error {
		if commits++; commits >= failing {
			return errLost
		}
		return tx.Commit()
	}
	s, err := wallet.Open(store, wallet.Options{Mirror: mirror})
	if err != nil {
		return err
	}
	return s.Close()
}

func TestOneMirrorRestoresEverythingAfterAChangeThatWasCutShort(t *testing.T) {
	for failing := fillingNew; failing <= finishingNew; failing++ {
		l, w, second := newLedger(), mirrored(t), filepath.Join(t.TempDir(), "second")
		good, bad := w.store.Mirror(), second
		if failing > markingOld {
			good, bad = bad, good
		}
		w.receiveAll(t, l, l.give(w.Address(), 1, 100))
		check(w.Close())
		wantErrorIs(t, changeMirrorUntil(failing, w.path, second), errLost)

		restored := restore(t, good)
		restored.receiveAll(t, l, l.give(w.Address(), 1, 7))
		wantBalance(t, l, restored, 107)
		check(restored.Close())
		if _, err := wallet.Restore(filepath.Join(t.TempDir(), "new"), phrase, wallet.Options{Mirror: bad}); err == nil {
			t.Errorf("after write %d failed, the other mirror restores too", failing)
		}
		if failing == markingOld { // the store turns up again, and names the mirror that was not chosen
			wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "another copy of the wallet has since used")
		} else {
			wantBalance(t, l, open(t, w.path), 107)
		}
	}
}

// The first mirror ends where it did, and names the same path, but it was replaced by another file.
func TestUnfinishedMirrorIsNotTakenForALaterOneAtItsPath(t *testing.T) {
	w, second := mirrored(t), filepath.Join(t.TempDir(), "second")
	check(w.Close())
	backup := copyOf(t, w.path)
	wantErrorIs(t, changeMirrorUntil(markingOld, w.path, second), errLost)
	check(os.Rename(second, second+".aside"))
	check(must(wallet.Open(backup, wallet.Options{Mirror: second})).Close())
	check(os.Remove(second))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: second + ".aside"})), "old copy of the wallet")
	removeAll(filepath.Join(filepath.Dir(w.path), "*.current")) // so that only the first mirror's mark can tell

	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: second + ".aside"})), "another copy of the wallet has since used")
	wantError(t, errorOf(wallet.Restore(filepath.Join(t.TempDir(), "new"), phrase, wallet.Options{Mirror: second + ".aside"})), "cut short")
}

func TestStoreDoesNotGoOnWhileItsOldMirrorCannotBeMarked(t *testing.T) {
	w, second := mirrored(t), filepath.Join(t.TempDir(), "second")
	first := w.store.Mirror()
	check(w.Close())
	wantErrorIs(t, changeMirrorUntil(markingOld, w.path, second), errLost)
	check(os.Truncate(first, 0))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "could not be marked")
	check(os.Remove(first))
	check(open(t, w.path).Close())
	check(restore(t, second).Close())
}
