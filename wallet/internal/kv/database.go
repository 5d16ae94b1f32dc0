package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

// A store can keep its log in a database in place of a mirror. Each commit is then one sealed record, which the database has before the file.
// So any number of files, on any machines, are each a prefix of one history. One is the writer. The others can only follow, and take its place.
//
// A file whose last record the database lacks shows that the database has gone back, and is never used with it. If it is the longer, it keeps all others out too.

// followInterval is how often a standby asks for new records.
const followInterval = 100 * time.Millisecond

// ErrWentBack means that a database lacks a commit that a file has.
var ErrWentBack = errors.New("the database lacks changes that this wallet file or another has: it has been put back from a backup, has failed over to a server that was behind, or has been replaced. " +
	`Keep every file, and stop every instance. Bring the latest database back, or give the latest file an empty one with "kestrel wallet database --refill"`)

// errRefilled is for a file from before a refill. Nothing shows whether the file that refilled the log had all that this one has.
var errRefilled = errors.New(`the database's log was begun again from another wallet file: keep this one, which may have what that lacked, and make a new one with "kestrel wallet restore --database"`)

// A Database says where a log is.
type Database struct {
	Address   string
	OneServer bool `json:",omitempty"`
}

// databaseState is the database's part of the [state].
type databaseState struct {
	Database
	// Founding is the snapshot with which the log is to begin, until it has.
	Founding *pglog.Snapshot `json:",omitempty"`
	// Unloaded says that the file's rows count for nothing until it has had a whole snapshot.
	Unloaded bool `json:",omitempty"`
}

// HasDatabase reports whether the store's log is in a database. If so, [DB.Lead] takes the place of [DB.OpenMirror].
func (db *DB) HasDatabase() bool { return db.state.Database != nil }

// openLog goes by the keys alone, so that the recovery phrase finds the log, and two stores of one phrase cannot share a database.
func (db *DB) openLog(d Database) (*pglog.Log, error) {
	return pglog.Open(d.Address, d.OneServer, db.phraseName())
}

func (p position) inLog() pglog.Position { return pglog.Position{Number: p.Number, ID: p.Nonce} }

func (p position) isAt(other pglog.Position) bool {
	return p.Number == other.Number && bytes.Equal(p.Nonce, other.ID)
}

// nextContext binds the record after a position to that position, and so to all that came before.
func (p position) nextContext() []byte {
	return slices.Concat([]byte("record after "), recordKey(p.Number), p.Nonce)
}

func (p position) after(sealed []byte) position {
	return position{p.Number + 1, bytes.Clone(sealed[:nonceBytes]), p.Lineage}
}

// commitToDatabase is [DB.commit] for the writer. If the file goes back a commit, it catches up.
func (db *DB) commitToDatabase(inner *bolt.Tx, records [][]byte) error {
	sealed := Seal(db.keys.Mirror, slices.Concat(records...), db.state.Position.nextContext())
	next := db.state.Position.after(sealed)
	if err := db.writer.Append(next.Nonce, sealed); err != nil {
		return err
	}
	db.state.Position = next
	return db.commitStore(inner)
}

// stuckAfter is longer than a sound commit takes, even while the database fails over. Tests lower it.
var stuckAfter = 30 * time.Second

// watchCommit has the writer resign unless done is called in time. With a disk that hangs, it would otherwise keep its lease for ever.
func (db *DB) watchCommit() (done func() bool) {
	if db.writer == nil {
		return func() bool { return true }
	}
	return time.AfterFunc(stuckAfter, func() { db.writer.Resign(errors.New("a commit is stuck, perhaps on this machine's disk")) }).Stop
}

// awaitLease keeps a writer that may have been replaced from answering with what it has read.
func (db *DB) awaitLease() error {
	if db.writer != nil {
		if err := db.writer.AwaitLease(); err != nil {
			return stopped{err}
		}
	}
	return nil
}

// Lead brings the file up to date, and makes it the writer. With a nil standBy it fails if the database is away or another writer lives.
// Otherwise it follows that writer until it has gone, and tells standBy again and again why it waits.
func (db *DB) Lead(ctx context.Context, standBy func(why error)) error {
	log, err := db.openLog(db.state.Database.Database)
	if err != nil {
		return err
	}
	defer log.Close()
	for {
		head, err := db.follow(ctx, log)
		if err == nil && head.IsEnded {
			return ErrWentBack
		} else if err == nil && head.IsFree {
			if err = db.claim(ctx, log); err == nil {
				return nil
			}
		} else if err == nil && (head.WriterLives || standBy != nil) {
			err = pglog.ErrHasWriter
		}
		passes := errors.Is(err, pglog.ErrHasWriter) || errors.Is(err, pglog.ErrAway) || errors.Is(err, pglog.ErrOneServer) || errors.Is(err, pglog.ErrDeposed)
		if err != nil && (standBy == nil || !passes) {
			return err
		} else if err != nil {
			standBy(err)
		}
		if !sleep.For(ctx, followInterval) {
			return context.Cause(ctx)
		}
	}
}

