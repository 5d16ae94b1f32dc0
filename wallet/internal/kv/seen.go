package kv

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// A store and its mirror that are put back together, as with their directory, agree with each other. So each commit is also noted
// in the user's cache directory, which backups usually leave out.
//
//   - The note is written after the mirror has the commit, so it is never ahead of the true history.
//   - No update succeeds until the note is written. A store that can keep none can only be read.
//   - A note that is there but cannot be read may name any commit, so the store is then behind.
//   - The store remembers where its note is, so root, or a job with another environment, keeps the same one.

// noteBlockBytes is what a disk writes whole. A note is padded to it, so that the next can take its place without a sync.
const noteBlockBytes = 512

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

// seenName is the name of the note in any cache directory.
func (db *DB) seenName() string {
	if !db.state.Position.Lineage.isNamed() { // so that a copy from before the first mirror finds the note too
		return db.phraseName()
	}
	return db.state.Position.Lineage.first()
}

// seenPaths returns the note that the store remembers, if that is within reach, and then this user's.
func (db *DB) seenPaths() (paths []string) {
	if remembered := filepath.Join(db.state.Notes, db.seenName()); db.state.Notes != "" && mayBeNote(remembered) {
		paths = append(paths, remembered)
	}
	if dir, err := cacheDir(); err == nil {
		paths = append(paths, filepath.Join(dir, "kestrel", "wallets", db.seenName()))
	}
	return slices.Compact(paths)
}

// mayBeNote is false if there is no file, or its directory is closed to this user, who can then have written none there.
func mayBeNote(path string) bool {
	there, err := exists(path)
	return there || err != nil && !errors.Is(err, os.ErrPermission)
}

// checkSeen finds out whether this machine has seen a commit that the mirror lacks. opened is where the store stood before
// any mirror that it has just started. Such a start changes no row, so it is not noted, and puts no other copy behind.
func (db *DB) checkSeen(opened position) error {
	db.seen, db.behind = db.seenPaths(), db.behind || db.isDisinherited()
	latest := opened
	err := db.mirror.view(func(tx *bolt.Tx) error {
		for _, path := range slices.Backward(db.seen) {
			var seen position
			switch at := db.state.Position; {
			case !mayBeNote(path):
			case db.readSealed(path, &seen) != nil:
				db.behind = true
			case seen.Number == 0:
			case !at.Lineage.isNamed() && seen.Lineage.isNamed() && seen.Lineage.mirrors() == 0: // a copy from before our first mirror was only looked at
			case seen.precedes(at.Lineage):
				latest = seen
			case !db.mirror.has(tx, seen):
				db.behind = true
			case at.Number == db.state.Converted:
				latest = seen
			default:
				latest = at
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return db.startNoting(latest)
}

// startNoting finds out which of the notes can be written, and has the store remember the first.
func (db *DB) startNoting(at position) error {
	if db.behind || db.mirror == nil {
		return nil
	}
	db.seen = db.seenPaths()
	unnoted := db.noteSeen(at)
	db.mu.Lock()
	db.unnoted = unnoted
	db.mu.Unlock()
	if unnoted != nil || db.state.Notes == filepath.Dir(db.seen[0]) {
		return nil
	}
	db.state.Notes = filepath.Dir(db.seen[0])
	return db.saveState()
}

// noteSeen fails if it can write no note. It leaves them alone while the store is behind, since the latest copy may still be in use.
func (db *DB) noteSeen(at position) error {
	if db.behind || db.mirror == nil {
		return nil
	}
	text := must(json.Marshal(at))
	padding := -(len(text) + db.keys.State.NonceSize() + db.keys.State.Overhead()) & (noteBlockBytes - 1)
	sealed := Seal(db.keys.State, append(text, bytes.Repeat([]byte(" "), padding)...), noteContext)
	cause := errors.New("this user has no home directory")
	db.seen = slices.DeleteFunc(db.seen, func(path string) bool {
		cause = db.writeNote(path, sealed)
		return cause != nil
	})
	if len(db.seen) == 0 {
		return fmt.Errorf("the wallet takes no change, since it cannot note its changes in the cache directory, and an old copy of it could then pay twice (%v): "+
			"set XDG_CACHE_HOME to a lasting directory that this user can write, and that is not backed up with the wallet", cause)
	}
	return nil
}

// writeNote leaves either the old note or the new, whenever the power fails.
func (db *DB) writeNote(path string, sealed []byte) error {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() == int64(len(sealed)) {
			_, err = file.Write(sealed)
			return errors.Join(err, file.Close())
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return writeFileFor(filepath.Dir(path), path, sealed)
}

// IsBehind reports whether [DB.OpenMirror] found that another copy of the store has, or may have, made commits which this one and its mirror lack.
func (db *DB) IsBehind() bool { return db.behind }

// TakeOver makes this copy's history the one that counts on this machine.
func (db *DB) TakeOver() error {
	return db.exclusively(func() error {
		db.behind = false
		return errors.Join(db.startNoting(db.state.Position), db.disinheritOthers(), db.noteCurrent(), db.refusal())
	})
}
