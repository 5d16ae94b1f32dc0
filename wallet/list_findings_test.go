//go:build findings

package wallet_test

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/wallet"
)

// A list checks that its money is there, but holds only that of the batches under way.
func TestAnotherPaymentLeavesAListItsMoney(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), slices.Repeat([]wallet.Payee{{To: stranger, Amount: 1}}, 2000)
	w := funded(t, l, 2000)
	l.after = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages)), wallet.ErrPending)
	l.after = nil
	check(w.Resume(ctx, l))
	w.Pay(ctx, l, stranger, 1)
	if _, err := w.PayList(ctx, l, list, wages); err != nil {
		t.Errorf("the list stays half paid: %v", err)
	}
}
