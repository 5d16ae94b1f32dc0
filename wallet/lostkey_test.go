package wallet_test

import (
	"context"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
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

func TestRecheckEndsThoughTheRestoreHasLostACoinKey(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	restored := keylessLedger{backupOf(l)}
	for range 2 {
		must(shop.Take(ctx, l, receiptOf(must(payer.Pay(ctx, l, shop.Address(), 100)))))
	}
	for _, store := range []*wallet.Store{payer.Store(), shop.Store()} {
		if losses, _, err := store.Recheck(ctx, restored, time.Now().Add(-time.Hour), ""); err != nil || len(losses) != 2 {
			t.Fatalf("the losses are %+v, and the error is %v", losses, err)
		}
	}
	wantSpendable(t, payer, 1000)
	wantSpendable(t, shop, 0)
}
