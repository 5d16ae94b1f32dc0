//go:build long || tooling

package wallet_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestAStoreWhoseLooksAreAllSlowPaysItsKeys(t *testing.T) {
	for _, delay := range []time.Duration{3100 * time.Millisecond, 5300 * time.Millisecond, 8300 * time.Millisecond} {
		for _, gap := range []time.Duration{3 * time.Second, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				const payments = 20
				l, w := newLedger(), mirrored(t)
				w.receiveAll(t, l, l.give(w.Address(), payments, 1))
				var calls sync.WaitGroup
				for i := range payments {
					time.Sleep(gap)
					calls.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
						defer cancel()
						_, err := w.Pay(ctx, ledgerFar{l, delay}, stranger, 1, wallet.WithKey(fmt.Sprint(i)))
						if err != nil {
							t.Errorf("with answers after %v and calls %v apart: %v", delay, gap, err)
						}
					})
				}
				calls.Wait()
			})
		}
	}
}
