package wallet_test

import (
	"testing"
	"time"
)

// The copy first looks for marks once the time at which it thinks that it was made has passed.
func TestACopyThatWasMadeUnderAFastClockWithNoUptimeDoesNotSellTwice(t *testing.T) {
	const fast = 2 * time.Hour
	l, w := newLedger(), released(t)
	check(w.store.MakeWithNoUptime(int64(fast / time.Second)))
	wantOutrun(t, l, w, fast+time.Hour)
}
