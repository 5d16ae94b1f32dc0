//go:build long || tooling

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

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
