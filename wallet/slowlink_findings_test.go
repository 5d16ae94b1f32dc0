//go:build findings

package wallet_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 2463. Each run of `kestrel wallet receive` opens the store afresh, and has 45 s by default.
func TestACommandSellsOverRoundTripsOfFourSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 1))
		time.Sleep(time.Minute)
		opened := w.snapshot(t)()
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		far := ledgerAllFar{ledgerFar{l, 4300 * time.Millisecond}}
		time.Sleep(5 * far.delay) // to connect and to look the coin up, which this ledger does at once
		wantErrorIs(t, errorOf(opened.Receive(ctx, far, l.give(w.Address(), 1, 7)[0])), nil)
	})
}
