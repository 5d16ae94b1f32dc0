//go:build long || tooling

package wallet_test

import (
	"testing"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

func TestAKeyPaysOnceWhicheverWriteFails(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	for failing := range 5 {
		for _, lands := range []bool{false, true} {
			l, w := newLedger(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 2, 50))
			commits := 0
			kv.Commit = func(tx *bolt.Tx) error {
				if commits++; commits <= failing {
					return tx.Commit()
				} else if lands {
					check(tx.Commit())
				}
				return errLost
			}
			_, err := w.Pay(t.Context(), l, stranger, 30, wages)
			kv.Commit = (*bolt.Tx).Commit
			if err != nil { // the store takes no more changes, and must not say "not paid"
				wantErrorIs(t, errorOf(w.Pay(t.Context(), l, stranger, 30, wages)), wallet.ErrMaybePaid)
			}
			check(w.Close())

			w = open(t, w.path)
			p := must(w.Pay(t.Context(), l, stranger, 30, wallet.WithKey(" wages of Jose\u0301\r\n")))
			if !p.Result.Confirmed() || p.Repeated != (failing > 0 || lands) {
				t.Errorf("after write %d failed, the payment is %v, and repeated is %t", failing, p.Result, p.Repeated)
			}
			wantBalance(t, l, w, 70)
		}
	}
}
