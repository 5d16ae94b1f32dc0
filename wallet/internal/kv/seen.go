package kv

import (
	"encoding/json"
	"os"
	"os/user"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
)

// A store and its mirror that are put back together, as with their directory, agree with each other. So each commit is also noted
// in the user's cache directory, which backups usually leave out. That note is written only after the mirror has the commit,
// so it is never ahead of the true history. It needs no sync, and if it is lost, or cannot be written, it merely shows nothing.

// cacheDir falls back on the user's account, since a service or a scheduled job may have no $HOME.
func cacheDir() (string, error) {
	dir, err := os.UserCacheDir()
	if err == nil {
		return dir, nil
	}
	if account, unknown := user.Current(); unknown == nil && filepath.IsAbs(account.HomeDir) {
		return filepath.Join(account.HomeDir, ".cache"), nil
	}
	return "", err
}

// seenPath returns where this machine notes how far the mirror has come, or "".
func (db *DB) seenPath() string {
	dir, err := cacheDir()
	if err != nil {
		return ""
	}
	first := db.state.Position.Lineage.first()
	if !db.state.Position.Lineage.isNamed() { // so that a copy from before the first mirror finds the note too
		first = db.phraseName()
	}
	return filepath.Join(dir, "kestrel", "wallets", first)
}

// checkSeen finds out whether this machine has seen a commit that the mirror lacks. opened is where the store stood before
// any mirror that it has just started. Such a start changes no row, so it is not noted, and puts no other copy behind.
func (db *DB) checkSeen(opened position) error {
	db.seen = db.seenPath()
	var seen position
	unread := db.readSealed(db.seen, &seen) != nil || seen.Number == 0
	onlyLookedAt := !db.state.Position.Lineage.isNamed() && seen.Lineage.isNamed() && seen.Lineage.mirrors() == 0 // a copy from before our first mirror
	if unread || onlyLookedAt {
		db.noteSeen(opened)
		return nil
	}
	if db.behind || seen.precedes(db.state.Position.Lineage) {
		return nil
	}
	return db.mirror.view(func(tx *bolt.Tx) error {
		db.behind = !db.mirror.has(tx, seen)
		if db.state.Position.Number != db.state.Converted {
			db.noteSeen(db.state.Position)
		}
		return nil
	})
}

// noteSeen leaves the note alone while the store is behind, since the latest copy may still be in use.
func (db *DB) noteSeen(at position) {
	if db.seen == "" || db.behind || os.MkdirAll(filepath.Dir(db.seen), 0o700) != nil {
		return
	}
	file, err := os.OpenFile(db.seen, os.O_WRONLY|os.O_CREATE, 0o600) // not emptied first, or a kill could leave it so
	if err != nil {
		return
	}
	defer file.Close()
	if n, err := file.Write(Seal(db.keys.State, must(json.Marshal(at)), noteContext)); err == nil {
		file.Truncate(int64(n))
	}
}

// IsBehind reports whether [DB.OpenMirror] found that another copy of the store has, or may have, made commits which this one and its mirror lack.
func (db *DB) IsBehind() bool { return db.behind }

// TakeOver makes this copy's history the one that counts on this machine.
func (db *DB) TakeOver() error {
	return db.exclusively(func() error {
		db.behind = false
		db.noteSeen(db.state.Position)
		return db.noteCurrent()
	})
}
