package kv

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// Runs of puts and deletes make deep trees, merge pages and collapse roots. This also guards an upgrade of bbolt.
func TestPagesThatBboltWroteAreNeverCalledDamaged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	f := must(createFile(filepath.Join(t.TempDir(), "file"), ""))
	defer f.Close()
	for round := range 200 {
		must(0, f.Update(func(tx *bolt.Tx) error {
			bucket := must(tx.CreateBucketIfNotExists(dataBucket))
			from, count, step, deleting := random.IntN(6000), 1+random.IntN(1<<random.IntN(12)), 1+random.IntN(2), random.IntN(2) == 0
			for i := from; i < from+count; i += step {
				key := fmt.Appendf(nil, "%06d%0150d", i, 0)
				if deleting {
					must(0, bucket.Delete(key))
				} else {
					must(0, bucket.Put(key, make([]byte, random.IntN(1<<random.IntN(12)))))
				}
			}
			return nil
		}))
		if err := f.checkPages(must(f.pages())); err != nil {
			t.Fatal(round, err)
		}
	}
}
