//go:build long || race

package wallet_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet/internal/kv"
)

func TestTornCommitsLoseNoCoin(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	for round := range 400 {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1+rand.N(40), 100))
		commits, funded := 0, l.supply()
		var path string
		var torn []byte
		kv.Commit = func(tx *bolt.Tx) error {
			if commits++; commits <= round%4 {
				return tx.Commit()
			}
			path = tx.DB().Path()
			before := must(os.ReadFile(path))
			check(tx.Commit())
			torn = tear(before, must(os.ReadFile(path)))
			return errLost
		}
		w.Pay(t.Context(), l, stranger, 30)
		kv.Commit = (*bolt.Tx).Commit
		mirror := w.store.Mirror()
		check(errors.Join(w.Close(), os.WriteFile(path, torn, 0o600)))
		if round/4%2 == 0 {
			w = open(t, w.path)
		} else {
			w = restore(t, mirror)
		}
		check(w.Resume(t.Context(), l))
		wantBalance(t, l, w, funded-heldBy(l, stranger))
		check(w.Close())
	}
}
