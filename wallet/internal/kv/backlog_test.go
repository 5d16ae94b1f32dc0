package kv

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
)

func lower[T any](t *testing.T, limit *T, to T) {
	usual := *limit
	*limit = to
	t.Cleanup(func() { *limit = usual })
}

func openStore(t *testing.T, path string) *DB {
	db := must(Open(path, func([]byte) (Keys, error) { return testKeys(), nil }))
	t.Cleanup(func() { db.Close() })
	return db
}

// imageOf returns a copy of a store, as a crash would leave it.
func imageOf(t *testing.T, path string) string {
	image := filepath.Join(t.TempDir(), "image")
	must(0, os.WriteFile(image, must(os.ReadFile(path)), 0o600))
	return image
}

func contentsOf(db *DB) map[string]string {
	all := map[string]string{}
	must(0, db.View(func(tx *Tx) error {
		for key, value := range tx.Ascend(nil, nil) {
			all[string(key)] = string(value)
		}
		return nil
	}))
	return all
}

// Each write falls in a section of its own, which is the most that a sweep can cost.
func TestScatteredWritesKeepTheBacklogWithinItsBound(t *testing.T) {
	const keys, writes = 10_000, 50
	db := openStore(t, newStore(t, ""))
	write := func(first, step int) {
		must(0, db.Update(func(tx *Tx) error {
			for i := first; i < keys; i += step {
				tx.Set(fmt.Appendf(nil, "k%04d", i), []byte("paid"))
			}
			return nil
		}))
	}
	lower(t, &sweepRows, 1)
	lower(t, &maxBacklogRows, 100)
	write(0, 1)
	for round := range 30 {
		if write(round*37%(keys/writes), keys/writes); db.backlog() > maxBacklogRows+writes {
			t.Fatalf("after %d commits, %d rows are not in place", round+1, db.backlog())
		}
	}
}

