package kv

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
)

// MirrorSuffix is added to a store's name to give that of its default mirror.
const MirrorSuffix = ".mirror"

// realPath returns the file's path, with no symbolic link in it.
func (f *file) realPath() string {
	if real, err := filepath.EvalSymlinks(f.path); err == nil {
		return real
	}
	return f.path
}

func sameFile(a, b string) bool {
	first, err1 := os.Stat(a)
	second, err2 := os.Stat(b)
	return err1 == nil && err2 == nil && os.SameFile(first, second)
}

// WantedMirror returns where a store should start a mirror, or "" if it has one or is to have none.
func (db *DB) WantedMirror() string {
	if db.state.Mirror != "" || db.state.NoMirror {
		return ""
	}
	return db.store.realPath() + MirrorSuffix
}

// GoWithoutMirror records that a store which has no mirror is to get none until one is named.
func (db *DB) GoWithoutMirror() error {
	if db.WantedMirror() == "" {
		return nil
	}
	db.state.NoMirror = true
	return db.saveState()
}

// settle gives the store a home, unless the one that it has is still there.
func (db *DB) settle() {
	if _, err := os.Stat(db.state.Home + "/."); err != nil || db.state.Home == "" {
		db.state.Home = filepath.Dir(db.store.realPath())
	}
}

func (db *DB) mirrorIsBeside() bool {
	return sameFile(filepath.Dir(db.state.Mirror), filepath.Dir(db.store.realPath()))
}

// noteBeside records that the mirror lies beside the store, so that the two can be moved together.
func (db *DB) noteBeside() error {
	if db.state.Beside || !db.mirrorIsBeside() {
		return nil
	}
	db.state.Beside = true
	return db.saveState()
}

// Dirs returns the directories in which the store and its mirror are, and the one in which it began. They may be the same.
func (db *DB) Dirs() (dirs []string) {
	db.exclusively(func() error {
		store := db.store.realPath()
		dirs = []string{filepath.Dir(store), filepath.Dir(cmp.Or(db.state.Mirror, store)), cmp.Or(db.state.Home, filepath.Dir(store))}
		return nil
	})
	return dirs
}

// movedMirror returns where the mirror is now, if it lay beside the store and has been moved or renamed with it. Otherwise it returns "".
// While the mirror is in its old place, that counts: a file beside the store is then only a copy.
func (db *DB) movedMirror() string {
	store, usual := db.store.realPath(), db.state.Mirror
	for _, path := range []string{filepath.Join(filepath.Dir(store), filepath.Base(usual)), store + MirrorSuffix} {
		if there, _ := exists(path); there && db.state.Beside && !sameFile(path, usual) && db.lacksMirrorAt(usual) && !db.lacksMirrorAt(path) {
			return path
		}
	}
	return ""
}

// lacksMirrorAt reports whether a path clearly has no mirror that the store can read. Another wallet may have taken the name.
func (db *DB) lacksMirrorAt(path string) bool {
	f, err := openFile(path, mirrorRemedy)
	if err == nil {
		defer f.Close()
		_, err = (&mirror{f, db.keys.Mirror}).readHead()
	}
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged)
}
