package wallet_test

import (
	"testing"

	"kestrel.example/kestrel/money"
)

// The totals have 64 bits, and 257 of the largest coins are worth more.
func TestWalletTakesNoMoreThanItCanCount(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	receipts := l.give(w.Address(), 257, money.MaxValue)
	inParallel(len(receipts), func(i int) { w.Receive(ctx, l, receipts[i]) })
	if b := must(w.Balance()); b.Spendable/money.MaxValue != uint64(b.Coins) {
		t.Fatalf("the balance is %+v", b)
	}
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), money.MaxValue, 0)))
	wantError(t, errorOf(w.Submit(ctx, l, order)), "can hold")
	must(create(t).Submit(ctx, l, order))
	wantError(t, errorOf(w.Submit(ctx, l, order)), "can hold")

	must(w.Pay(ctx, l, stranger, money.MaxValue))
	must(w.Submit(ctx, l, order))
	if b := must(w.Balance()); b.Coins != 128 || b.Spendable != 128*money.MaxValue {
		t.Errorf("once it has room, the balance is %+v", b)
	}
}
