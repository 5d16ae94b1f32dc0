package wallet_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
)

func removeAll(pattern string) {
	for _, path := range must(filepath.Glob(pattern)) {
		check(os.Remove(path))
	}
}

// The tests make thousands of wallets, so they have a cache directory of their own.
func TestMain(m *testing.M) {
	cache := must(os.MkdirTemp("", "cache"))
	defer os.RemoveAll(cache)
	for _, variable := range []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"} {
		check(os.Setenv(variable, cache))
	}
	m.Run()
}

// onAnotherMachine forgets how far every wallet has come.
func onAnotherMachine() { check(os.RemoveAll(filepath.Join(must(os.UserCacheDir()), "kestrel"))) }

func withDefaults(t *testing.T, path string) testWallet {
	return adopt(t, path, must(wallet.Create(path, phrase, network, issuer, wallet.Options{})))
}

// earn gives a wallet a coin, and closes it.
func (w testWallet) earn(t *testing.T, l *ledger, value uint64) {
	w.receiveAll(t, l, l.give(w.Address(), 1, value))
	check(w.Close())
}

func TestByDefaultOneLostOrOldFileLosesNothing(t *testing.T) {
	l, path := newLedger(), filepath.Join(t.TempDir(), "w")
	w := withDefaults(t, path)
	backup := copyOf(t, path)
	w.earn(t, l, 1)
	check(os.Rename(backup, path))
	open(t, path).earn(t, l, 2)
	check(os.Remove(path))
	wantErrorIs(t, errorOf(wallet.Create(path, wallet.NewPhrase(), network, issuer, wallet.Options{})), fs.ErrExist)
	adopt(t, path, must(wallet.Restore(path, phrase, wallet.Options{}))).earn(t, l, 4)
	check(os.Remove(wallet.DefaultMirror(path)))
	wantError(t, errorOf(wallet.Open(path, wallet.Options{})), "kestrel wallet mirror")
	wantBalance(t, l, adopt(t, path, must(wallet.Open(path, wallet.Options{Mirror: path + ".new"}))), 7)
}

func TestAWalletWhoseDirectoryIsPutBackIsStale(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w, bill := withDefaults(t, filepath.Join(t.TempDir(), "w")), must(create(t).NewRequest("bill", 5, time.Now().Add(time.Hour)))
	sale := l.give(must(w.NewRequest("order-17", 250, time.Now().Add(time.Hour))).To, 1, 250)[0]
	store, mirror := copyOf(t, w.path), copyOf(t, w.store.Mirror())
	w.receiveAll(t, l, l.give(w.Address(), 1, 5))
	must(w.PayRequest(ctx, l, bill))
	must(w.Receive(ctx, l, sale))
	check(errors.Join(w.Close(), os.Rename(store, w.path), os.Rename(mirror, w.store.Mirror())))
	l.loseMarksAndTurns()

	w = open(t, w.path)
	wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), wallet.ErrDoubtful)
	wantErrorIs(t, errorOf(w.PayRequest(ctx, l, bill)), wallet.ErrMaybePaid)
	wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
	check(errors.Join(w.Accept(), w.Close()))
	wantBalance(t, l, open(t, w.path), 250)
}

func TestTryingABackupLeavesTheLatestCopyAlone(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	old := copyOf(t, w.store.Mirror())
	w.earn(t, l, 7)
	for backup, want := range map[string]error{old: wallet.ErrStale, copyOf(t, w.store.Mirror()): nil} {
		wantErrorIs(t, restore(t, backup).Check(t.Context(), l), want)
	}
	wantBalance(t, l, open(t, w.path), 7)
}

func TestAStoreFromBeforeDefaultMirrorsStartsOne(t *testing.T) {
	_, w, _ := versionFour(t)
	books := must(booksOf(w))
	check(w.Close())
	check(os.WriteFile(w.path, versionFourFile(), 0o600))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{})), "a later copy")
	check(os.Remove(w.path))
	if got := must(booksOf(adopt(t, w.path, must(wallet.Restore(w.path, knownPhrase, wallet.Options{}))))); got != books {
		t.Errorf("its mirror restores %s", got)
	}
}

func TestAStoreRemembersThatItIsToHaveNoMirror(t *testing.T) {
	if w := create(t).image(t); w.store.Mirror() != "" {
		t.Errorf("its mirror is %s", w.store.Mirror())
	}
}

