package kv

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"
	"pgregory.net/rapid"
)

// Deleting runs of keys leaves pages empty until the commit, and a scan must get past those.
func TestWritesAndScansAgreeWithAMap(t *testing.T) {
	const keys = 300
	key := func(i int) []byte { return fmt.Appendf(nil, "k%03d", i) }
	value, errRefused := make([]byte, 200), errors.New("refused")
	c := must(chacha20poly1305.NewX(make([]byte, chacha20poly1305.KeySize)))
	db, err := Create(filepath.Join(t.TempDir(), "db"), []byte("header"), Keys{Rows: c, State: c, Mirror: c}, func(*Tx) {})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	saved := map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.IntRange(0, keys)
		from, to, pivot := index.Draw(t, "from"), index.Draw(t, "to"), key(index.Draw(t, "pivot"))
		refuse, model := rapid.Bool().Draw(t, "refuse"), maps.Clone(saved)
		var got []string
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
				got = append(got, string(k))
			}
			if refuse {
				return errRefused
			}
			return nil
		})
		if err == nil {
			saved = model
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(k string) bool { return k < string(pivot) })
		if (err != nil) != refuse || !slices.Equal(got, want) {
			t.Fatalf("%v: got %v, want %v", err, got, want)
		}
		if err := db.Verify(); err != nil {
			t.Fatal(err)
		}
	})
}
