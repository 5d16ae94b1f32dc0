//go:build long || tooling

package wallet_test

import (
	"testing"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestOfTwoListsThatBeganInAnOutageOnlyOnePaysTheirSharedLines(t *testing.T) {
	for _, keyOf := range []func([]wallet.Payee) string{wallet.ContentsKey, wallet.ListDigest} {
		for first, left := range []uint64{88, 81} {
			l, ctx, lists := newLedger(), t.Context(), [][]wallet.Payee{linesOf(5, 6), linesOf(5, 6, 7)}
			w := funded(t, l, 100)
			pay := func(n int) error { return errorOf(w.PayList(ctx, l, lists[n], wallet.WithKey(keyOf(lists[n])))) }
			l.before = away
			wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1)), wallet.ErrPending) // which holds the only coin
			wantErrorIs(t, pay(0), wallet.ErrPending)
			wantErrorIs(t, pay(1), wallet.ErrPending)
			l.before = nil
			check(w.Resume(ctx, l))
			check(pay(first))
			wantErrorIs(t, pay(1-first), wallet.ErrConflict)
			wantSpendable(t, w, left)
		}
	}
}

func TestAnUnfinishedListIsKnownThoughMostOfItsAmountsAreCorrected(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	first, corrected := linesOf(1, 2, 3, 4), linesOf(1, 5, 6, 7)
	for i := range first {
		first[i].To = money.GenerateKey().Owner()
		corrected[i].To = first[i].To
	}
	l.after = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, first, wages)), wallet.ErrPending)
	l.after = nil
	wantError(t, errorOf(w.PayList(ctx, l, corrected, wallet.WithKey("again"))), "unfinished list")
}
