package pglog

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// ErrPiecesLost means that the database lacks some of a snapshot, as it does once a later one has been published.
var ErrPiecesLost = errors.New("the database lacks a piece of the wallet's snapshot")

// A Snapshot is pieces that are numbered from 0, and a manifest that says what they are.
type Snapshot struct {
	ID       string
	Pieces   int
	Manifest []byte
}

// PieceBytes is the usual size of a piece. Appends share the database's own log with pieces, and so wait for one at a time.
const PieceBytes = 1 << 20

// BeginSnapshot names the next snapshot, if w is still the writer and a head is still true of the last. No other can be
// published from then on, however late its statement arrives, so their pieces may be dropped.
func (l *Log) BeginSnapshot(ctx context.Context, w *Writer, before Head, id string) error {
	begun, err := l.write(ctx, 0, `UPDATE kestrel_logs SET next_snapshot = $4 WHERE name = $1 AND writer = $2 AND snapshot = $3`, []any{l.name, w.token, before.Manifest, id})
	if err == nil && !begun {
		return errors.New("the database has another writer, or another snapshot")
	}
	return err
}

// SavePiece saves a piece, which counts for nothing until its snapshot is published.
func (l *Log) SavePiece(ctx context.Context, snapshot string, number int, sealed []byte) error {
	_, err := l.write(ctx, len(sealed), `INSERT INTO kestrel_snapshot_pieces VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING`, []any{l.name, snapshot, number, sealed})
	return err
}

// Piece returns a piece of a snapshot.
func (l *Log) Piece(ctx context.Context, snapshot string, number int) (sealed []byte, _ error) {
	err := l.read(ctx, `SELECT sealed FROM kestrel_snapshot_pieces WHERE log = $1 AND snapshot = $2 AND number = $3`, []any{l.name, snapshot, number}, &sealed)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, ErrPiecesLost
	}
	return sealed, err
}

// Publish puts a snapshot in the place of the one in a head that was read before the snapshot began, if w is still the writer.
func (l *Log) Publish(ctx context.Context, w *Writer, before Head, s Snapshot) error {
	published, err := l.write(ctx, 0, `
		UPDATE kestrel_logs SET snapshot = $4, tail_bytes = tail_bytes - CASE WHEN snapshot = $4 THEN 0 ELSE $5::bigint END
		WHERE name = $1 AND writer = $2 AND snapshot IN ($3, $4) AND next_snapshot = $6
		AND $7 = (SELECT count(*) FROM kestrel_snapshot_pieces WHERE log = $1 AND snapshot = $6)`,
		[]any{l.name, w.token, before.Manifest, s.Manifest, before.TailBytes, s.ID, s.Pieces})
	if err == nil && !published {
		return errors.New("the snapshot was not published: the database lacks a piece of it, or has another writer")
	}
	return err
}

// DropOtherPieces removes the pieces of all snapshots but the published one, which it is told, if w is still the writer.
// Call it before the next snapshot has any piece, but after that has begun, or else once it is published. A statement that finds w the writer cannot see the pieces of a later one.
func (l *Log) DropOtherPieces(ctx context.Context, w *Writer, published Snapshot) (err error) {
	const atOnce = 16
	for more := true; more && err == nil; {
		more, err = l.write(ctx, atOnce*PieceBytes, `
			DELETE FROM kestrel_snapshot_pieces WHERE log = $1 AND (snapshot, number) IN (
				SELECT snapshot, number FROM kestrel_snapshot_pieces WHERE log = $1 AND snapshot <> $4 LIMIT $5)
			AND EXISTS (SELECT FROM kestrel_logs WHERE name = $1 AND writer = $2 AND snapshot = $3)`,
			[]any{l.name, w.token, published.Manifest, published.ID, atOnce})
	}
	return err
}
