package wallet_test

import (
	"bytes"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func linesOf(amounts ...uint64) (list []wallet.Payee) {
	for _, amount := range amounts {
		list = append(list, wallet.Payee{To: stranger, Amount: amount})
	}
	return list
}

func TestAProgramsEditedCopyOfAnUnfinishedListIsRefused(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	l.after = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 3, 4), wages)), wallet.ErrPending)
	l.after = nil
	for _, edited := range [][]wallet.Payee{linesOf(1, 2, 3, 5), linesOf(1, 2, 3, 4, 5, 6, 7, 8, 9), linesOf(2)} {
		wantError(t, errorOf(w.PayList(ctx, l, edited, wallet.WithKey(wallet.ListDigest(edited)))), "unfinished list")
	}
	must(w.PayList(ctx, l, linesOf(1, 2, 3, 4), wages))
	must(w.PayList(ctx, l, linesOf(1, 1, 1, 9), wallet.WithKey("another, with a line in common"), afterWages))
	wantSpendable(t, w, 178)
}

func TestAListThatIsEditedBeyondRecognitionPaysNoLineAgain(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	l.after = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2, 3, 4), wages)), wallet.ErrPending)
	l.after = nil
	wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 1, 1, 9), wallet.WithKey("edited"))), wallet.ErrConflict)
}

func TestAListThatTheWalletHasFinishedByItselfIsNotPaidAgainUnderANewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.after = away
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2), wages)), wallet.ErrPending)
		l.after = nil
		check(w.Resume(ctx, l))
		check(w.store.Close())
		w = open(t, w.path)
		for _, list := range [][]wallet.Payee{linesOf(1, 2), linesOf(1, 3)} {
			wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("again"))), "unfinished list")
		}
		must(w.PayList(ctx, l, linesOf(1, 2), wages))
		must(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("next month"), afterWages))
		wantSpendable(t, w, 94)
	})
}

func TestAnUnfinishedListIsKnownThoughEveryLineIsEditedUntilItIsGivenUpByItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx, w := newLedger(), t.Context(), create(t)
		w.receiveAll(t, l, l.give(w.Address(), 2, 100))
		edited := func() error {
			return errorOf(w.PayList(ctx, l, []wallet.Payee{{To: stranger, Amount: 7, Reference: "May"}}, wallet.WithKey("again")))
		}
		giveUp := func(key wallet.PayOption) error { return errorOf(w.PayList(ctx, l, nil, key, wallet.GiveUp())) }
		l.after = away
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2), wages)), wallet.ErrPending)
		l.after = nil
		wantError(t, edited(), "unfinished list")
		must(w.PayList(ctx, l, []wallet.Payee{{To: money.GenerateKey().Owner(), Amount: 1}}, wallet.WithKey("another payee")))
		wantError(t, giveUp(wallet.WithKey("unknown")), "no list has been begun")
		wantErrorIs(t, giveUp(wages), wallet.ErrPending)
		check(w.Resume(ctx, l))
		wantError(t, edited(), "unfinished list")
		check(giveUp(wages))
		check(edited())
		wantSpendable(t, w, 189)
	})
}

// A watchedLedger calls a function whenever the wallet looks at its terms.
type watchedLedger struct {
	*ledger
	onInfo func()
}

func (l watchedLedger) Info() client.Info {
	l.onInfo()
	return l.ledger.Info()
}

func TestGivingUpPaysNothingIfTheListsPaymentIsRejectedMeanwhile(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(10), wages)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour
	before := must(os.ReadFile(w.path))
	w.PayList(ctx, watchedLedger{l, func() {
		if before != nil && !bytes.Equal(before, must(os.ReadFile(w.path))) { // the call's first commit is over
			before = nil
			check(w.Resume(ctx, l))
		}
	}}, linesOf(10), wages, wallet.GiveUp())
	if wantSpendable(t, w, 100); before != nil {
		t.Error("nothing came between the call's commits")
	}
}

func TestLastMonthsReceiptsDoNotPassForAFinishedLists(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), linesOf(10)
	w, contents := funded(t, l, 100), wallet.ContentsKey(list)
	must(w.PayList(ctx, l, list, wallet.WithKey(contents)))
	must(w.PayList(ctx, l, list, wages, wallet.WithAlias(contents), wallet.After(contents)))
	wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey(contents))), "has been begun under the key")
}

func TestAListsKeyIsNotSaidToHaveNoPayment(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	must(w.PayList(t.Context(), l, linesOf(10), wallet.WithKey("list")))
	wantErrorIs(t, errorOf(w.PaymentFor("list")), wallet.ErrConflict)
}

func TestAForgottenListIsNotSaidToHavePaidNoLine(t *testing.T) {
	wantErrorIs(t, errorOf(fromPhrase(t, newLedger()).ListProgress("list")), wallet.ErrMaybePaid)
}

func TestASecondTryAtAListDoesNotWaitUntilTheFirstHasPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		var first sync.WaitGroup
		first.Go(func() { must(w.PayList(ctx, ledgerAfar{l}, linesOf(1, 2), wages)) })
		synctest.Wait()
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("again"))), wallet.ErrConflict)
		first.Wait()
		wantSpendable(t, w, 97)
	})
}

func TestTwoTriesAtAListThatWaitBehindAThirdPayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		var earlier sync.WaitGroup
		for _, list := range [][]wallet.Payee{linesOf(9), linesOf(1, 2)} {
			earlier.Go(func() { must(w.PayList(ctx, ledgerAfar{l}, list, wallet.WithKey(wallet.ListDigest(list)))) })
			synctest.Wait()
		}
		wantErrorIs(t, errorOf(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("again"))), wallet.ErrConflict)
		earlier.Wait()
		wantSpendable(t, w, 88)
	})
}

func TestAListThatAnEarlierReleaseBeginsAfterTheUpgradeCountsAsUnfinished(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	must(w.PayList(ctx, l, linesOf(9), wages))
	l.after = away
	check(w.AsEarlierRelease("old", func() { w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("old")) }))
	l.after = nil
	wantError(t, errorOf(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("new"))), "unfinished list")
	must(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("old")))
	must(w.PayList(ctx, l, linesOf(1, 2), wallet.WithKey("new"), wallet.After("old")))
}

func TestAnEarlierReleasePaysNoMoreOfAListThatIsGivenUp(t *testing.T) {
	l, w := withUnfinishedList(t)
	knew := w.EarlierReleaseKnowsList("wages")
	wantError(t, errorOf(w.PayList(t.Context(), l, linesOf(5), wallet.WithKey("wages"), wallet.GiveUp())), "given up")
	if knows := w.EarlierReleaseKnowsList("wages"); !knew || knows {
		t.Errorf("it would pay the rest before: %t, and afterwards: %t", knew, knows)
	}
}
