package wallet_test

import (
	"context"
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// silentShards is a ledger that answers no look-up.
type silentShards struct{ *ledger }

func (silentShards) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_TRY_AGAIN}, len(coins)), nil
}
