package kv

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/internal/base/durable"
)

// ErrMended means that a file was found damaged, and is whole again. It is an error so that nobody misses a failing disk.
var ErrMended = errors.New("nothing is lost, so try again, but have the disk checked")

func errMendedFrom(source string) error {
	return fmt.Errorf("has been restored from %s: %w", source, ErrMended)
}

// asideName is where a damaged file is kept.
func asideName(path string) string { return path + ".damaged-" + rand.Text()[:8] }

// keepAs gives a file a second name, or else copies it.
func keepAs(aside, path string) error {
	if os.Link(path, aside) == nil {
		return durable.SyncDir(filepath.Dir(aside))
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return copyFileFor(path, aside, file)
}

// MendStore makes a store that [Open] found damaged again from its mirror or its database, and returns [ErrMended].
// The store's header and one of its states must still be readable. After any other error the store is as it was.
func MendStore(path string, unlock func(header []byte) (Keys, error)) error {
	path = newFile(path, "").realPath()
	header, keys, last, err := lastState(path, unlock)
	if err != nil {
		return err
	}
	if last.Mirror == "" && (last.Database == nil || last.Database.Founding != nil) {
		return errors.New("it names no mirror")
	}
	next := path + ".unfinished-" + rand.Text()[:8]
	db, err := Create(next, header, keys, func(*Tx) {})
	if err != nil {
		return err
	}
	defer os.Remove(next)
	defer db.Close() // until then, the mirror's lock keeps out any other process
	giveOwnerOf(path, db.store.raw)
	db.state.Home = last.Home
	source := "its mirror"
	if last.Database != nil {
		source, db.state.Position, db.state.Database = "its database", last.Position, &databaseState{Database: last.Database.Database, Unloaded: true}
		err = db.UseDatabase(context.Background(), last.Database.Database)
	} else {
		err = db.fillFromMirror(last)
	}
	aside := asideName(path)
	if err == nil {
		err = errors.Join(keepAs(aside, path), db.store.Close())
	}
	if err == nil {
		err = errors.Join(os.Rename(next, path), durable.SyncDir(filepath.Dir(path)))
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("the file that is now %s %w, and %s %w", aside, ErrDamaged, path, errMendedFrom(source))
}

func (db *DB) fillFromMirror(last state) error {
	if _, err := os.Stat(last.Mirror); err != nil {
		return err // or a new and empty mirror would be started
	}
	if _, err := db.OpenMirror(last.Mirror); err != nil {
		return err
	}
	return db.mirror.view(func(tx *bolt.Tx) error {
		if !db.mirror.has(tx, last.Position) {
			return errors.New("the mirror lacks some of the store's history")
		}
		return nil
	})
}

// lastState returns the newest state that is left in a damaged store, with the header to which it is bound.
func lastState(path string, unlock func([]byte) (Keys, error)) (header []byte, keys Keys, last state, _ error) {
	headers := make(map[string]bool)
	var states [][]byte
	err := scavenge(path, func(key, value []byte) {
		if bytes.Equal(key, headerKey) {
			headers[string(value)] = true
		} else if bytes.Equal(key, stateKey) {
			states = append(states, bytes.Clone(value))
		}
	})
	for h := range headers {
		k, err := unlock([]byte(h))
		if err != nil {
			continue
		}
		for _, sealed := range states {
			var s state
			if text, err := unsealState(k, sealed, []byte(h)); err == nil && json.Unmarshal(text, &s) == nil && s.Version > last.Version {
				header, keys, last = []byte(h), k, s
			}
		}
	}
	return header, keys, last, err
}

// mendMirror starts a damaged mirror again from the store, and returns [ErrMended]. It returns the damage
// instead unless what is left of the mirror ends where the store does, since the store may be an old copy.
func (db *DB) mendMirror(damage error) error {
	path, aside := db.state.Mirror, asideName(db.state.Mirror)
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || db.state.Retiring != nil {
		return damage
	}
	if !db.endsWithStore(path) {
		return damage
	}
	if db.mirror != nil {
		db.mirror.Close()
		db.mirror = nil
	}
	if err := os.Rename(path, aside); err != nil {
		return damage
	}
	if _, err := db.changeMirror(path); err != nil {
		return fmt.Errorf("%w. It has been renamed %s, and no new mirror could be started: %v", damage, aside, err)
	}
	return fmt.Errorf("the file that is now %s %w, and the mirror %s %w", aside, ErrDamaged, path, errMendedFrom("the wallet file"))
}

// endsWithStore reports whether a damaged mirror has a head at the store's position, and no trace of anything later.
func (db *DB) endsWithStore(path string) bool {
	at := db.state.Position
	var ends, goesOn bool
	err := scavenge(path, func(key, sealed []byte) {
		plain, err := Unseal(db.keys.Mirror, sealed, key)
		var h head
		switch {
		case err != nil:
		case !bytes.Equal(key, headKey):
			goesOn = goesOn || binary.BigEndian.Uint64(key) > at.Number
		case json.Unmarshal(plain, &h) == nil:
			ends = ends || bytes.Equal(h.Last.Nonce, at.Nonce)
			goesOn = goesOn || h.Last.Number > at.Number || h.ReplacedBy != ""
		}
	})
	return ends && !goesOn && err == nil
}
