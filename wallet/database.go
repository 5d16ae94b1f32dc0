package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"

	"kestrel.example/kestrel/wallet/internal/kv"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

// A Database is a PostgreSQL database that keeps a store's log, in place of a mirror. The store's file is then only a copy,
// and other machines can have theirs. One of them at a time is the writer. docs/bank.md is the guide.
type Database struct {
	// Address is a connection string, such as "postgres://kestrel@db1,db2,db3/bank". It names every server that can become the primary.
	// The file remembers it, so keep a password out of it, in ~/.pgpass.
	Address string
	// OneServer accepts a database whose commits wait for no second server. That saves a server, and its round trip in each commit. It is off
	// because the loss of that one machine then loses money. Set it only for money of no value. See journal/log-in-postgresql.md.
	OneServer bool
}

var (
	// ErrHasWriter means that another instance has the store open, through its [Database].
	ErrHasWriter = pglog.ErrHasWriter
	// ErrDeposed means that an open store is no longer its database's writer, or cannot tell. Close it, and call [Follow].
	ErrDeposed = pglog.ErrDeposed
	// ErrWentBack means that a database lacks changes that a store's file has.
	ErrWentBack = kv.ErrWentBack
)

// Follow is [Open] for a standby. While the store's database has another writer, or is away, it keeps the file up to date, and tells
// standBy again and again why it waits. It returns once it has taken over. For a store that has no database it is just Open.
func Follow(ctx context.Context, path string, options Options, standBy func(why error)) (*Store, error) {
	db, seed, err := openFile(path, options.Passphrase)
	if err != nil {
		return nil, err
	}
	return start(ctx, path, db, seed, options, standBy)
}

func lead(ctx context.Context, db *kv.DB, options Options, standBy func(error)) error {
	if options.Mirror != "" || options.NoMirror {
		return errors.New("its log is in a database, which takes the place of a mirror")
	}
	if err := db.FinishChecks(); err != nil { // first, since that can take long
		return err
	}
	return db.Lead(ctx, standBy)
}

// MoveToDatabase moves the store at a path, with all its history, into a database. Its mirror is then out of date.
// A store that is in a database already is told the new address of that one, which must have all that its file has.
func MoveToDatabase(ctx context.Context, path, passphrase string, d Database) error {
	db, seed, err := openFile(path, passphrase)
	if err != nil {
		return err
	}
	defer db.Close()
	if db.HasDatabase() {
		return db.UseDatabase(ctx, kv.Database(d))
	}
	if _, err := start(ctx, path, db, seed, Options{}, nil); err != nil {
		return err
	}
	return db.MoveToDatabase(ctx, kv.Database(d))
}

// RefillDatabase is for a store whose database is lost, or has gone back. It begins the log again from the file, in a database that has none.
// The file must be the latest, and no other may go on with the old database. The store's turn shows either slip, and makes it stale.
func RefillDatabase(ctx context.Context, path, passphrase string, d Database) error {
	db, _, err := openFile(path, passphrase)
	if err != nil {
		return err
	}
	defer db.Close()
	if !db.HasDatabase() {
		return fmt.Errorf("%s has had no database, so there is none to refill", path)
	}
	return db.MoveToDatabase(ctx, kv.Database(d))
}

// RestoreFromDatabase makes a new file for a store that is in a database, from its recovery phrase. It does not disturb the writer.
func RestoreFromDatabase(ctx context.Context, path, phrase, passphrase string, d Database) error {
	db, _, err := createFile(path, phrase, Options{Passphrase: passphrase}, func(*kv.Tx) {})
	if err != nil {
		return err
	}
	if err = errors.Join(db.UseDatabase(ctx, kv.Database(d)), db.Close()); err != nil {
		os.Remove(path) // it holds nothing that the database lacks
	}
	if errors.Is(err, pglog.ErrNoLog) {
		return fmt.Errorf("%w: check the recovery phrase, and the database's name", err)
	}
	return err
}
