package wallet_test

import (
	"context"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// A ledgerRationed answers only so many questions before a call's time is up.
type ledgerRationed struct {
	*upgraded
	left int
}

func (l *ledgerRationed) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	if l.left -= len(coins); l.left < 0 {
		return nil, context.DeadlineExceeded
	}
	return l.upgraded.Coins(ctx, coins...)
}

func (l *ledgerRationed) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if l.left -= len(refs); l.left < 0 {
		return nil, context.DeadlineExceeded
	}
	return l.upgraded.Outcomes(ctx, refs...)
}

func TestRepeatsOfAReclaimFindAnOldCaptureUnderALowLimit(t *testing.T) {
	for _, captured := range []uint64{40, 100} {
		l, ctx := newUpgraded(), t.Context()
		payer, merchant := funded(t, l.ledger, 100), create(t)
		token, _ := must(payer.Reserve(ctx, l, merchant.Address(), 100, time.Now().Add(240*time.Hour))).Token()
		must(merchant.Capture(ctx, l, token, captured))
		l.elapsed = 24 * time.Hour
		for calls := 1; ; calls++ {
			rest, err := payer.Reclaim(ctx, &ledgerRationed{l, 300}, token, captured)
			if err == nil && rest.Amount == 100-captured && calls > 1 {
				break
			} else if err == nil || calls == 10 {
				t.Fatalf("call %d finds %d: %v", calls, rest.Amount, err)
			}
		}
	}
}
