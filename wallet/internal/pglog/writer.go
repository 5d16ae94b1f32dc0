package pglog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
)

const (
	renewInterval = 250 * time.Millisecond
	// A lease runs from before a write is sent, and another's wait from after it has read that write. The difference allows for the clocks' rates.
	lease, silenceBeforeClaim = 1500 * time.Millisecond, 2 * time.Second
)

// ErrDeposed is true of every error that ends a writer. Only the next writer knows whether the append that met it is in the log.
var ErrDeposed = errors.New("this instance is no longer the wallet's writer")

var errRefused = errors.New("another has taken over, or the database has been put back")

// A Writer may append to a log until it fails or is closed. It renews its lease in the background.
type Writer struct {
	token    string
	appends  *Log
	life     context.Context
	end      context.CancelCauseFunc
	renewing sync.WaitGroup

	mu        sync.Mutex
	last      Position
	leaseFrom time.Time
	renewed   chan struct{} // closed and replaced whenever leaseFrom moves
}

// Claim makes the caller the writer, if the last [Log.Head] found the log free and nobody has written since. If not, it gives [ErrHasWriter].
// Every record is then confirmed, up to [Writer.Last].
func (l *Log) Claim(ctx context.Context) (*Writer, error) {
	w := &Writer{token: rand.Text(), appends: l.Another(), renewed: make(chan struct{})}
	claimed, err := l.write(ctx, 0, `
		UPDATE kestrel_logs SET writer = $2, beat = gen_random_uuid()
		WHERE name = $1 AND NOT is_ended AND (writer = $2 OR beat = $3::text::uuid AND (writer IS NULL OR $4)) RETURNING last_number, last_id`,
		[]any{l.name, w.token, l.beat, time.Since(l.beatSince) >= silenceBeforeClaim}, &w.last.Number, &w.last.ID)
	if err != nil {
		return nil, err
	} else if !claimed {
		return nil, ErrHasWriter
	}
	w.life, w.end = context.WithCancelCause(context.Background())
	renewals := l.Another()
	if err := w.renew(renewals); err != nil {
		renewals.Close()
		return nil, err
	}
	w.renewing.Go(func() {
		defer renewals.Close()
		for sleep.For(w.life, renewInterval) {
			w.renew(renewals)
		}
	})
	return w, nil
}

// Last returns the end of the log.
func (w *Writer) Last() Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

// Err returns why the writer has ended, or nil.
func (w *Writer) Err() error { return context.Cause(w.life) }

// Append returns once the next record is safe. It is for one goroutine at a time.
func (w *Writer) Append(id, sealed []byte) error {
	last := w.Last()
	err := w.write(w.appends, len(sealed), `
		WITH log AS (
			UPDATE kestrel_logs SET beat = gen_random_uuid(), confirmed = greatest(confirmed, $3::bigint), last_number = $3 + 1, last_id = $5,
				tail_bytes = tail_bytes + CASE WHEN last_id = $5 THEN 0 ELSE octet_length($6::bytea) END
			WHERE name = $1 AND writer = $2 AND last_id IN ($4, $5) RETURNING name),
		record AS (INSERT INTO kestrel_records SELECT name, $3 + 1, $5, $6 FROM log
			ON CONFLICT (log, number) DO UPDATE SET id = NULL WHERE kestrel_records.id <> $5) -- which fails, if another record has the number
		SELECT FROM log`, last.Number, last.ID, id, sealed)
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.last = Position{last.Number + 1, id}
	}
	return err
}

func (w *Writer) renew(l *Log) error {
	return w.write(l, 0, `
		UPDATE kestrel_logs SET beat = gen_random_uuid(), confirmed = greatest(confirmed, $3)
		WHERE name = $1 AND writer = $2 AND last_number >= $3`, w.Last().Number)
}

// write runs a statement whose first arguments are the log's name and the writer's token. It renews the lease, or else ends the writer.
func (w *Writer) write(l *Log, bytes int, statement string, args ...any) error {
	done, err := l.write(w.life, bytes, statement, append([]any{l.name, w.token}, args...))
	if err == nil && !done {
		w.Resign(errRefused)
		l.EndIfBefore(context.Background(), w.Last().Number) // at once, before a standby can claim; if this fails, the file does it when it is next opened
		return w.Err()
	} else if err != nil {
		w.Resign(err)
		return w.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.lastSent.After(w.leaseFrom) {
		close(w.renewed)
		w.leaseFrom, w.renewed = l.lastSent, make(chan struct{})
	}
	return nil
}

// AwaitLease returns nil at a moment when no other writer can have begun. So whatever the caller has read by then was the latest.
func (w *Writer) AwaitLease() error {
	for {
		w.mu.Lock()
		from, renewed := w.leaseFrom, w.renewed
		w.mu.Unlock()
		holds := time.Since(from) < lease && time.Since(from.Round(0)) < lease // the monotonic clock stops while a machine is suspended
		if err := w.Err(); err != nil || holds {
			return err
		}
		select {
		case <-renewed:
		case <-w.life.Done():
		}
	}
}

// Resign ends the writer at once, so that another can claim the log when its lease has run out.
func (w *Writer) Resign(why error) { w.end(fmt.Errorf("%w: %w", ErrDeposed, why)) }

// Close ends the writer, and frees the log if it can, so that the next need not wait. No append may be under way.
func (w *Writer) Close() {
	w.Resign(errors.New("it has been closed"))
	w.renewing.Wait()
	defer w.appends.Close()
	ctx, cancel := context.WithTimeout(context.Background(), silenceBeforeClaim)
	defer cancel()
	w.appends.write(ctx, 0, `
		UPDATE kestrel_logs SET writer = NULL, beat = gen_random_uuid(), confirmed = greatest(confirmed, least($3, last_number))
		WHERE name = $1 AND writer = $2`, []any{w.appends.name, w.token, w.Last().Number})
}

// Log returns a new connection to the writer's log.
func (w *Writer) Log() *Log { return w.appends.Another() }
