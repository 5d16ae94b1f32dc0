package kv

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Deleting runs of keys leaves pages empty until the commit, and bbolt's cursor stumbles on those.
func TestWritesAndScansAgreeWithAMap(t *testing.T) {
	const keys = 300
	key := func(i int) []byte { return fmt.Appendf(nil, "k%03d", i) }
	value, errRefused := make([]byte, 200), errors.New("refused")
	db, err := Create(filepath.Join(t.TempDir(), "db"), []byte("header"), func(*Tx) {})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	saved := map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.IntRange(0, keys)
		from, to, pivot := index.Draw(t, "from"), index.Draw(t, "to"), key(index.Draw(t, "pivot"))
		refuse, model := rapid.Bool().Draw(t, "refuse"), maps.Clone(saved)
		var all, above, below []string
		err := db.Update(func(tx *Tx) error {
			for i := min(from, to); i < max(from, to); i++ {
				if from < to {
					tx.Set(key(i), value)
					model[string(key(i))] = true
				} else {
					tx.Set(key(i), nil)
					delete(model, string(key(i)))
				}
			}
			for k := range tx.Ascend([]byte("k"), pivot[1:]) {
				above = append(above, string(k))
			}
			for k := range tx.Descend([]byte("k"), pivot[1:]) {
				below = append(below, string(k))
			}
			if refuse {
				return errRefused
			}
			return nil
		})
		if err == nil {
			saved = model
		}
		slices.Reverse(below)
		if all = slices.Sorted(maps.Keys(model)); (err != nil) != refuse || !slices.Equal(slices.Concat(below, above), all) {
			t.Fatalf("%v: got %v and %v, want %v", err, below, above, all)
		}
	})
}
