//go:build long || tooling

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestACopyOfAStoreThatWasMadeUnderAFastClockDoesNotSellTwice(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	l.elapsed = -2 * time.Hour
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	l.elapsed = time.Hour
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}

func TestAStoreFromAnotherBootDoesNotTrustWhenItWasMade(t *testing.T) {
	const fast = 20 * 24 * time.Hour
	l, w := newLedger(), mirrored(t)
	check(w.store.MakeInAnotherBoot(int64(fast / time.Second)))
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	l.elapsed = fast + time.Hour
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}

func TestANewStoresFirstLookIsShort(t *testing.T) {
	wantErrorIs(t, mirrored(t).Check(t.Context(), ledgerLimited{newLedger()}), nil)
}
