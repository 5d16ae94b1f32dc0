package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// backUp copies a store and the mirror beside it to another directory, and returns the store's copy.
func backUp(t *testing.T, path string) string {
	backup := copyOf(t, path)
	check(os.Rename(copyOf(t, wallet.DefaultMirror(path)), wallet.DefaultMirror(backup)))
	return backup
}

func TestLookingAtABackupAfterLosingTheMirrorLosesNothing(t *testing.T) {
	for _, cacheIsLost := range []bool{false, true} {
		l, path := newLedger(), filepath.Join(t.TempDir(), "w")
		withDefaults(t, path).earn(t, l, 1)
		backup := backUp(t, path)
		open(t, path).earn(t, l, 2)
		if check(os.Remove(wallet.DefaultMirror(path))); cacheIsLost {
			onAnotherMachine()
		}
		check(open(t, backup).Close())

		w := adopt(t, path, must(wallet.Open(path, wallet.Options{Mirror: path + ".new"})))
		if cacheIsLost { // the backup took itself for current, and may have paid
			wantErrorIs(t, w.Check(t.Context(), l), wallet.ErrStale)
			check(w.Accept())
		}
		check(w.Close())
		wantBalance(t, l, open(t, path), 3)
		onAnotherMachine()
		wantErrorIs(t, must(open(t, backup).Balance()).Err(), wallet.ErrStale)
	}
}

// copiesFromBeforeMirrors returns copies of one store, which starts a mirror when it is first opened.
func copiesFromBeforeMirrors(t *testing.T) (string, string) {
	path := filepath.Join(t.TempDir(), "w")
	check(os.WriteFile(path, versionFourFile(), 0o600))
	return path, copyOf(t, path)
}

func TestABackupFromBeforeTheFirstMirrorIsStale(t *testing.T) {
	path, backup := copiesFromBeforeMirrors(t)
	l, w, expiry := newLedger(), open(t, path), time.Now().Add(time.Hour)
	sale := l.give(must(w.NewRequest("order-17", 250, expiry)).To, 1, 250)[0]
	must(w.Receive(t.Context(), l, sale))
	l.loseMarksAndTurns()

	old := open(t, backup)
	must(old.NewRequest("order-17", 250, expiry))
	wantErrorIs(t, errorOf(old.Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
	check(w.Close())
	check(must(open(t, path).Balance()).Err())
}

func TestTryingTheFirstMirrorOnACopyLeavesTheWalletAlone(t *testing.T) {
	path, trial := copiesFromBeforeMirrors(t)
	check(os.Rename(trial, path+"-trial"))
	for range 2 {
		check(open(t, path+"-trial").Close())
	}
	check(must(open(t, path).Balance()).Err())
}

func TestAMirrorCountsAsBesideItsStoreOnceItIsSeenThere(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	dir, moved := filepath.Dir(w.store.Mirror()), filepath.Join(t.TempDir(), "moved")
	w.earn(t, l, 7)
	check(os.Rename(w.path, filepath.Join(dir, "w")))
	check(errors.Join(open(t, filepath.Join(dir, "w")).Close(), os.Rename(dir, moved)))
	wantBalance(t, l, open(t, filepath.Join(moved, "w")), 7)
}

func TestNoPassphraseIsSetWhileThePhraseLiesOpen(t *testing.T) {
	for name, move := range map[string]func(from, to string) error{"linked": os.Symlink, "moved": os.Rename} {
		for _, otherDir := range []bool{false, true} {
			first := filepath.Join(t.TempDir(), "w")
			path := first + "-" + name
			if otherDir {
				path = filepath.Join(t.TempDir(), name)
			}
			check(errors.Join(must(wallet.OpenOrCreate(first, network, issuer)).Close(), move(first, path)))
			wantError(t, open(t, path).store.ChangePassphrase("secret"), "w.phrase holds the recovery phrase")
		}
	}
}

func TestAnotherWalletsPhraseDoesNotKeepAPassphraseOff(t *testing.T) {
	w := create(t)
	check(os.WriteFile(w.path+".phrase", []byte(wallet.NewPhrase()), 0o600))
	wantErrorIs(t, w.store.ChangePassphrase("secret"), nil)
}

func TestAPhraseThatAnEditorSavedRestores(t *testing.T) {
	l, path := newLedger(), filepath.Join(t.TempDir(), "w")
	withDefaults(t, path).earn(t, l, 7)
	check(os.Remove(path))
	wantBalance(t, l, adopt(t, path, must(wallet.Restore(path, "\ufeff"+phrase+"\r\n", wallet.Options{}))), 7)
}

func TestARestoreSetsNoPassphraseWhileThePhraseLiesOpen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "w")
	check(errors.Join(must(wallet.OpenOrCreate(path, network, issuer)).Close(), os.Remove(path)))
	words, locked := string(must(os.ReadFile(path+".phrase"))), wallet.Options{Passphrase: "secret"}
	wantError(t, errorOf(wallet.Restore(path, words, locked)), "w.phrase holds the recovery phrase")
	if check(os.Remove(path + ".phrase")); !t.Failed() {
		check(must(wallet.Restore(path, words, locked)).Close())
	}
}
