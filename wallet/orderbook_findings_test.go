//go:build findings

package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A wallet cannot tell an order whose program was killed before it wrote the file from one that a program keeps in its memory.
func TestARedeemThatWasKilledBeforeItsFileMakesNoOtherVoid(t *testing.T) {
	for killed := range 2 {
		l, ctx, w := newLedger(), t.Context(), create(t)
		var orders []*wallet.Order
		for _, value := range []uint64{100, 101} {
			must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), value, 0)))))
			orders = append(orders, must(w.PrepareRedeem(ctx, l, value, time.Hour)))
		}
		orders[killed] = must(w.PrepareRedeem(ctx, l, 99, time.Hour))
		for _, order := range orders {
			if p, err := w.Submit(ctx, l, signed(order)); !p.Result.Confirmed() {
				t.Errorf("an order is %s: %v", p.Result, err)
			}
		}
	}
}

// Bug 1802. No copy of the redeem was ever sent, but the wallet cannot tell that from one that is in doubt.
func TestARedeemIsListedAsVoidAsSoonAsASuccessionHasEndedIt(t *testing.T) {
	l, ctx, heir, treasury, bank := newUpgraded(), t.Context(), money.GenerateKey(), create(t), create(t)
	bank.receiveAll(t, l.ledger, l.give(bank.Address(), 1, 100))
	redeem := must(bank.PrepareRedeem(ctx, l, 50, 20*window))
	l.successor = heir.Owner()
	succession := signed(must(treasury.PrepareSuccession(ctx, l, heir.Owner(), 0)))
	check(succession.Sign(heir))
	p := must(treasury.Submit(ctx, l, succession))
	left, _ := p.Leaves(p.ID())
	if got := must(bank.Orders(ctx, ledgerWithLineage{l, left.Lineage}, redeem))[0].State; got != wallet.OrderVoid {
		t.Errorf("the redeem is %s", got)
	}
}
