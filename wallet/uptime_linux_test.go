//go:build long || tooling

package wallet_test

import (
	"testing"
	"time"
)

func TestACopyOfAStoreThatWasMadeUnderAFastClockDoesNotSellTwice(t *testing.T) {
	l, w := newLedger(), released(t)
	l.elapsed = -2 * time.Hour
	wantOutrun(t, l, w, time.Hour)
}

func TestAStoreFromAnotherBootDoesNotTrustWhenItWasMade(t *testing.T) {
	const fast = 20 * 24 * time.Hour
	l, w := newLedger(), released(t)
	check(w.store.MakeInAnotherBoot(int64(fast / time.Second)))
	wantOutrun(t, l, w, fast+time.Hour)
}

func TestANewStoresFirstLookIsShort(t *testing.T) {
	wantErrorIs(t, released(t).Check(t.Context(), ledgerLimited{newLedger()}), nil)
}
