//go:build long || tooling

package wallet_test

import (
	"testing"

	"kestrel.example/kestrel/wallet"
)

func TestCoinIsKeptWhileItsShardDoesNotAnswer(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	must(w.Pay(t.Context(), l, w.Address(), 70))
	backup := w.image(t)
	must(w.Pay(t.Context(), l, stranger, 70))
	backup.Pay(t.Context(), silentShards{l}, stranger, 90) // rejected, since one of its two coins is gone
	wantErrorIs(t, backup.Resume(t.Context(), l), wallet.ErrStale)
	check(backup.Accept())
	wantBalance(t, l, backup, 30)
}
