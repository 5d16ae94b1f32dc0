package kv

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

// databaseAsMirror is what a mirror that has been replaced, or a note, says in place of the next mirror's path.
const databaseAsMirror = "the wallet's log in PostgreSQL"

// oldLogPatience is how long a refill waits for the old database, which is usually gone.
const oldLogPatience = 3 * time.Second

var errFileIsBehind = errors.New("the old database still answers, and has changes that this wallet file lacks: stop every instance, and use the last writer's file. To give those changes up, stop that database")

// MoveToDatabase begins a log with all that the store has, in a database that has none for it, and closes the store. The store may have
// had a mirror, which must be open, or another database. The order of the writes never leaves two histories that can both go on:
//
//  1. A snapshot is saved, and read back. Until the next step, a failure changes nothing, except that an old database's log has been ended.
//  2. The store names the database. From here on, opening the store finishes the move.
//  3. The mirror is marked as replaced.
//  4. The log is created, and can have a writer.
func (db *DB) MoveToDatabase(ctx context.Context, d Database) error {
	defer db.Close()
	log, err := db.openLog(d)
	if err != nil {
		return err
	}
	defer log.Close()
	return db.exclusively(func() error {
		if err := db.Err(); err != nil {
			return err
		} else if db.HasDatabase() && db.state.Database.Unloaded {
			return errors.New("this wallet file has not finished loading from its database, and so lacks money: use another")
		}
		db.stop(errClosed)
		if err := log.Prepare(ctx); err != nil {
			return err
		}
		if err := db.endOldLog(ctx); err != nil {
			return err
		}
		first := db.position().successor()
		first.Number, first.Nonce = 1, []byte(rand.Text()[:nonceBytes])
		commit, err := db.store.Begin(false)
		if err != nil {
			return err
		}
		snapshot, err := db.saveSnapshot(ctx, log, commit, rand.Text(), &first)
		if err != nil {
			return err
		}
		if db.mirror != nil {
			db.state.Retiring = &retiring{db.mirror.path, db.state.Position}
		}
		db.state.Mirror, db.state.Beside, db.state.Position, db.state.Database = "", false, first, &databaseState{Database: d, Founding: &snapshot}
		if err := db.saveState(); err != nil {
			return err
		}
		if db.mirror != nil {
			err = errors.Join(db.noteSeen(first), db.mirror.Close())
			db.mirror = nil
		}
		return errors.Join(err, db.finishMove(ctx, log))
	})
}

// endOldLog keeps every file from going on with the database that a store is leaving, if that still answers. It fails if the log has a writer, or goes on from this file.
func (db *DB) endOldLog(ctx context.Context) error {
	if !db.HasDatabase() {
		return nil
	}
	log, err := db.openLog(Database{Address: db.state.Database.Address, OneServer: true})
	if err != nil {
		return nil
	}
	defer log.Close()
	asking, cancel := context.WithTimeout(ctx, oldLogPatience)
	defer cancel()
	head, err := log.Head(asking)
	if err != nil {
		return ctx.Err()
	}
	for !head.IsFree && !head.WriterLives && sleep.For(ctx, followInterval) {
		if head, err = log.Head(ctx); err != nil {
			return err
		}
	}
	if !head.IsFree {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w, in the old database: stop every instance first", pglog.ErrHasWriter))
	}
	at := db.state.Position
	if m, err := db.openManifest(head.Manifest); err == nil && !at.Lineage.includes(m.At.Lineage) {
		return errRefilled
	}
	if head.Last.Number > at.Number {
		if isBehind, err := log.Has(ctx, at.inLog()); err != nil || isBehind {
			return cmp.Or(err, errFileIsBehind)
		}
	}
	if ended, err := log.EndIfBefore(ctx, head.Last.Number+1); !ended {
		return cmp.Or(err, errFileIsBehind)
	}
	return nil
}

func (db *DB) finishMove(ctx context.Context, log *pglog.Log) error {
	founding := db.state.Database.Founding
	if founding == nil {
		return nil
	}
	if err := db.retireOldMirror(true); err != nil {
		return err
	}
	if err := log.Create(ctx, db.state.Position.inLog(), *founding); err != nil {
		return err
	}
	if err := db.noteCurrent(); err != nil {
		return err
	}
	db.state.Database.Founding = nil
	return db.saveState()
}

// mirrorName is for those who meet what the store has left behind.
func (db *DB) mirrorName() string {
	if db.HasDatabase() {
		return databaseAsMirror
	}
	return db.state.Mirror
}
