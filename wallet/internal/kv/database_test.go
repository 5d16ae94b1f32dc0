//go:build long || tooling

package kv

import (
	"context"
	"crypto/aes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

// A fleet is the files of one store, and what it should hold.
type fleet struct {
	*testing.T
	dir      string
	keys     Keys
	database Database
	want     map[string]string
}

func newFleet(t *testing.T, server *postgres.Server) *fleet {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	c := must(chacha20poly1305.NewX(make([]byte, chacha20poly1305.KeySize)))
	keys := Keys{Rows: c, State: c, Mirror: c, Digest: fmt.Append(nil, rand.Uint64()), Names: must(aes.NewCipher(make([]byte, 32)))}
	return &fleet{t, t.TempDir(), keys, Database{server.Address(), true}, make(map[string]string)}
}

func (f *fleet) path(name string) string { return filepath.Join(f.dir, name) }

func (f *fleet) unlock([]byte) (Keys, error) { return f.keys, nil }

func (f *fleet) open(name string) *DB {
	db := must(Open(f.path(name), f.unlock))
	f.Cleanup(func() { db.Close() })
	return db
}

func (f *fleet) lead(name string) *DB {
	db := f.open(name)
	must(0, db.Lead(f.Context(), nil))
	return db
}

func (f *fleet) copy(from, to string) {
	must(0, os.WriteFile(f.path(to), must(os.ReadFile(f.path(from))), 0o600))
}

// onFiles makes a store with a mirror and some rows.
func (f *fleet) onFiles(name string) *DB {
	db := must(Create(f.path(name), []byte("header"), f.keys, func(tx *Tx) { tx.Set([]byte("first"), []byte("row")) }))
	f.want["first"] = "row"
	must(db.OpenMirror(f.path("mirror")))
	f.write(db, 3)
	return db
}

func (f *fleet) restore(name string) error {
	db := must(Create(f.path(name), []byte("another header"), f.keys, func(*Tx) {}))
	defer db.Close()
	return db.UseDatabase(f.Context(), f.database)
}

func (f *fleet) write(db *DB, commits int) {
	for range commits {
		must(0, db.Update(func(tx *Tx) error {
			for range 100 {
				key, value := fmt.Sprint("p", rand.N(5000)), strings.Repeat(fmt.Sprint("secret", rand.N(10)), 20*rand.N(5))
				if tx.Set([]byte(key), []byte(value)); value == "" {
					delete(f.want, key)
				} else {
					f.want[key] = value
				}
			}
			return nil
		}))
	}
}

func (f *fleet) compare(db *DB) {
	f.Helper()
	got := make(map[string]string)
	must(0, db.View(func(tx *Tx) error {
		for key, value := range tx.Ascend(nil, nil) {
			got[string(key)] = string(value)
		}
		return nil
	}))
	if must(0, db.Verify()); !maps.Equal(got, f.want) {
		f.Fatalf("the store has %d rows, which are not the %d that were written", len(got), len(f.want))
	}
}

func (f *fleet) snapshot(db *DB) {
	log := db.writer.Log()
	defer log.Close()
	must(0, db.snapshotIfDue(f.Context(), log))
}

func TestEveryFileOfADatabaseHasEveryCommitWhenItTakesOver(t *testing.T) {
	defer func(rows int, bytes int64, wait time.Duration) {
		sweepRows, leastTailBytes, snapshotInterval = rows, bytes, wait
	}(sweepRows, leastTailBytes, snapshotInterval)
	sweepRows, leastTailBytes, snapshotInterval = 200, 1, time.Millisecond // so that snapshots are taken, and meet a backlog
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "old")
	must(0, f.restore("b"))
	writer := f.lead("a")
	for _, name := range []string{"b", "a", "b"} {
		standby := f.open(name)
		if err := standby.Lead(t.Context(), nil); !errors.Is(err, pglog.ErrHasWriter) {
			t.Fatalf("beside a writer that lives, opening gave %v", err)
		}
		var both sync.WaitGroup
		both.Go(func() { must(0, standby.Lead(t.Context(), func(error) {})) })
		var snapshots sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		snapshots.Go(func() {
			writer.KeepSnapshots(ctx, func(err error) {
				if ctx.Err() == nil {
					t.Error(err)
				}
			})
		})
		f.write(writer, 80)
		stop()
		snapshots.Wait()
		f.snapshot(writer)
		writer.Close()
		both.Wait()
		writer = standby
		f.compare(writer)
	}
	g.Primary.Await(`SELECT count(DISTINCT snapshot) = 1 AND count(*) > 1 FROM kestrel_snapshot_pieces`)
	g.Primary.Await(`SELECT count(*) = 0 FROM (SELECT sealed FROM kestrel_records UNION ALL SELECT sealed FROM kestrel_snapshot_pieces) AS s WHERE position('secret' IN sealed) > 0`)
	writer.Close()

	// Neither a new file nor one that is far behind needs the early records.
	g.Primary.Exec(`UPDATE kestrel_records SET sealed = overlay(sealed PLACING 'xxxx' FROM 30) WHERE number BETWEEN 2 AND 100`)
	must(0, f.restore("new"))
	for _, name := range []string{"new", "old"} {
		db := f.lead(name)
		f.compare(db)
		f.write(db, 1)
		db.Close()
	}
}

