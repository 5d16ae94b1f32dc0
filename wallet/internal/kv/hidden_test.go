package kv

import (
	"bytes"
	"crypto/aes"
	"fmt"
	"maps"
	"os"
	"testing"
)

func hideKeys(t *testing.T) { lower(t, &testNames, must(aes.NewCipher(make([]byte, 32)))) }

func fill(rows int) func(*DB) error {
	return func(db *DB) error {
		return db.Update(func(tx *Tx) error {
			for i := range rows {
				tx.Set(fmt.Appendf(nil, "private %05d", i), []byte("row"))
			}
			return nil
		})
	}
}

func TestARewriteHidesEveryKeyAndKeepsTheBacklog(t *testing.T) {
	lower(t, &sweepRows, 2000)
	path := newStore(t, "")
	db := openStore(t, path)
	must(0, fill(5000)(db))
	must(0, db.Update(func(tx *Tx) error { tx.Set([]byte("first"), nil); return nil }))
	rows := contentsOf(db)
	if hideKeys(t); db.state.LogStart == db.state.LogEnd {
		t.Fatal("there is no backlog")
	}
	must(0, db.Rewrite([]byte("another"), testKeys()))
	if !maps.Equal(contentsOf(openStore(t, path)), rows) || bytes.Contains(must(os.ReadFile(path)), []byte("private")) {
		t.Error("the copy has other rows, or shows their keys")
	}
}
