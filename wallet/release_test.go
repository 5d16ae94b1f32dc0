package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestATokenIsNotTakenWhileItIsBeingReleased(t *testing.T) {
	l, _, merchant, token := reserved(t)
	l.before = away
	wantErrorIs(t, errorOf(merchant.Capture(t.Context(), l, token, 0)), wallet.ErrPending)
	l.before = nil
	wantError(t, errorOf(merchant.TakeToken(t.Context(), l, token, time.Now().Add(time.Minute))), "captured or released")
}