func (db *DB) claim(ctx context.Context, log *pglog.Log) error {
	w, err := log.Claim(ctx)
	if err != nil {
		return err
	}
	if err = db.replay(ctx, log, w.Last().Number); err == nil && !db.state.Position.isAt(w.Last()) {
		err = ErrWentBack
	}
	if err != nil {
		w.Close()
		return err
	}
	db.writer = w
	return nil
}

// UseDatabase brings the file up to date from a database that has its log, and remembers that one. A store that holds nothing is so restored.
func (db *DB) UseDatabase(ctx context.Context, d Database) error {
	log, err := db.openLog(d)
	if err != nil {
		return err
	}
	defer log.Close()
	if !db.HasDatabase() {
		if !db.isEmpty() {
			return errors.New("the wallet file has not been moved to a database")
		}
		db.state.Database = &databaseState{Database: d, Unloaded: true}
	}
	if _, err := db.follow(ctx, log); err != nil {
		return err
	}
	db.settle()
	db.state.Database.Database = d
	return db.saveState()
}

// follow gives the file every confirmed record.
func (db *DB) follow(ctx context.Context, log *pglog.Log) (pglog.Head, error) {
	if err := db.finishMove(ctx, log); err != nil {
		return pglog.Head{}, err
	}
	for lost := ""; ; {
		head, err := log.Head(ctx)
		if err != nil {
			return head, err
		}
		m, err := db.openManifest(head.Manifest)
		if err != nil {
			return head, err
		}
		loads, err := db.needsSnapshot(ctx, log, head, m)
		if loads {
			err = db.loadSnapshot(ctx, log, m)
		}
		if errors.Is(err, pglog.ErrPiecesLost) && lost != m.ID { // there may be a later one
			lost = m.ID
			continue
		} else if err != nil {
			return head, err
		}
		return head, db.replay(ctx, log, head.Confirmed)
	}
}

// needsSnapshot fails unless the file is a prefix of the log. It reports whether the snapshot is the only way on, or the shorter.
func (db *DB) needsSnapshot(ctx context.Context, log *pglog.Log, head pglog.Head, m manifest) (bool, error) {
	at := db.state.Position
	if at.Number == 0 {
		return true, nil
	} else if !at.Lineage.includes(m.At.Lineage) {
		return false, errRefilled
	} else if at.Lineage != m.At.Lineage { // the database is from before this file's refill
		_, err := log.EndIfBefore(ctx, math.MaxInt64)
		return false, cmp.Or(err, ErrWentBack)
	}
	if !at.isAt(head.Last) {
		if has, err := log.Has(ctx, at.inLog()); err != nil {
			return false, err
		} else if !has {
			_, err := log.EndIfBefore(ctx, at.Number)
			return false, cmp.Or(err, ErrWentBack)
		}
	}
	if db.state.Database.Unloaded || at.Number >= m.At.Number {
		return db.state.Database.Unloaded, nil
	}
	return log.Exceeds(ctx, at.Number, m.At.Number, m.Bytes)
}

// replay applies the log's records up to a number, many in each commit.
func (db *DB) replay(ctx context.Context, log *pglog.Log, upTo uint64) error {
	for at := db.state.Position; at.Number < upTo; {
		records, err := log.Records(ctx, at.inLog(), upTo)
		if err != nil {
			return err
		} else if len(records) == 0 {
			return errUnreadable(fmt.Sprint("record ", at.Number+1))
		}
		var all group
		for _, sealed := range records {
			plain, err := Unseal(db.keys.Mirror, sealed, at.nextContext())
			if err != nil {
				return errUnreadable(fmt.Sprint("record ", at.Number+1))
			}
			for key, value := range decodePairs(plain) {
				all.writes = append(all.writes, edit{key: string(key), value: value})
			}
			at = at.after(sealed)
		}
		if err := db.apply(&all, at); err != nil {
			return err
		}
	}
	return nil
}

// apply commits writes that the log has, at the cost that they had for the writer, so that a standby keeps up.
func (db *DB) apply(g *group, end position) error {
	records := encodePairs(g.pairs)
	for _, record := range records {
		db.active.replay(record)
	}
	db.mu.Lock()
	db.freeze()
	most := db.sweepFor(len(g.writes))
	db.mu.Unlock()
	return db.stop(db.write(func(inner *bolt.Tx) error {
		if err := db.absorb(inner, records, most); err != nil {
			return err
		}
		db.state.Position = end
		return db.commitStore(inner)
	}))
}

// errUnreadable is not [ErrDamaged], whose remedies are for files.
func errUnreadable(what string) error {
	return fmt.Errorf(`the database has lost or changed the wallet's %s: give the latest wallet file an empty database, with "kestrel wallet database --refill"`, what)
}
