//go:build long || tooling

package wallet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestARunningOldCopyPaysNoKeyAgainAcrossAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{7 * time.Second, 13 * time.Second, 40 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			l := newLedger()
			old := idleOldCopy(t, l)
			if old.Pay(t.Context(), stalled(l, outage), stranger, 1, wallet.WithKey("0")); heldBy(l, stranger) != 6 {
				t.Errorf("after %v the payee of 6 has %d", outage, heldBy(l, stranger))
			}
		})
	}
}