func TestAChangedOrMissingRecordOrPieceIsNeverPassedOver(t *testing.T) {
	g := postgres.Start(t, 0)
	for _, harm := range []string{
		`UPDATE kestrel_records SET sealed = overlay(sealed PLACING 'xxxx' FROM 30) WHERE number = 3`,
		`DELETE FROM kestrel_records WHERE number = 3`,
		`DELETE FROM kestrel_records WHERE number = 4`,
		`UPDATE kestrel_records SET sealed = (SELECT sealed FROM kestrel_records WHERE number = 2) WHERE number = 3`,
		`UPDATE kestrel_snapshot_pieces SET sealed = overlay(sealed PLACING 'xxxx' FROM 30)`,
		`DELETE FROM kestrel_snapshot_pieces`,
		`UPDATE kestrel_logs SET snapshot = 'x'`,
	} {
		f := newFleet(t, g.Primary)
		must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
		db := f.lead("a")
		f.write(db, 3)
		db.Close()
		if g.Primary.Exec(harm); f.restore("b") == nil {
			t.Errorf("a file was restored after %s", harm)
		}
		g.Primary.Exec(`TRUNCATE kestrel_logs, kestrel_records, kestrel_snapshot_pieces`)
	}
}

func TestAFileShowsThatItsDatabaseWasPutBackAndCanRefillAnother(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	must(0, f.restore("behind"))
	f.copy("behind", "forked")
	backup, db := g.Backup(), f.lead("a")
	f.write(db, 2)
	db.Close()
	backup.Start()
	putBack := Database{backup.Address(), true}
	forked, other := f.open("forked"), *f
	must(0, forked.UseDatabase(t.Context(), putBack))
	must(0, forked.Lead(t.Context(), nil))
	other.want = make(map[string]string)
	other.write(forked, 5) // so the other history is now the longer
	db = f.open("a")
	db.state.Database.Database = putBack
	if err := db.Lead(t.Context(), nil); err != ErrWentBack {
		t.Fatalf("the file of the lost history gave %v", err)
	}
	db.Close()
	other.write(forked, 1) // which that file has not stopped
	forked.Close()

	if err := f.open("a").MoveToDatabase(t.Context(), putBack); err != pglog.ErrExists {
		t.Fatalf("refilling a database that has the log gave %v", err)
	}
	backup.Exec(`CREATE DATABASE empty`)
	f.database = Database{backup.Address() + " dbname=empty", true}
	must(0, f.open("a").MoveToDatabase(t.Context(), f.database))
	for _, name := range []string{"forked", "behind"} {
		if err := f.open(name).UseDatabase(t.Context(), f.database); err != errRefilled {
			t.Errorf("a file from before the refill gave %v", err)
		}
	}
	must(0, f.restore("new"))
	f.compare(f.lead("new"))
}

func TestARefillNeitherDropsWhatTheOldDatabaseHasNorLeavesItInUse(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "standby")
	db := f.lead("a")
	g.Primary.Exec(`CREATE DATABASE empty`)
	empty := Database{g.Address() + " dbname=empty", true}
	if err := f.open("standby").MoveToDatabase(t.Context(), empty); !errors.Is(err, pglog.ErrHasWriter) {
		t.Fatalf("a refill beside a writer that lives gave %v", err)
	}
	f.write(db, 1)
	db.Close()
	if err := f.open("standby").MoveToDatabase(t.Context(), empty); err != errFileIsBehind {
		t.Fatalf("a refill from a file that is behind gave %v", err)
	}
	must(0, f.open("a").MoveToDatabase(t.Context(), empty))
	if err := f.open("standby").Lead(t.Context(), nil); err != ErrWentBack {
		t.Errorf("the old database gave %v", err)
	}
	f.compare(f.lead("a"))
}

func TestAWriterEndsALogThatHasGoneBackBeneathIt(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "standby")
	f.write(f.lead("a"), 1)
	g.Primary.Exec(`DELETE FROM kestrel_records WHERE number > 1; UPDATE kestrel_logs SET last_number = 1, last_id = first_id, confirmed = 1`)
	if err := f.open("standby").Lead(t.Context(), func(error) {}); err != ErrWentBack {
		t.Errorf("the standby gave %v", err)
	}
	must(0, f.restore("new")) // so that the log is not lost if every file is
}

// failCommit makes one of the next commits of any file fail, before it lands or after.
func failCommit(number int, lands bool) (undo func() (failed bool)) {
	count := 0
	Commit = func(tx *bolt.Tx) error {
		if count++; count != number {
			return tx.Commit()
		} else if lands {
			tx.Commit()
		}
		return errors.New("the disk has failed")
	}
	return func() bool { Commit = (*bolt.Tx).Commit; return count >= number }
}

