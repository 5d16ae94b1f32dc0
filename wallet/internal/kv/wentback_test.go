//go:build long || tooling

package kv

import (
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/wallet/internal/pglog"
)

func TestAServerThatCanHaveNoStandbyIsRefused(t *testing.T) {
	g := postgres.Start(t, 0)
	g.Primary.Exec(`ALTER SYSTEM SET max_wal_senders = 0`)
	g.Primary.Exec(`ALTER SYSTEM SET fsync = on`)
	g.Primary.Exec(`ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'`)
	g.Primary.Kill()
	g.Primary.Start()
	f := newFleet(t, g.Primary)
	f.database.OneServer = false
	if err := f.onFiles("a").MoveToDatabase(t.Context(), f.database); !errors.Is(err, pglog.ErrOneServer) {
		t.Fatalf("moving into a server whose commits wait for nobody gave %v", err)
	}
}

func TestARefillFromALongerHistoryOverwritesNoFileOfAnother(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	must(0, f.restore("forked"))
	backup, db := g.Backup(), f.lead("a")
	f.write(db, 2) // confirmed, and soon only in this file
	db.Close()
	backup.Start()
	forked, other := f.open("forked"), *f
	must(0, forked.UseDatabase(t.Context(), Database{backup.Address(), true}))
	must(0, forked.Lead(t.Context(), nil))
	other.want = make(map[string]string)
	other.write(forked, 5)
	forked.Close()
	backup.Exec(`CREATE DATABASE empty`)
	f.database = Database{backup.Address() + " dbname=empty", true}
	must(0, f.open("forked").MoveToDatabase(t.Context(), f.database))
	db = f.open("a")
	if err := db.UseDatabase(t.Context(), f.database); err != errRefilled {
		t.Errorf("a file with commits that the new log lacks gave %v", err)
	}
	f.compare(db)
}

func TestNoStandbyTakesOverADatabaseThatAFileHasFoundToBeBehind(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	must(0, f.restore("standby"))
	writer := f.lead("a")
	backup := g.Backup() // as a server that lags, and is promoted
	f.write(writer, 2)
	g.Primary.Kill()
	writer.Close()
	backup.Start()
	lagging := Database{backup.Address(), true}
	writer = f.open("a")
	writer.state.Database.Database = lagging
	if err := writer.Lead(t.Context(), func(error) {}); !errors.Is(err, ErrWentBack) {
		t.Fatalf("the file that is ahead gave %v", err)
	}
	standby := f.open("standby")
	standby.state.Database.Database = lagging
	if err := standby.Lead(t.Context(), func(error) {}); err == nil {
		t.Fatal("a standby became the writer without two confirmed commits, though the last writer had seen that they were gone")
	}
}

func TestADatabaseFromBeforeARefillHasGoneBackToo(t *testing.T) {
	g := postgres.Start(t, 0)
	f := newFleet(t, g.Primary)
	must(0, f.onFiles("a").MoveToDatabase(t.Context(), f.database))
	f.copy("a", "old")
	backup := g.Backup()
	g.Primary.Exec(`DROP TABLE kestrel_logs, kestrel_records, kestrel_snapshot_pieces`)
	must(0, f.open("a").MoveToDatabase(t.Context(), f.database))
	backup.Start()
	for _, name := range []string{"a", "old"} {
		db := f.open(name)
		db.state.Database.Address = backup.Address()
		if err := db.Lead(t.Context(), nil); err != ErrWentBack {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
