//go:build long || tooling

package wallet_test

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/wallet"
)

func TestOnlyTheLostLinesOfAListArePaidUnderANewKey(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 5000)
	var list, lost []wallet.Payee
	for i := range 1001 {
		list = append(list, wallet.Payee{To: stranger, Amount: 1, Reference: fmt.Sprint(i)})
	}
	var restored restoredLedger
	l.before = func() error { restored = backupOf(l); return nil } // the second batch waits for the first one's change
	must(w.PayList(ctx, l, list, wages))
	recheck(t, w, restored)
	results, err := w.PayList(ctx, restored, list, wages)
	wantErrorIs(t, err, wallet.ErrConflict)
	for i, r := range results {
		if r.Reason == api.Reason_REASON_LOST_IN_RESTORE {
			lost = append(lost, list[i])
		}
	}
	if wantError(t, errorOf(w.PayList(ctx, restored, list, wallet.WithKey("again"))), "unfinished list"); t.Failed() {
		return
	}
	must(w.PayList(ctx, restored, lost, wallet.WithKey("again")))
	wantErrorIs(t, errorOf(w.PayList(ctx, restored, list, wages)), wallet.ErrConflict)
	must(w.PayList(ctx, restored, list, wallet.WithKey("next month"), wallet.After("again")))
	wantSpendable(t, w, 5000-2002)
}

func TestAListShowsWhatALaterOneHasPaidOfIt(t *testing.T) {
	l, ctx, line := newLedger(), t.Context(), wallet.Payee{To: stranger, Amount: 10}
	w, file := funded(t, l, 100), wallet.AlsoKnownAs("wages.csv")
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, []wallet.Payee{line, line}, wages, file)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour
	check(w.Resume(ctx, l))
	later := must(w.PayList(ctx, l, []wallet.Payee{line}, wallet.WithKey("later")))
	r, err := w.PayList(ctx, l, []wallet.Payee{line, line}, wages, file)
	if wantErrorIs(t, err, wallet.ErrConflict); r[0].Receipt != later[0].Receipt || r[0].OtherList != "later" || r[1].Reason != api.Reason_REASON_EXPIRED {
		t.Errorf("the results are %+v", r)
	}
}
