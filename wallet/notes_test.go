package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/wallet"
)

// withOwnCache returns a closed wallet that has a coin of 100, and the directory of its notes.
func withOwnCache(t *testing.T, l *ledger) (path, notes string) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	path = filepath.Join(t.TempDir(), "w")
	withDefaults(t, path).earn(t, l, 100)
	return path, filepath.Join(must(os.UserCacheDir()), "kestrel", "wallets")
}

// blockDir puts a file in a directory's place, which stops even root.
func blockDir(dir string) { check(errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600))) }

func TestAWalletThatCanKeepNoNoteSendsNothing(t *testing.T) {
	for _, whileOpen := range []bool{false, true} {
		l := newLedger()
		path, notes := withOwnCache(t, l)
		earlier := len(l.outcomes)
		if whileOpen {
			w := open(t, path)
			blockDir(notes)
			wantError(t, errorOf(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"))), "XDG_CACHE_HOME")
			check(w.Close())
		}
		blockDir(notes)
		w := open(t, path)
		wantError(t, errorOf(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"))), "XDG_CACHE_HOME")
		wantError(t, w.store.Err(), "XDG_CACHE_HOME")
		w.Resume(t.Context(), l)
		if b := must(w.Balance()); len(l.outcomes) > earlier || b.Spendable+b.Reserved != 100 {
			t.Fatalf("it has sent %d payments, and its balance is %+v", len(l.outcomes)-earlier, b)
		}
		check(errors.Join(w.Close(), os.Remove(notes)))
		w = open(t, path)
		must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
		wantBalance(t, l, w, 95)
	}
}

func TestAPaymentFromAnotherEnvironmentIsNotedInTheSamePlace(t *testing.T) {
	l := newLedger()
	path, _ := withOwnCache(t, l)
	backup := backUp(t, path)
	t.Run("another user", func(t *testing.T) {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		t.Setenv("HOME", t.TempDir())
		must(open(t, path).Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
	})
	check(errors.Join(os.Rename(backup, path), os.Rename(wallet.DefaultMirror(backup), wallet.DefaultMirror(path))))
	wantErrorIs(t, must(open(t, path).Balance()).Err(), wallet.ErrStale)
}

func TestANoteThatCannotBeReadMakesItsWalletStale(t *testing.T) {
	for _, content := range []string{"", "damage"} {
		l := newLedger()
		path, notes := withOwnCache(t, l)
		check(os.WriteFile(must(filepath.Glob(notes + "/*"))[0], []byte(content), 0o600))
		w := open(t, path)
		wantErrorIs(t, w.Check(t.Context(), l), wallet.ErrStale)
		check(errors.Join(w.Accept(), w.Close()))
		wantBalance(t, l, open(t, path), 100)
	}
}

func TestAMirrorThatReturnsAfterARestoreWithoutItIsStale(t *testing.T) {
	for _, bySalvage := range []bool{false, true} {
		l := newLedger()
		path, _ := withOwnCache(t, l)
		var second testWallet
		if bySalvage {
			s, _, err := wallet.Salvage(path+"2", phrase, path, network, issuer, wallet.Options{})
			second = adopt(t, path+"2", must(s, err))
		} else {
			second = adopt(t, path+"2", must(wallet.RestoreKeys(path+"2", phrase, network, issuer, wallet.Options{})))
		}
		first := open(t, path)
		check(errors.Join(must(first.Balance()).Err(), first.Close())) // trying the phrase out does no harm

		check(errors.Join(second.Accept(), second.Close()))
		third := restore(t, wallet.DefaultMirror(path))
		wantErrorIs(t, third.Check(t.Context(), l), wallet.ErrStale)
		check(errors.Join(third.Accept(), third.Close()))
		wantBalance(t, l, open(t, third.path), 100)
		wantErrorIs(t, must(open(t, second.path).Balance()).Err(), wallet.ErrStale)
	}
}
