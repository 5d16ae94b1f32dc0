package kv

import (
	"crypto/cipher"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/crypto/chacha20poly1305"
)

var errCrash = errors.New("crash")

// These are the writes of a change of mirror, in order.
const (
	fillingNew = iota + 1
	namingNew
	markingOld
)

// testNames is set by the tests of stores that hide their keys.
var testNames cipher.Block

func testKeys() Keys {
	c := must(chacha20poly1305.NewX(make([]byte, chacha20poly1305.KeySize)))
	return Keys{Rows: c, State: c, Mirror: c, Names: testNames}
}

// newStore makes a store with one row, and with a mirror unless that is "".
func newStore(t *testing.T, mirror string) string {
	path := filepath.Join(t.TempDir(), "store")
	db := must(Create(path, []byte("header"), testKeys(), func(tx *Tx) { tx.Set([]byte("first"), []byte("row")) }))
	defer db.Close()
	must(db.OpenMirror(mirror))
	return path
}

// use opens a store, runs each of do, and closes it.
func use(store, mirror string, do ...func(*DB) error) error {
	db, err := Open(store, func([]byte) (Keys, error) { return testKeys(), nil })
	if err != nil {
		return err
	}
	defer db.Close()
	_, err = db.OpenMirror(mirror)
	for _, f := range do {
		if err == nil {
			err = f(db)
		}
	}
	return err
}

func restoreFrom(t *testing.T, mirror string, do ...func(*DB) error) error {
	path := filepath.Join(t.TempDir(), "restored")
	must(0, must(Create(path, []byte("header"), testKeys(), func(*Tx) {})).Close())
	return use(path, mirror, do...)
}

// crashAfter stops run when it has made so many writes, and before the empty commit that follows the last.
func crashAfter(writes int, run func() error) error {
	defer func() { Commit = (*bolt.Tx).Commit }()
	Commit = func(tx *bolt.Tx) error {
		must(0, tx.Commit())
		if writes--; writes == 0 {
			return errCrash
		}
		return nil
	}
	return run()
}

func damageNewerMeta(path string) {
	f := must(openFile(path, ""))
	defer f.Close()
	must(f.raw.WriteAt(make([]byte, metaBytes), int64(int(f.commits%2)*f.pageBytes+pageHeaderBytes)))
}

func editHead(path string, edit func(*head)) {
	m := &mirror{must(openFile(path, "")), testKeys().Mirror}
	defer m.Close()
	h := must(m.readHead())
	edit(&h)
	must(0, m.mark(h))
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func twoMirrors(t *testing.T) (store, first, second string) {
	first, second = filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	return newStore(t, first), first, second
}

// A link to itself makes stat fail, even for root.
func TestOldMirrorThatCannotBeLookedAtIsNotTakenForGone(t *testing.T) {
	for _, halfway := range []bool{false, true} {
		store, first, second := twoMirrors(t)
		if halfway {
			wantError(t, crashAfter(namingNew, func() error { return use(store, second) }), "crash")
		}
		must(0, os.Rename(first, first+".aside"))
		if err := os.Symlink(first, first); err != nil {
			t.Skip(err)
		}
		wantError(t, use(store, second), "marked as replaced")
		must(0, os.Rename(first+".aside", first))
		must(0, use(store, second))
		wantError(t, restoreFrom(t, first), "was replaced")
		must(0, restoreFrom(t, second))
	}
}

func TestOldMirrorIsGoneIfAFileHasItsDirectorysName(t *testing.T) {
	store, first, second := twoMirrors(t)
	must(0, os.RemoveAll(filepath.Dir(first)))
	must(0, os.WriteFile(filepath.Dir(first), nil, 0o600))
	must(0, use(store, second))
}

func TestOpeningMakesUpForAMissedEmptyCommit(t *testing.T) {
	sell := func(db *DB) error {
		return db.Update(func(tx *Tx) error { tx.Set([]byte("sale"), []byte("made")); return nil })
	}
	wantSale := func(db *DB) error {
		return db.View(func(tx *Tx) error {
			for range tx.Ascend([]byte("sale"), nil) {
				return nil
			}
			return errors.New("the sale is lost")
		})
	}
	for _, mirror := range []string{"", filepath.Join(t.TempDir(), "mirror")} {
		store := newStore(t, mirror)
		wantError(t, crashAfter(1, func() error { return use(store, "", sell) }), "crash")
		must(0, use(store, "", wantSale))
		var err error
		if mirror == "" {
			damageNewerMeta(store)
			err = use(store, "", wantSale)
		} else {
			damageNewerMeta(mirror)
			err = restoreFrom(t, mirror, wantSale)
		}
		if err != nil {
			t.Errorf("with the mirror %q: %v", mirror, err)
		}
	}
}

func TestMarkThatARestoreReliedOnSurvivesDamageToAMetaPage(t *testing.T) {
	store, first, second := twoMirrors(t)
	wantError(t, crashAfter(markingOld, func() error { return use(store, second) }), "crash")
	must(0, restoreFrom(t, second))
	damageNewerMeta(first)
	wantError(t, restoreFrom(t, first), "was replaced")
}

// Bug 199. The store is killed just after it has marked the first mirror, and the second is lost.
func TestAThirdMirrorFollowsAnUnfinishedChange(t *testing.T) {
	store, first, second := twoMirrors(t)
	wantError(t, crashAfter(markingOld, func() error { return use(store, second) }), "crash")
	must(0, os.Remove(second))
	must(0, use(store, second+".third"))
	wantError(t, restoreFrom(t, first), "was replaced")
	must(0, restoreFrom(t, second+".third"))
}

func TestAMarkThatNamesNoLineageIsAnothers(t *testing.T) {
	store, first, second := twoMirrors(t)
	wantError(t, crashAfter(namingNew, func() error { return use(store, second) }), "crash")
	editHead(first, func(h *head) { h.ReplacedBy = second + ".another" })
	wantError(t, use(store, ""), "another copy of the wallet has since used")
}

func TestAStoreGoesOnAfterAKillAsItStartsAMirror(t *testing.T) {
	for name, leave := range map[string]func(store, mirror string){
		"empty":     func(_, mirror string) { must(0, os.WriteFile(mirror, nil, 0o600)) },
		"no commit": func(_, mirror string) { must(0, must(createFile(mirror, "")).Close()) },
		"filled": func(store, mirror string) {
			defer func() { Commit = (*bolt.Tx).Commit }()
			Commit = func(tx *bolt.Tx) error { return errors.Join(tx.Commit(), os.Link(mirror, mirror+".left"), errCrash) }
			wantError(t, use(store, mirror), "crash")
			must(0, os.Rename(mirror+".left", mirror))
		},
	} {
		for _, first := range []string{"", filepath.Join(t.TempDir(), "first")} {
			store, second := newStore(t, first), filepath.Join(t.TempDir(), "second")
			leave(store, second)
			if name == "filled" {
				wantError(t, use(newStore(t, ""), second), "cut short") // it is not this store's
			}
			if err := errors.Join(use(store, second), restoreFrom(t, second)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
