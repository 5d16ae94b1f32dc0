package wallet_test

import (
	"testing"

	"kestrel.example/kestrel/wallet"
)

// Bug 684.
func TestACorrectedCopyOfAnUnfinishedListPaysNoLineAgain(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	pay := func(amounts ...uint64) error {
		var list []wallet.Payee
		for _, amount := range amounts {
			list = append(list, wallet.Payee{To: stranger, Amount: amount})
		}
		return errorOf(w.PayList(ctx, l, list, wallet.WithKey(wallet.ContentsKey(list))))
	}
	l.after = func() error { return errLost }
	wantErrorIs(t, pay(5, 6), wallet.ErrPending)
	l.after = nil
	wantError(t, pay(5, 7), "1 of these lines")
	check(pay(5, 6))
	wantBalance(t, l, w, 89)
	wantError(t, pay(5, 7), "give this list a key")
	must(w.PayList(ctx, l, []wallet.Payee{{To: stranger, Amount: 5}, {To: stranger, Amount: 7}}, wallet.WithKey("next month"), wallet.After(wallet.ContentsKey(linesOf(5, 6)))))
	wantBalance(t, l, w, 77)
}
