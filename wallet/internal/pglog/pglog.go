// Package pglog keeps a log of records, and a snapshot of it, in PostgreSQL. It sees only sealed bytes.
//
//   - A log has at most one [Writer]. Every write of that writer names it and changes the log's one row, so a claim and an append exclude each other.
//   - A write counts only once its own commit has been reported as safe on a second server. To read a write back shows nothing, since a server
//     shows a commit that it has not replicated. So a write whose answer is lost is made again, and each is written so that a repeat is harmless.
//   - For the same reason a follower reads only the records that a writer has since confirmed.
//   - Whoever has a confirmed record beyond the log's end has found that the database went back, and ends the log, so that it never has a writer again.
//   - A writer has a lease, which ends before another can claim the log. Only its reads of its own copy depend on that, and so on clocks.
//
// See journal/log-in-postgresql.md.
package pglog

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var (
	// ErrNoLog means that the database has no log of that name.
	ErrNoLog = errors.New("the database does not have this wallet")
	// ErrExists means that the database has another log of that name.
	ErrExists = errors.New("the database already has a wallet with this recovery phrase")
	// ErrHasWriter means that the log cannot be claimed yet.
	ErrHasWriter = errors.New("another instance is the wallet's writer")
)

// Released programs may meet these tables, so add to them, and change nothing.
const tables = `
CREATE TABLE IF NOT EXISTS kestrel_logs (
	name           text PRIMARY KEY,
	first_id       bytea NOT NULL,
	is_ended       boolean NOT NULL DEFAULT false,          -- it lacks confirmed records, or has been replaced
	writer         text,
	beat           uuid NOT NULL DEFAULT gen_random_uuid(), -- new at each of the writer's writes
	last_number    bigint NOT NULL,
	last_id        bytea NOT NULL,
	confirmed      bigint NOT NULL,                         -- the records up to this one are on a second server
	snapshot       bytea NOT NULL,                          -- its manifest
	next_snapshot  text,                                    -- the only one that may take its place
	tail_bytes     bigint NOT NULL DEFAULT 0                -- of the records after the snapshot
);
CREATE TABLE IF NOT EXISTS kestrel_records (
	log text, number bigint, id bytea NOT NULL, sealed bytea NOT NULL, PRIMARY KEY (log, number)
);
CREATE TABLE IF NOT EXISTS kestrel_snapshot_pieces (
	log text, snapshot text, number bigint, sealed bytea NOT NULL, PRIMARY KEY (log, snapshot, number)
)`

// A Position names a record. Its ID tells apart two histories of the same length.
type Position struct {
	Number uint64
	ID     []byte
}

// A Log is a connection to one log, which need not exist yet. It is for one goroutine at a time.
type Log struct {
	name string
	*session

	// These are from the last [Log.Head].
	firstID   []byte
	beat      string
	beatConn  *pgx.Conn
	beatSince time.Time
}

// Open does not connect yet. The address is a connection string of PostgreSQL's, and may name several servers.
// Unless oneServer is set, every call fails with [ErrOneServer] if the database would commit without a second.
func Open(address string, oneServer bool, name string) (*Log, error) {
	servers, err := parseServers(address)
	if err != nil {
		return nil, err
	}
	return &Log{name: name, session: &session{servers: servers, oneServer: oneServer}}, nil
}

// Another returns a second connection to the log.
func (l *Log) Another() *Log {
	return &Log{name: l.name, firstID: l.firstID, session: &session{servers: l.servers, oneServer: l.oneServer}}
}

// Prepare makes the tables if need be. It fails with [ErrExists] if there is a log.
func (l *Log) Prepare(ctx context.Context) error {
	if _, err := l.Head(ctx); err == nil {
		return ErrExists
	} else if !errors.Is(err, ErrNoLog) {
		return err
	}
	return l.do(ctx, 0, func(ctx context.Context, c *pgx.Conn) error {
		_, err := c.Exec(ctx, tables)
		return err
	})
}

// Create begins the log with a snapshot, whose pieces must have been saved. A repeat succeeds.
func (l *Log) Create(ctx context.Context, first Position, s Snapshot) error {
	var exists bool
	_, err := l.write(ctx, 0, `
		WITH log AS (
			INSERT INTO kestrel_logs (name, first_id, last_number, last_id, confirmed, snapshot) SELECT $1, $3, $2, $3, $2, $4
			WHERE $6 = (SELECT count(*) FROM kestrel_snapshot_pieces WHERE log = $1 AND snapshot = $5)
			ON CONFLICT (name) DO NOTHING RETURNING name),
		first AS (INSERT INTO kestrel_records SELECT name, $2, $3, '' FROM log)
		SELECT EXISTS (SELECT FROM log) OR EXISTS (SELECT FROM kestrel_logs WHERE name = $1)`,
		[]any{l.name, first.Number, first.ID, s.Manifest, s.ID, s.Pieces}, &exists)
	if err != nil {
		return err
	} else if !exists {
		return ErrPiecesLost
	}
	isOurs, err := l.hasSettled(ctx, first)
	if err == nil && !isOurs {
		return ErrExists
	}
	return err
}