// Each update moves a part's one row to the next key, and counts itself in a part that all share. No view may see half of one.
func TestUpdatesOfDifferentPartsLoseNothing(t *testing.T) {
	const parts, updates = 100, 20
	lower(t, &sweepRows, 70)
	mirror := filepath.Join(t.TempDir(), "mirror")
	db := openStore(t, newStore(t, mirror))
	must(db.OpenMirror(""))
	number := func(text []byte) int { n, _ := strconv.Atoi(string(text)); return n }
	check := func(tx *Tx) error {
		total := 0
		for _, value := range tx.Ascend([]byte("r"), nil) {
			total += number(value)
		}
		if counted := number(tx.Get([]byte("total"))); total != counted {
			return fmt.Errorf("the rows add up to %d, and %d updates were counted", total, counted)
		}
		return nil
	}
	var callers sync.WaitGroup
	for p := range parts {
		callers.Go(func() {
			name := fmt.Sprintf("r%03d/", p)
			for i := range updates {
				err := db.UpdatePart(name, func(tx *Tx) error {
					for _, key := range slices.Collect(maps.Keys(keysUnder(tx, name))) {
						tx.Set([]byte(key), nil)
					}
					tx.Set(fmt.Append(nil, name, i), fmt.Append(nil, i+1))
					tx.Also("total")
					tx.Set([]byte("total"), fmt.Append(nil, number(tx.Get([]byte("total")))+1))
					if i == p {
						tx.Alone()
						return check(tx)
					}
					return nil
				})
				if err == nil && i%5 == 0 {
					err = db.View(check)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	want := contentsOf(db)
	must(0, db.Close())
	must(0, restoreFrom(t, mirror, func(restored *DB) error {
		if want["total"] != fmt.Sprint(parts*updates) || !maps.Equal(contentsOf(restored), want) {
			t.Errorf("%s updates were counted, or the mirror restores something else", want["total"])
		}
		return nil
	}))
}

func keysUnder(tx *Tx, prefix string) map[string]bool {
	keys := map[string]bool{}
	for key := range tx.Ascend([]byte(prefix), nil) {
		keys[string(key)] = true
	}
	return keys
}

// A caller who saw a write that is not saved could report a payment that a crash then takes away.
func TestNoReadReturnsBeforeWhatItSawIsSaved(t *testing.T) {
	defer func() { Commit = (*bolt.Tx).Commit }()
	for name, read := range map[string]func(*DB, func(*Tx) error) error{
		"view": (*DB).View, "update": (*DB).Update, "part": func(db *DB, do func(*Tx) error) error { return db.ViewPart("p", do) },
	} {
		Commit = (*bolt.Tx).Commit
		db, seen, result := openStore(t, newStore(t, "")), make(chan bool), make(chan error)
		Commit = func(*bolt.Tx) error {
			go func() { result <- read(db, func(tx *Tx) error { seen <- tx.Get([]byte("p")) != nil; return nil }) }()
			if !<-seen {
				t.Errorf("the %s did not see the write", name)
			}
			return errCrash
		}
		db.UpdatePart("p", func(tx *Tx) error { tx.Set([]byte("p"), []byte("paid")); return nil })
		if <-result == nil {
			t.Errorf("the %s succeeded", name)
		}
	}
}

func TestALargeStoreOpensUnreadAndFindsDamageWhereItReads(t *testing.T) {
	path := newStore(t, "")
	must(0, use(path, "", func(db *DB) error {
		return db.Update(func(tx *Tx) error {
			for i := range 3000 {
				tx.Set(fmt.Appendf(nil, "k%04d", i), []byte("paid"))
			}
			return nil
		})
	}))
	file := must(bolt.Open(path, 0o600, nil))
	must(0, errors.Join(file.Update(func(tx *bolt.Tx) error { return tx.Bucket(dataBucket).Delete([]byte("k1500")) }), file.Close()))
	lower(t, &maxCheckedBytes, 0)
	db := openStore(t, path)
	for key, want := range map[string]error{"k0100": nil, "k1500": ErrDamaged, "k2900": nil} {
		if err := db.View(func(tx *Tx) error { tx.Get([]byte(key)); return nil }); !errors.Is(err, want) {
			t.Errorf("reading %s gives %v", key, err)
		}
	}
	for _, err := range []error{db.View(func(tx *Tx) error { keysUnder(tx, "k"); return nil }), db.Verify()} {
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("reading everything gives %v", err)
		}
	}
}

func TestALogWithAnotherCopysRecordIsDamage(t *testing.T) {
	lower(t, &sweepRows, 1)
	first := newStore(t, "")
	var images []string
	for _, path := range []string{first, imageOf(t, first)} {
		must(0, openStore(t, path).Update(func(tx *Tx) error {
			tx.Set([]byte("a"), []byte(path))
			tx.Set([]byte("b"), []byte(path))
			return nil
		}))
		images = append(images, imageOf(t, path))
	}
	ours, theirs := must(bolt.Open(images[0], 0o600, nil)), must(bolt.Open(images[1], 0o600, nil))
	must(0, theirs.View(func(from *bolt.Tx) error {
		return ours.Update(func(to *bolt.Tx) error { return from.Bucket(recentBucket).ForEach(to.Bucket(recentBucket).Put) })
	}))
	must(0, errors.Join(ours.Close(), theirs.Close()))
	wantError(t, use(images[0], ""), "another copy's")
}

// The name of a first part can come from a stranger. If it took a second part's lock, these three would wait for one another.
func TestAPartThatIsNamedLikeASecondOneHoldsUpNothing(t *testing.T) {
	db, nothing, done := openStore(t, newStore(t, "")), func(*Tx) error { return nil }, make(chan error, 3)
	go func() {
		done <- db.UpdatePart("ann", func(tx *Tx) error {
			go func() { done <- db.Update(nothing) }()
			for db.alone.TryRLock() {
				db.alone.RUnlock()
			}
			go func() { done <- db.ViewPart("total", nothing) }()
			time.Sleep(20 * time.Millisecond)
			tx.Also("total")
			return nil
		})
	}()
	for range 3 {
		select {
		case err := <-done:
			must(0, err)
		case <-time.After(20 * time.Second):
			t.Fatal("the store hangs")
		}
	}
}
