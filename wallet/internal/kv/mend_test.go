package kv

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

func TestAFileOfAnySizeIsMended(t *testing.T) {
	lower(t, &scavengedBytes, 16<<10)
	testMend(t, 1<<20)
}

// testMend damages a store, and then its mirror, and gives each a length.
func testMend(t *testing.T, bytes int64) {
	const rows = 500
	mirror := filepath.Join(t.TempDir(), "mirror")
	store := newStore(t, mirror)
	must(0, use(store, "", fill(rows)))
	for path, name := range map[string][]byte{store: dataBucket, mirror: logBucket} {
		file := must(bolt.Open(path, 0o600, nil))
		err := file.Update(func(tx *bolt.Tx) error {
			first, _ := tx.Bucket(name).Cursor().First()
			return tx.Bucket(name).Delete(first)
		})
		must(0, errors.Join(err, file.Close(), os.Truncate(path, bytes)))
		newFile(path, "").suspect()
		if err := openLarge(store); !errors.Is(err, ErrMended) {
			t.Fatalf("opening gives %v", err)
		}
		must(0, openLarge(store, func(db *DB) error {
			if got := len(contentsOf(db)); got != rows+1 {
				t.Errorf("it has %d rows", got)
			}
			return nil
		}))
	}
}