// A Head is where a log stands.
type Head struct {
	Last Position
	// Confirmed is the number of the last record that a follower may read.
	Confirmed uint64
	// Manifest is that of the snapshot. TailBytes is the size of the records after that.
	Manifest  []byte
	TailBytes int64
	// IsFree says that the log has no writer, or one that has been silent for longer than its lease.
	IsFree bool
	// IsEnded says that it can be read, but never claimed: see [Log.EndIfBefore].
	IsEnded bool
	// WriterLives says that a writer has written since the last call.
	WriterLives bool
}

// Head returns where the log stands. Call it often, since a writer's silence is timed from one call to another.
func (l *Log) Head(ctx context.Context) (h Head, _ error) {
	var beat string
	var hasWriter, isSafe bool
	asked := time.Now()
	err := l.do(ctx, 0, func(ctx context.Context, c *pgx.Conn) error {
		if err := c.QueryRow(ctx, l.safetyQuery()).Scan(&isSafe); err != nil {
			return err
		} else if !isSafe {
			return ErrOneServer
		}
		return c.QueryRow(ctx, `SELECT last_number, last_id, confirmed, snapshot, tail_bytes, is_ended, first_id, beat::text, writer IS NOT NULL FROM kestrel_logs WHERE name = $1`, l.name).
			Scan(&h.Last.Number, &h.Last.ID, &h.Confirmed, &h.Manifest, &h.TailBytes, &h.IsEnded, &l.firstID, &beat, &hasWriter)
	})
	const undefinedTable = "42P01"
	if refusal, _ := errors.AsType[*pgconn.PgError](err); errors.Is(err, pgx.ErrNoRows) || refusal != nil && refusal.Code == undefinedTable {
		return Head{}, ErrNoLog
	} else if err != nil {
		return Head{}, err
	}
	if beat != l.beat {
		h.WriterLives, l.beat, l.beatSince = hasWriter && l.beat != "", beat, time.Now()
	}
	if l.conn != l.beatConn { // the database may have been away, and the writer knows best whether it has come back whole
		l.beatConn, l.beatSince = l.conn, time.Now()
	}
	h.IsFree = !hasWriter || asked.Sub(l.beatSince) >= silenceBeforeClaim
	return h, nil
}

// EndIfBefore ends the log that the last [Log.Head] found, and its writer, if its last record comes before some number.
func (l *Log) EndIfBefore(ctx context.Context, number uint64) (ended bool, _ error) {
	return l.write(ctx, 0, `UPDATE kestrel_logs SET is_ended = true, writer = NULL WHERE name = $1 AND first_id = $2 AND last_number < $3`, []any{l.name, l.firstID, number})
}

const hasQuery = `EXISTS (SELECT FROM kestrel_records WHERE log = $1 AND number = $2 AND id = $3)`

// Has reports whether a record is in the log.
func (l *Log) Has(ctx context.Context, at Position) (has bool, _ error) {
	err := l.read(ctx, `SELECT `+hasQuery, []any{l.name, at.Number, at.ID}, &has)
	if err != nil || has {
		return has, err
	}
	return l.hasSettled(ctx, at)
}

// hasSettled asks within a write. A primary that has been replaced still answers reads, but can commit nothing.
func (l *Log) hasSettled(ctx context.Context, at Position) (has bool, _ error) {
	_, err := l.write(ctx, 0, `WITH log AS (UPDATE kestrel_logs SET confirmed = confirmed WHERE name = $1) SELECT `+hasQuery, []any{l.name, at.Number, at.ID}, &has)
	return has && err == nil, err
}

// Records returns the next few confirmed records after a position, up to a number. It returns none only if the log lacks them.
func (l *Log) Records(ctx context.Context, after Position, upTo uint64) ([][]byte, error) {
	sealed, err := l.records(ctx, after.Number, upTo)
	if err != nil || len(sealed) > 0 {
		return sealed, err
	} else if has, err := l.hasSettled(ctx, after); !has {
		return nil, err
	}
	return l.records(ctx, after.Number, upTo)
}

func (l *Log) records(ctx context.Context, after, upTo uint64) (sealed [][]byte, _ error) {
	const mostRecords, usualBytes = 4096, 8 << 20
	err := l.do(ctx, usualBytes, func(ctx context.Context, c *pgx.Conn) (err error) {
		rows, _ := c.Query(ctx, `
			SELECT sealed FROM (
				SELECT number, sealed, sum(octet_length(sealed)) OVER (ORDER BY number) - octet_length(sealed) AS before
				FROM kestrel_records WHERE log = $1 AND number > $2 AND number <= least($3, (SELECT confirmed FROM kestrel_logs WHERE name = $1))
			) AS next WHERE before < $4 ORDER BY number`, l.name, after, min(upTo, after+mostRecords), usualBytes)
		sealed, err = pgx.CollectRows(rows, pgx.RowTo[[]byte])
		return err
	})
	return sealed, err
}

// Exceeds reports whether the records after one number, up to another, have more than so many bytes. It may say so of very many small ones too.
func (l *Log) Exceeds(ctx context.Context, after, upTo uint64, bytes int64) (exceeds bool, _ error) {
	const mostCounted = 100_000
	if upTo > after+mostCounted {
		return true, nil
	}
	err := l.read(ctx, `SELECT coalesce(sum(octet_length(sealed)), 0) > $4 FROM kestrel_records WHERE log = $1 AND number > $2 AND number <= $3`, []any{l.name, after, upTo, bytes}, &exceeds)
	return exceeds, err
}
