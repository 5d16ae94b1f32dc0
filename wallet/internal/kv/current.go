package kv

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// A store cannot mark a mirror that is away when it is replaced. If that mirror returns, an old copy of the store would
// take it for the latest history. So a store that has changed its mirror keeps a note of the current one, in a small
// sealed file that an old copy finds too. The note is safe before the new mirror takes its first change.
// Where the store may add no file, the note of the last commit (seen.go) makes the old copy stale instead.
type note struct {
	Mirror  string
	Lineage lineage
}

var noteContext = []byte("current mirror")

// notePaths returns where the notes on a lineage are: beside the store, and in the directory
// where it began. They are named after its first mirror, so the store's own name does not matter.
func (db *DB) notePaths(l lineage) (paths []string) {
	if l == "" {
		return nil
	}
	for _, dir := range slices.Compact([]string{filepath.Dir(db.store.realPath()), db.state.Home}) {
		paths = append(paths, filepath.Join(dir, "kestrel-"+l.first()+".current"))
	}
	return paths
}

// readSealed leaves a note as it is if there is no file.
func (db *DB) readSealed(path string, note any) error {
	sealed, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	text, err := Unseal(db.keys.State, sealed, noteContext)
	if err != nil {
		return fmt.Errorf("%s, which names the current mirror, cannot be read: remove it, once you are sure that you have the latest wallet file or mirror", path)
	}
	return json.Unmarshal(text, note)
}

// checkCurrent looks for a note that names a mirror which is neither a position's nor one before it. It fails if that mirror has all
// the history up to the position. If not, each copy may have what the other lacks, so this one is only behind, and its owner chooses.
func (db *DB) checkCurrent(at position) error {
	l := at.Lineage
	for _, path := range db.notePaths(l) {
		var n note
		err := db.readSealed(path, &n)
		if err != nil {
			return err
		}
		if !l.includes(n.Lineage) {
			db.behind = true
		}
		if at.precedes(n.Lineage) {
			return fmt.Errorf(`this is an old copy of the wallet, from before it went on to the mirror %s, as %s shows: do not use it, and run "kestrel wallet restore --mirror" with that mirror, to a new file. If that mirror is lost, run "kestrel wallet restore --salvage" with the latest file that you have`, n.Mirror, path)
		}
	}
	return nil
}

// noteCurrent writes any note that is missing or out of date. A store that is behind writes none, since that would turn the latest copy away.
func (db *DB) noteCurrent() error {
	current := note{db.mirrorName(), db.state.Position.Lineage}
	if db.behind || current.Lineage.mirrors() < 2 {
		return nil
	}
	for _, path := range db.notePaths(current.Lineage) {
		var n note
		err := db.readSealed(path, &n)
		if err == nil && n.Lineage != current.Lineage {
			err = writeFileFor(db.store.path, path, Seal(db.keys.State, must(json.Marshal(current)), noteContext))
		}
		// A store works in a directory to which it may add no file.
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) {
			return fmt.Errorf("noting which mirror is current: %w", err)
		}
	}
	return nil
}
