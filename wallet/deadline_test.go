package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestALengthOfTimeGoesByTheClustersClock(t *testing.T) {
	for _, slow := range []time.Duration{time.Hour, -time.Hour} {
		l, ctx, merchant := newUpgraded(), t.Context(), create(t)
		l.elapsed = slow
		token, _ := must(funded(t, l.ledger, 100).Reserve(ctx, l, merchant.Address(), 60, time.Now().Add(5*time.Minute), wallet.Lasting(5*time.Minute))).Token()
		wantError(t, errorOf(merchant.TakeToken(ctx, l, token, time.Now().Add(10*time.Minute), wallet.Lasting(10*time.Minute))), "ends too soon")
		must(merchant.TakeToken(ctx, l, token, time.Now().Add(time.Minute), wallet.Lasting(time.Minute)))
	}
}
