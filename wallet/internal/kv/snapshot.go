package kv

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

// A snapshot is the rows of one commit, in sealed pieces that are like records. The writer takes one whenever the records
// after the last have outgrown it. So a new file reads about twice the store at most, and the database is written twice as much at most.

// Tests lower these.
var (
	leastTailBytes   int64 = 64 << 20
	snapshotInterval       = 10 * time.Second
)

// A manifest is sealed, and describes a snapshot.
type manifest struct {
	At     position
	ID     string
	Pieces int
	Bytes  int64
}

var manifestContext = []byte("manifest of a snapshot")

func (m manifest) pieceContext(number int) []byte {
	return fmt.Appendf(nil, "piece %d of snapshot %s", number, m.ID)
}

func (db *DB) openManifest(sealed []byte) (m manifest, _ error) {
	text, err := Unseal(db.keys.Mirror, sealed, manifestContext)
	if err != nil || json.Unmarshal(text, &m) != nil {
		return m, errUnreadable("snapshot")
	}
	return m, nil
}

// KeepSnapshots takes them until ctx ends, if the store is a database's writer. It passes each failure to report, and tries again later.
func (db *DB) KeepSnapshots(ctx context.Context, report func(error)) {
	if db.writer == nil {
		return
	}
	log := db.writer.Log()
	defer log.Close()
	for sleep.For(ctx, snapshotInterval) {
		if err := db.snapshotIfDue(ctx, log); err != nil {
			report(fmt.Errorf("taking a snapshot: %w", err))
		}
	}
}

func (db *DB) snapshotIfDue(ctx context.Context, log *pglog.Log) error {
	head, err := log.Head(ctx)
	if err != nil {
		return err
	}
	last, err := db.openManifest(head.Manifest)
	if err == nil && head.TailBytes <= max(last.Bytes, leastTailBytes) {
		return nil
	}
	id, isReadable := rand.Text(), err == nil
	if err := log.BeginSnapshot(ctx, db.writer, head, id); err != nil {
		return err
	} else if isReadable { // or each try that fails would leave more
		if err := log.DropOtherPieces(ctx, db.writer, pglog.Snapshot{ID: last.ID, Manifest: head.Manifest}); err != nil {
			return err
		}
	}
	var commit *bolt.Tx
	err = db.exclusively(func() (err error) {
		if err = db.Err(); err == nil {
			commit, err = db.store.Begin(false)
		}
		return err
	})
	if err != nil {
		return err
	}
	s, err := db.saveSnapshot(ctx, log, commit, id, nil)
	if errors.Is(err, ErrDamaged) {
		return db.stop(err)
	} else if err != nil {
		return err
	}
	if err := log.Publish(ctx, db.writer, head, s); err != nil {
		return err
	}
	return log.DropOtherPieces(ctx, db.writer, s)
}

// saveSnapshot saves the pieces of a commit, ends its transaction, and reads them back. They stand for that commit's position unless another is given.
func (db *DB) saveSnapshot(ctx context.Context, log *pglog.Log, commit *bolt.Tx, id string, as *position) (pglog.Snapshot, error) {
	m, err := db.savePieces(ctx, log, commit, id)
	for i := 0; i < m.Pieces && err == nil; i++ {
		_, err = db.readPiece(ctx, log, m, i)
	}
	if as != nil {
		m.At = *as
	}
	return pglog.Snapshot{ID: m.ID, Pieces: m.Pieces, Manifest: Seal(db.keys.Mirror, must(json.Marshal(m)), manifestContext)}, err
}

func (db *DB) savePieces(ctx context.Context, log *pglog.Log, commit *bolt.Tx, id string) (m manifest, err error) {
	defer db.store.catchDamage(&err)()
	defer commit.Rollback()
	saved := db.readState(commit)
	m = manifest{At: saved.Position, ID: id}
	var piece []byte
	saveFrom := func(bytes int) {
		if len(piece) >= bytes && err == nil {
			err = log.SavePiece(ctx, m.ID, m.Pieces, Seal(db.keys.Mirror, piece, m.pieceContext(m.Pieces)))
			m.Pieces, m.Bytes, piece = m.Pieces+1, m.Bytes+int64(len(piece)), piece[:0]
		}
	}
	for key, value := range db.rowsInPlace(commit, saved) {
		piece = appendPair(piece, key, value)
		if saveFrom(pglog.PieceBytes); err != nil {
			return m, err
		}
	}
	db.readLog(commit, saved, func(record []byte) { // which overrides those rows
		if err == nil {
			piece = append(piece, record...)
			saveFrom(pglog.PieceBytes)
		}
	})
	saveFrom(1)
	return m, err
}

func (db *DB) readPiece(ctx context.Context, log *pglog.Log, m manifest, number int) ([]byte, error) {
	sealed, err := log.Piece(ctx, m.ID, number)
	if err != nil {
		return nil, err
	}
	plain, err := Unseal(db.keys.Mirror, sealed, m.pieceContext(number))
	if err != nil {
		return nil, errUnreadable("snapshot")
	}
	return plain, nil
}

// loadSnapshot replaces all the file's rows.
func (db *DB) loadSnapshot(ctx context.Context, log *pglog.Log, m manifest) error {
	for i := 0; i < m.Pieces && !db.state.Database.Unloaded; i++ { // the rows may be the best that is left
		if _, err := db.readPiece(ctx, log, m, i); err != nil {
			return err
		}
	}
	if err := db.stop(db.unload()); err != nil {
		return err
	}
	for i := range m.Pieces {
		piece, err := db.readPiece(ctx, log, m, i)
		if err != nil {
			return err
		}
		if db.active.replay(piece); db.active.rows.Len() >= replayPairs {
			if err := db.stop(db.saveAll()); err != nil {
				return err
			}
		}
	}
	db.state.Position, db.state.Database.Unloaded = m.At, false
	return db.stop(db.saveAll())
}

func (db *DB) unload() error {
	db.state.Database.Unloaded = true
	db.state.Tree, db.state.LogStart, db.state.LogEnd = &savedTree{Sum: sumOf(nil)}, logPlace{}, logPlace{}
	db.active, db.frozen = newLayer(), nil
	db.useRoot()
	return db.write(func(inner *bolt.Tx) error {
		for _, name := range append([][]byte{spareBucket}, contentBuckets...) {
			if bucketIn(inner, name).exists() {
				must(0, inner.DeleteBucket(name))
				must(inner.CreateBucket(name))
			}
		}
		return db.save(inner)
	})
}
