//go:build findings

package wallet_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

// A ledgerInAFailover takes as long over each payment as the loss of two sites is allowed to cost.
type ledgerInAFailover struct{ *ledger }

func (l ledgerInAFailover) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	time.Sleep(1200 * time.Millisecond)
	return l.ledger.Submit(ctx, raw)
}

// Bug 1421. The owner has one coin, so its second payment needs the change of its first.
func TestAPaymentThatWaitsForAnothersChangeSettlesInTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.store.SendNoMarks()
		w.receiveAll(t, l, l.give(w.Address(), 1, 9))
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range 2 {
			time.Sleep(time.Millisecond)
			calls.Go(func() {
				began := time.Now()
				if must(w.Pay(t.Context(), ledgerInAFailover{l}, stranger, 1, wallet.WithKey(fmt.Sprint(i)))); time.Since(began) > 2*time.Second {
					t.Errorf("payment %d took %v", i, time.Since(began))
				}
			})
		}
	})
}