func TestAMoveThatIsCutShortLosesNothingAndLeavesOneHistory(t *testing.T) {
	g := postgres.Start(t, 0)
	for step, failed := 2, true; failed; step++ {
		f := newFleet(t, g.Primary)
		f.onFiles("a").Close()
		f.copy("a", "before")
		db := f.open("a")
		must(db.OpenMirror(""))
		undo := failCommit(step/2, step%2 == 1)
		err := db.MoveToDatabase(t.Context(), f.database)
		if failed = undo(); failed == (err == nil) {
			t.Fatalf("at step %d the move gave %v", step, err)
		}
		if db = f.open("a"); !db.HasDatabase() {
			must(db.OpenMirror(""))
			must(0, db.MoveToDatabase(t.Context(), f.database))
		}
		db.Close()
		db = f.lead("a")
		f.compare(db)
		db.Close()
		must(0, f.restore("b"))
		f.compare(f.lead("b"))
		for _, note := range must(filepath.Glob(f.path("*.current"))) { // as on another machine
			must(0, os.Remove(note))
		}
		if _, err := f.open("before").OpenMirror(""); err == nil || !strings.Contains(err.Error(), databaseAsMirror) {
			t.Errorf("at step %d, an old copy and the old mirror gave %v", step, err)
		}
	}
}

func TestAFileWhoseOwnWriteFailsCatchesUpFromItsDatabase(t *testing.T) {
	f := newFleet(t, postgres.Start(t, 0).Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	db, undo := f.lead("a"), failCommit(1, false)
	f.want["last"] = "row"
	err := db.Update(func(tx *Tx) error { tx.Set([]byte("last"), []byte("row")); return nil })
	if undo(); !errors.Is(err, ErrUncertain) {
		t.Errorf("the update gave %v", err)
	}
	db.Close()
	db = f.lead("a")
	f.compare(db)

	err = db.store.Update(func(tx *bolt.Tx) error {
		key, _ := tx.Bucket(dataBucket).Cursor().First()
		return tx.Bucket(dataBucket).Delete(key)
	})
	must(0, errors.Join(err, db.Close()))
	if _, err := Open(f.path("a"), f.unlock); !errors.Is(err, ErrDamaged) || !errors.Is(MendStore(f.path("a"), f.unlock), ErrMended) {
		t.Fatalf("a damaged file gave %v, or was not mended", err)
	}
	f.compare(f.lead("a"))
}

func TestAWriterThatHasBeenReplacedAnswersNothing(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	db := f.lead("a")
	g.Primary.Exec(`UPDATE kestrel_logs SET writer = 'another'`)
	if err := db.Update(func(tx *Tx) error { tx.Set([]byte("late"), []byte("row")); return nil }); !errors.Is(err, ErrStopped) {
		t.Errorf("its update gave %v", err)
	}
	db.Close()
	db = f.lead("a") // once the other has been silent
	f.compare(db)
	g.Primary.Exec(`UPDATE kestrel_logs SET writer = 'another'`)
	for db.Err() == nil {
		g.Primary.Await(`SELECT true`)
	}
	nothing := func(*Tx) error { return nil }
	for _, err := range []error{db.View(nothing), db.ViewPart("p", nothing), db.CheckWritable()} {
		if !errors.Is(err, pglog.ErrDeposed) {
			t.Errorf("a read gave %v", err)
		}
	}
}

func TestAStandbyTakesOverFromAWriterWhoseDiskHangs(t *testing.T) {
	f := newFleet(t, postgres.Start(t, 0).Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "b")
	writer, standby, hangs, goesOn := f.lead("a"), f.open("b"), make(chan bool), make(chan bool)
	defer func(wait time.Duration) { stuckAfter, Commit = wait, (*bolt.Tx).Commit }(stuckAfter)
	stuckAfter, Commit = 2*time.Second, func(tx *bolt.Tx) error {
		if tx.DB() == writer.store.DB {
			close(hangs)
			<-goesOn
		}
		return tx.Commit()
	}
	f.want["last"] = "row"
	updated := make(chan error)
	go func() {
		updated <- writer.Update(func(tx *Tx) error { tx.Set([]byte("last"), []byte("row")); return nil })
	}()
	<-hangs
	must(0, standby.Lead(t.Context(), func(error) {}))
	f.compare(standby)
	if close(goesOn); !errors.Is(<-updated, ErrUncertain) {
		t.Error("the old writer's update, which is saved, does not say that it may be")
	}
}

func TestAStandbyEndsWithItsContext(t *testing.T) {
	f := newFleet(t, postgres.Start(t, 0).Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "b")
	writer := f.lead("a")
	ctx, cancel := context.WithCancel(t.Context())
	if err := f.open("b").Lead(ctx, func(error) { cancel() }); err != context.Canceled {
		t.Errorf("it gave %v", err)
	}
	f.write(writer, 1)
}
