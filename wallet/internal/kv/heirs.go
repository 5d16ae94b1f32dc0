package kv

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
)

// A store that is made from the recovery phrase alone, or by a salvage, has a new name and no history in common with the one that it
// replaces. If that one or its mirror returns, no note of a commit shows that it is old. So a store that takes over also
// leaves a note for all stores of its phrase. It names the heirs: that store, and any that have been made since.

func (db *DB) heirsPaths() (paths []string) {
	for _, seen := range db.seenPaths() {
		paths = append(paths, db.heirsBeside(seen))
	}
	return paths
}

// isDisinherited reports whether another store of the phrase has, or may have, taken over since this one was made.
func (db *DB) isDisinherited() bool {
	return slices.ContainsFunc(db.heirsPaths(), func(path string) bool {
		var heirs []string
		return mayBeNote(path) && (db.readSealed(path, &heirs) != nil || !slices.Contains(heirs, db.seenName()))
	})
}

// joinHeirs is for a new store. If it fails, that store is merely behind.
func (db *DB) joinHeirs() {
	for _, path := range db.heirsPaths() {
		var heirs []string
		if db.readSealed(path, &heirs) == nil && heirs != nil {
			db.writeHeirs(path, append(heirs, db.state.Name))
		}
	}
}

// disinheritOthers writes beside each note of the last commit.
func (db *DB) disinheritOthers() error {
	alone := []string{db.seenName()}
	for _, seen := range db.seen {
		var heirs []string
		if db.readSealed(db.heirsBeside(seen), &heirs) == nil && slices.Equal(heirs, alone) { // each of a million owners may be accepted in turn
			continue
		}
		if err := db.writeHeirs(db.heirsBeside(seen), alone); err != nil {
			return fmt.Errorf("noting that this wallet file replaces any other with its recovery phrase: %w", err)
		}
	}
	return nil
}

func (db *DB) heirsBeside(seen string) string {
	return filepath.Join(filepath.Dir(seen), db.phraseName()+".heirs")
}

func (db *DB) writeHeirs(path string, heirs []string) error {
	return writeFileFor(filepath.Dir(path), path, Seal(db.keys.State, must(json.Marshal(heirs)), noteContext))
}
