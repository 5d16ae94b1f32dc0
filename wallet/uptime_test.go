package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The copy first looks for marks once the time at which it thinks that it was made has passed.
func TestACopyThatWasMadeUnderAFastClockWithNoUptimeDoesNotSellTwice(t *testing.T) {
	const fast = 2 * time.Hour
	l, w := newLedger(), mirrored(t)
	check(w.store.MakeWithNoUptime(int64(fast / time.Second)))
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	l.elapsed = fast + time.Hour
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}
