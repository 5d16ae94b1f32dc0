package wallet_test

import (
	"context"
	"slices"
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// silentShards is a ledger that answers no look-up.
type silentShards struct{ *ledger }

func (silentShards) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_TRY_AGAIN}, len(coins)), nil
}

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
