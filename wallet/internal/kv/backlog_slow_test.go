//go:build long || tooling

package kv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
)

// Commits sweep so little that the backlog lasts for many. The tree grows to three levels, and loses whole nodes.
func TestABackloggedStoreAgreesWithAMapThroughCrashes(t *testing.T) {
	lower(t, &sweepRows, 150)
	lower(t, &maxBacklogRows, 3000)
	random, path := rand.New(rand.NewPCG(1, 2)), newStore(t, "")
	db, model, backlogged := openStore(t, path), map[string]string{"first": "row"}, 0
	key := func(i int) string { return fmt.Sprintf("k%04d", i) }
	for round := range 120 {
		from, count, step, deleting := random.IntN(6000), 1<<random.IntN(12), 1+random.IntN(3), random.IntN(3) == 0
		must(0, db.UpdatePart("k", func(tx *Tx) error {
			for i := from; i < from+count; i += step {
				if got := tx.Get([]byte(key(i))); string(got) != model[key(i)] {
					t.Fatalf("round %d: %s is %q, want %q", round, key(i), got, model[key(i)])
				}
				if model[key(i)] = strconv.Itoa(round); deleting {
					delete(model, key(i))
				}
				tx.Set([]byte(key(i)), []byte(model[key(i)]))
			}
			return nil
		}))
		if !maps.Equal(contentsOf(db), model) {
			t.Fatalf("round %d: the store differs from the map", round)
		}
		if round%10 < 9 {
			continue
		}
		if db.state.LogStart != db.state.LogEnd {
			backlogged++
		}
		path = imageOf(t, path)
		salvaged, _, err := Salvage(path, testKeys())
		for key, want := range model {
			if string(salvaged[key]) != want {
				t.Fatalf("round %d: a salvage finds %q for %s, want %q: %v", round, salvaged[key], key, want, err)
			}
		}
		if db = openStore(t, path); !maps.Equal(contentsOf(db), model) {
			t.Fatalf("round %d: after a crash, the store differs from the map", round)
		}
	}
	must(0, errors.Join(db.Verify(), db.Close()))
	if db = openStore(t, path); backlogged < 6 || db.active.rows.Len() > 0 || !maps.Equal(contentsOf(db), model) {
		t.Errorf("%d crashes met a backlog; after closing, %d rows are not in place", backlogged, db.active.rows.Len())
	}
}
