package wallet_test

import (
	"context"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A keylessLedger has also lost the coin key of every coin that was made after its backup.
type keylessLedger struct{ restoredLedger }

func (l keylessLedger) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	states, err := l.ledger.Coins(ctx, coins...)
	for i, state := range states {
		if state == api.CoinState_COIN_STATE_ABSENT {
			states[i] = api.CoinState_COIN_STATE_TRY_AGAIN
		}
	}
	return states, err
}