func TestAWalletIsMovedOrRenamedWithItsMirror(t *testing.T) {
	l, dir := newLedger(), t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	check(os.Mkdir(at("old"), 0o700))
	withDefaults(t, at("old/a")).earn(t, l, 1)
	check(os.Rename(at("old/a"), at("old/b")))
	open(t, at("old/b")).earn(t, l, 2)
	check(os.Rename(at("old"), at("new")))
	open(t, at("new/b")).earn(t, l, 4)
	check(errors.Join(os.Rename(at("new/b"), at("new/c")), os.Rename(at("new/a.mirror"), at("new/c.mirror"))))
	check(must(wallet.OpenOrCreate(at("new/a"), network, issuer)).Close()) // another wallet takes the names
	open(t, at("new/c")).earn(t, l, 8)

	// A copy of both files is no second wallet while the first mirror is in its place.
	check(errors.Join(os.Rename(copyOf(t, at("new/c")), at("c")), os.Rename(copyOf(t, at("new/c.mirror")), at("c.mirror"))))
	open(t, at("new/c")).earn(t, l, 16)
	wantBalance(t, l, open(t, at("c")), 31)
}

func TestAMirrorThatWasAwayWhenItWasReplacedIsRefused(t *testing.T) {
	for _, byACopy := range []bool{false, true} {
		l, w := newLedger(), mirrored(t)
		first, second, backup := w.store.Mirror(), filepath.Join(t.TempDir(), "second"), copyOf(t, w.path)
		if check(w.Close()); byACopy {
			second = copyOf(t, first)
		}
		moved := filepath.Join(t.TempDir(), "renamed")
		check(errors.Join(os.Rename(first, first+".away"), os.Rename(w.path, moved)))
		adopt(t, moved, must(wallet.Open(moved, wallet.Options{Mirror: second}))).earn(t, l, 7)
		wantError(t, errorOf(wallet.Open(backup, wallet.Options{Mirror: second + ".third"})), "went on to the mirror "+second)
		check(os.Rename(first+".away", first))

		for _, path := range []string{backup, w.path, moved} {
			check(os.Rename(copyOf(t, backup), path))
			wantError(t, errorOf(wallet.Open(path, wallet.Options{})), "went on to the mirror "+second)
		}
		wantError(t, errorOf(wallet.Restore(moved+".new", phrase, wallet.Options{Mirror: first})), "went on to the mirror "+second)
		wantBalance(t, l, adopt(t, moved+".new", must(wallet.Restore(moved+".new", phrase, wallet.Options{Mirror: second}))), 7)
	}
}

func TestATrialWalletOutlivesItsStore(t *testing.T) {
	l, path := newLedger(), filepath.Join(t.TempDir(), "w")
	testWallet{Wallet: must(wallet.OpenOrCreate(path, network, issuer))}.earn(t, l, 7)
	check(os.Remove(path))
	w := must(wallet.OpenOrCreate(path, network, issuer))
	wantBalance(t, l, testWallet{Wallet: w}, 7)
	wantError(t, w.Store().ChangePassphrase("secret"), "holds the recovery phrase")
}

// spoil zeroes the first row or record of a closed store or mirror.
func spoil(path, bucket string) {
	db := must(bolt.Open(path, 0o600, nil))
	check(db.Update(func(tx *bolt.Tx) error {
		key, sealed := tx.Bucket([]byte(bucket)).Cursor().First()
		return tx.Bucket([]byte(bucket)).Put(key, make([]byte, len(sealed)))
	}))
	check(db.Close())
}

func TestEachFileIsMendedFromTheOther(t *testing.T) {
	l, path := newLedger(), filepath.Join(t.TempDir(), "w")
	withDefaults(t, path).earn(t, l, 1)
	for file, bucket := range map[string]string{path: "data", wallet.DefaultMirror(path): "log"} {
		spoil(file, bucket)
		wantErrorIs(t, errorOf(wallet.Open(path, wallet.Options{})), wallet.ErrMended)
		open(t, path).earn(t, l, 2)
		if kept := must(filepath.Glob(file + ".damaged-*")); len(kept) != 1 {
			t.Errorf("it kept %v", kept)
		}
	}
	wantBalance(t, l, restore(t, wallet.DefaultMirror(path)), 5)
}

func TestAnOldCopyMendsNothing(t *testing.T) {
	for i, bucket := range []string{"data", "log"} {
		w := withDefaults(t, filepath.Join(t.TempDir(), "w"))
		files := []string{w.path, w.store.Mirror()}
		old := copyOf(t, files[1-i])
		w.earn(t, newLedger(), 1)
		check(os.Rename(old, files[1-i]))
		spoil(files[i], bucket)
		if _, err := wallet.Open(w.path, wallet.Options{}); !errors.Is(err, wallet.ErrDamaged) || errors.Is(err, wallet.ErrMended) {
			t.Errorf("with %s damaged: %v", files[i], err)
		}
	}
}
