package wallet_test

import (
	"errors"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

func TestWhatIsTakenAsTheDiskFailsDoesNotReadAsRefused(t *testing.T) {
	for _, call := range []string{"Take", "TakeToken", "Reclaim"} {
		t.Run(call, func(t *testing.T) {
			l, payer, merchant, token := reserved(t)
			ctx := t.Context()
			if call == "Reclaim" {
				must(merchant.Capture(ctx, l, token, 45))
			}
			kv.Commit = func(tx *bolt.Tx) error { return errors.Join(tx.Commit(), errors.New("the sync failed")) }
			defer func() { kv.Commit = (*bolt.Tx).Commit }()
			switch call {
			case "Take":
				wantErrorIs(t, errorOf(merchant.Take(ctx, l, l.give(merchant.Address(), 1, 7)[0])), wallet.ErrPending)
			case "TakeToken":
				wantErrorIs(t, errorOf(merchant.TakeToken(ctx, l, token, time.Now().Add(time.Minute))), wallet.ErrPending)
			case "Reclaim":
				wantErrorIs(t, errorOf(payer.Reclaim(ctx, l, token, 45)), wallet.ErrPending)
			}
		})
	}
}

func TestAnOldCopyDoesNotDenyAPaymentThatADeviceSignsAgain(t *testing.T) {
	l, id := newUpgraded(), money.ID{1}
	key, public := newP256()
	ann := must(create(t).store.AddDevice("ann", public))
	signature := must(money.SignP256(key, id[:]))
	if _, err := ann.Sign(t.Context(), l, id, signature); err == nil || errors.Is(err, wallet.ErrMaybePaid) {
		t.Errorf("a wallet that lacks nothing gives %v", err)
	}
	check(ann.MakeStaleUnheard())
	wantErrorIs(t, errorOf(ann.Sign(t.Context(), l, id, signature)), wallet.ErrMaybePaid)
}
