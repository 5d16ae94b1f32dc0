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
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Bug 1431. The copy first looks for marks once the time at which it thinks that it was made has passed.
func TestACopyThatWasMadeUnderAFastClockWithNoUptimeDoesNotSellTwice(t *testing.T) {
	const fast = 2 * time.Hour
	l, w := newLedger(), mirrored(t)
	check(w.store.MakeWithNoUptime(int64(fast / time.Second)))
	old, sale := w.snapshot(t), l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	l.elapsed = fast + time.Hour
	wantErrorIs(t, errorOf(old().Receive(t.Context(), l, sale)), wallet.ErrDoubtful)
}

// Bug 834. The validators name only the first issuer and the expected one, as those of 1bac1a95 do.
func TestAFormerIssuerIsNotPaidByAWalletThatWasNeverToldTheLineage(t *testing.T) {
	l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
	treasury, bank := create(t), create(t)
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 100))
	l.successor = heir.Owner()
	succession := signed(must(treasury.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	must(treasury.Submit(ctx, l, succession))
	l.successor = money.GenerateKey().Owner()
	if _, err := bank.Pay(ctx, l, heir.Owner(), 1); err == nil {
		t.Error("it has paid an address from which no wallet can spend")
	}
}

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
