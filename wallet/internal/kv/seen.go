package kv

import (
	"encoding/json"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
)

// A store and its mirror that are put back together, as with their directory, agree with each other. So each commit is also noted
// in the user's cache directory, which backups usually leave out. That note is written only after the mirror has the commit,
// so it is never ahead of the true history. It needs no sync, and if it is lost, or cannot be written, it merely shows nothing.

// seenPath returns where this machine notes how far the mirror has come, or "".
func (db *DB) seenPath() string {
	dir, err := os.UserCacheDir()
	first := db.state.Position.Lineage.first()
	if err != nil || first == "" {
		return ""
	}
	return filepath.Join(dir, "kestrel", "wallets", first)
}

// checkSeen finds out whether this machine has seen a commit that the mirror lacks.
func (db *DB) checkSeen() error {
	db.seen = db.seenPath()
	var seen position
	if db.readSealed(db.seen, &seen) != nil || seen.Number == 0 || seen.precedes(db.state.Position.Lineage) {
		db.noteSeen()
		return nil
	}
	return db.mirror.view(func(tx *bolt.Tx) error {
		db.behind = !db.mirror.has(tx, seen)
		db.noteSeen()
		return nil
	})
}

// noteSeen leaves the note alone while the store is behind, since the latest copy may still be in use.
func (db *DB) noteSeen() {
	if db.seen == "" || db.behind || os.MkdirAll(filepath.Dir(db.seen), 0o700) != nil {
		return
	}
	file, err := os.OpenFile(db.seen, os.O_WRONLY|os.O_CREATE, 0o600) // not emptied first, or a kill could leave it so
	if err != nil {
		return
	}
	defer file.Close()
	if n, err := file.Write(Seal(db.keys.State, must(json.Marshal(db.state.Position)), noteContext)); err == nil {
		file.Truncate(int64(n))
	}
}

// IsBehind reports whether [DB.OpenMirror] found that another copy of the store has made commits which this one and its mirror lack.
func (db *DB) IsBehind() bool { return db.behind }

// TakeOver makes this copy's history the one that counts on this machine.
func (db *DB) TakeOver() {
	db.exclusively(func() error {
		db.behind = false
		db.noteSeen()
		return nil
	})
}
