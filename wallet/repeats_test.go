package wallet_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func away() error { return errLost }

// accepted returns an old copy of a wallet, once that has been found stale and accepted. The wallet needs a coin that both have.
func accepted(t *testing.T, c wallet.Cluster, w, old testWallet) testWallet {
	must(w.Pay(t.Context(), c, w.Address(), must(w.Balance()).Spendable))
	wantErrorIs(t, old.Check(t.Context(), c), wallet.ErrStale)
	check(old.Accept())
	return old
}

// fromPhrase returns an accepted wallet that has only the keys of one with [knownPhrase].
func fromPhrase(t *testing.T, c wallet.Cluster) testWallet {
	path := t.TempDir() + "/new"
	w := adopt(t, path, must(wallet.RestoreKeys(path, knownPhrase, network, issuer, wallet.Options{NoMirror: true})))
	wantErrorIs(t, w.Check(t.Context(), c), wallet.ErrStale)
	check(w.Accept())
	return w
}

func TestALostListPaysNoMoreUnderItsKey(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), []wallet.Payee{{To: stranger, Amount: 10}, {To: stranger, Amount: 20}}
	w := funded(t, l, 100)
	restored := backupOf(l)
	must(w.PayList(ctx, l, list, wages))
	recheck(t, w, restored)
	wantError(t, errorOf(w.PayList(ctx, restored, list, wages)), "lost in a restore")
	must(w.PayList(ctx, restored, list, wallet.WithKey("again")))
	wantError(t, errorOf(w.PayList(ctx, restored, list, wages)), "pays no more")
	if wantSpendable(t, w, 70); len(recheck(t, w, restored)) != 1 {
		t.Error("the loss is no longer listed")
	}
}

func TestAnUnfinishedListIsNotPaidAgainUnderANewKey(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), []wallet.Payee{{To: stranger, Amount: 10}}
	w := create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 50))
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages)), wallet.ErrPending)
	l.before = nil
	wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("second try"))), "unfinished list")
	l.elapsed = time.Hour
	check(w.Resume(ctx, l))
	must(w.PayList(ctx, l, list, wallet.WithKey("second try")))
	wantError(t, errorOf(w.PayList(ctx, l, list, wages)), "the later list")
	must(w.PayList(ctx, l, list, wallet.WithKey("next month"), wallet.After("second try")))
	wantSpendable(t, w, 80)
}

func TestAForgottenKeyPaysNoRequestThatIsMadeAgain(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 2, 100))
	old, made, bill := w.image(t), wallet.KeyMadeAt(time.Now()), must(create(t).NewRequest("order", 10, time.Now().Add(24*time.Hour)))
	must(w.PayRequest(ctx, l, bill, wages, made))
	w, l.elapsed = accepted(t, l, w, old), time.Hour
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	bill.Made += 3600
	wantErrorIs(t, errorOf(w.PayRequest(ctx, l, bill, wages, made)), wallet.ErrMaybePaid)
	wantErrorIs(t, errorOf(w.RefundSale(ctx, l, "a forgotten sale", 0, stranger, wallet.WithKey("refund"), made)), wallet.ErrMaybePaid)
	wantErrorIs(t, errorOf(w.PayRefund(ctx, l, l.give(stranger, 1, 5)[0].Coin, stranger)), wallet.ErrMaybePaid)
	wantBalance(t, l, w, 100)
}

func TestALostOrderStaysRejected(t *testing.T) {
	for _, kind := range []money.Kind{money.Mint, money.Redeem} {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		restored, order := backupOf(l), must(w.PrepareMint(ctx, l, w.Address(), 9, time.Hour))
		if kind == money.Redeem {
			order = must(w.PrepareRedeem(ctx, l, 7, time.Hour))
		}
		must(w.Submit(ctx, l, signed(order)))
		recheck(t, w, restored)
		if p := must(w.Submit(ctx, restored, order)); p.Result.Reason != api.Reason_REASON_LOST_IN_RESTORE || restored.supply() != 100 || len(recheck(t, w, restored)) != 1 {
			t.Errorf("the %s is now %s, and the supply %d", kind, p.Result, restored.supply())
		}
	}
}

func TestARepeatOfTakeTokenIsCheckedLikeTheFirst(t *testing.T) {
	l, ctx, merchant := newUpgraded(), t.Context(), create(t)
	payer := funded(t, l.ledger, 100)
	restored := restoredUpgraded{backupOf(l.ledger)}
	p := must(payer.Reserve(ctx, l, merchant.Address(), 60, time.Now().Add(time.Hour)))
	token, _ := p.Token()
	r, later, needed := receiptOf(p), token.Until().Unix()+86400, time.Now().Add(time.Minute)
	longer := must(money.ClausesCondition(p.Reserves.Salt(), money.Clause{Owner: merchant.Address(), MaxExpiry: later}, money.Clause{Owner: payer.Address(), MinExpiry: later + 300}))
	r.Coin.Owner = longer.Owner()
	altered := must(wallet.ParseToken(wallet.TokenText(r, longer)))

	wantError(t, errorOf(merchant.TakeToken(ctx, l, token, time.Now().Add(-time.Hour), wages)), "has passed")
	must(merchant.TakeToken(ctx, l, token, needed, wages))
	wantError(t, errorOf(merchant.TakeToken(ctx, l, token, needed.Add(time.Hour), wages)), "ends too soon")
	wantErrorIs(t, errorOf(merchant.TakeToken(ctx, l, altered, needed, wages)), wallet.ErrConflict)
	wantError(t, errorOf(merchant.TakeToken(ctx, restored, token, needed, wages)), "lost in a restore")
	must(merchant.Capture(ctx, l, token, 45))
	wantErrorIs(t, errorOf(merchant.Capture(ctx, l, altered, 45)), wallet.ErrConflict)
	if l.elapsed = 2 * time.Hour; !must(merchant.TakeToken(ctx, l, token, needed, wages)) {
		t.Error("a true repeat does not get the first result")
	}
}

func TestAForgottenCaptureIsFoundAndNeverCalledRejected(t *testing.T) {
	l, ctx, merchant := newUpgraded(), t.Context(), createWith(t, knownPhrase, wallet.Options{})
	token, _ := must(funded(t, l.ledger, 100).Reserve(ctx, l, merchant.Address(), 60, time.Now().Add(time.Hour))).Token()
	first := must(merchant.Capture(ctx, l, token, 45))
	for _, l.elapsed = range []time.Duration{window, 2 * time.Hour} {
		merchant = fromPhrase(t, l)
		wantErrorIs(t, errorOf(merchant.Capture(ctx, l, token, 44)), wallet.ErrMaybePaid)
		if p, err := merchant.Capture(ctx, l, token, 45); err != nil || !p.Result.Confirmed() || !p.Repeated || p.ID() != first.ID() {
			t.Errorf("the repeat is %s: %v", p.Result, err)
		}
		wantBooks(t, merchant, 45, "captured")
	}
}

func TestAnEarlyCaptureSpoilsNoLaterOne(t *testing.T) {
	l, ctx, merchant := newUpgraded(), t.Context(), create(t)
	payer := funded(t, l.ledger, 100)
	l.before = away
	p, _ := payer.Reserve(ctx, l, merchant.Address(), 60, time.Now().Add(2*time.Minute))
	token, _ := p.Token()
	l.before = nil
	wantError(t, errorOf(merchant.Capture(ctx, l, token, 45)), "no such money")
	check(payer.Resume(ctx, l))
	must(merchant.Capture(ctx, l, token, 45))
	wantBooks(t, merchant, 45, "captured")
}

func TestAReclaimChecksACaptureOfTheWholeAmount(t *testing.T) {
	for _, captured := range []uint64{45, 60} {
		l, payer, merchant, token := reserved(t)
		must(merchant.Capture(t.Context(), l, token, captured))
		l.elapsed = 2 * time.Hour
		for _, l.pruned = range []bool{false, true} {
			if _, err := payer.Reclaim(t.Context(), l, token, 60); (err == nil) != (captured == 60) {
				t.Errorf("%d was captured, and a reclaim gives %v", captured, err)
			}
		}
	}
}

func TestARedeemIsCancelledAfterAChangeOfIssuerAndAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{0, 2 * window} {
		l, ctx, heir := newUpgraded(), t.Context(), money.GenerateKey()
		w := funded(t, l.ledger, 100)
		l.successor = heir.Owner()
		change := signed(must(w.PrepareSuccession(ctx, l, heir.Owner(), 0)))
		check(change.Sign(heir))
		must(w.Submit(ctx, l, change))
		redeem := must(w.PrepareRedeem(ctx, l, 40, time.Hour))
		check(redeem.Sign(heir))
		l.before = away
		pending, _ := w.Submit(ctx, l, redeem)
		wantErrorIs(t, errorOf(w.Cancel(ctx, l, pending.ID())), wallet.ErrPending)
		l.before, l.elapsed = nil, outage
		for range 2 {
			if p, err := w.Cancel(ctx, l, pending.ID()); err != nil || p.Result.Answer() != api.Answer_ANSWER_REJECTED {
				t.Fatalf("the redeem is %s: %v", p.Result, err)
			}
		}
		wantBooks(t, w, 100, "minted")
	}
}

func TestRepeatsOfACancelSaveOnePaymentWhoseCoinsStayInTheBalance(t *testing.T) {
	for _, end := range []time.Duration{3 * time.Minute, time.Hour} {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.before = away
		p, _ := w.Pay(ctx, l, stranger, 30)
		l.elapsed = 2 * time.Minute
		for range 5 {
			wantErrorIs(t, errorOf(w.Cancel(ctx, l, p.ID())), wallet.ErrPending)
		}
		l.before, l.elapsed = nil, 3*time.Minute
		must(wallet.ResumeOne(w.Wallet, ctx, l, p.Ref()))
		if b := must(w.Balance()); b.Pending != 1 || b.Reserved != 100 {
			t.Errorf("once the first has expired, the balance is %+v", b)
		}
		l.elapsed = end
		check(w.Resume(ctx, l))
		wantBooks(t, w, 100, "minted")
	}
}

func TestAnOrderThatIsSubmittedAgainBooksOnlyWhatIsNew(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	treasury, bank := funded(t, l, 5000), create(t)
	mint := signed(must(treasury.PrepareMint(ctx, l, bank.Address(), 700, time.Hour)))
	must(bank.Receive(ctx, l, receiptOf(must(treasury.Submit(ctx, l, mint)))))
	must(bank.Submit(ctx, l, mint))
	redeem := signed(must(bank.PrepareRedeem(ctx, l, 700, time.Hour)))
	must(bank.Submit(ctx, l, redeem))
	if !must(treasury.Submit(ctx, l, redeem)).Result.Confirmed() {
		t.Error("the redeem was not found")
	}
	wantBooks(t, treasury, 5000, "minted")
	wantBooks(t, bank, 0, "received redeemed")
}

func TestRecheckTakesNoSpentCoinForALostOne(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	must(shop.Take(ctx, l, receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest("sale", 300, time.Now().Add(time.Hour))))))))
	old := shop.image(t)
	must(shop.Pay(ctx, l, stranger, 300))
	if losses := recheck(t, old, backupOf(l)); len(losses) > 0 || !must(old.Request("sale")).Paid() {
		t.Errorf("the losses are %+v, or the sale is unpaid", losses)
	}
	wantErrorIs(t, old.Check(ctx, backupOf(l)), wallet.ErrStale)
}

func TestALateCancelLeavesASaleThatARestoreHasKept(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 1000), create(t)
	must(shop.Take(ctx, l, receiptOf(must(payer.PayRequest(ctx, l, must(shop.NewRequest("sale", 300, time.Now().Add(time.Hour))))))))
	restored := backupOf(l)
	restored.after = away
	p, _ := shop.Pay(ctx, restored, stranger, 100)
	restored.after = nil
	if !must(shop.Cancel(ctx, restored, p.ID())).Result.Confirmed() || !must(shop.Request("sale")).Paid() {
		t.Error("the payment is cancelled, or the sale is unpaid")
	}
}

func TestARejectionThatShowsAnOldCopyDoesNotCallItsKeyUnpaid(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1000)
	old := w.image(t)
	must(w.Pay(ctx, l, stranger, 400, wages))
	for range 2 {
		wantErrorIs(t, errorOf(old.Pay(ctx, l, stranger, 400, wages)), wallet.ErrMaybePaid)
		wantErrorIs(t, errorOf(old.PaymentFor("wages of José")), wallet.ErrMaybePaid)
		check(old.Accept())
	}
}

func TestOfTwoListsAtOnceWithMoneyForOneOnlyOnePays(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 4000)
	inParallel(2, func(n int) {
		var list []wallet.Payee
		for i := range 3000 {
			list = append(list, wallet.Payee{To: stranger, Amount: 1, Reference: fmt.Sprint(n, i)})
		}
		w.PayList(t.Context(), l, list, wallet.WithKey(fmt.Sprint(n)))
	})
	wantSpendable(t, w, 1000)
}

func TestAListWithTheNewIssuersAddressPaysNothing(t *testing.T) {
	l := newUpgraded()
	w := funded(t, l.ledger, 100)
	l.successor = stranger
	wantError(t, errorOf(w.PayList(t.Context(), l, []wallet.Payee{{To: stranger, Amount: 1}}, wages, wallet.DryRun())), "issuer's signing keys")
}

func TestLastMonthsReceiptsDoNotPassForAnUnfinishedLists(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), []wallet.Payee{{To: stranger, Amount: 10}}
	w, contents := funded(t, l, 100), wallet.ContentsKey(list)
	must(w.PayList(ctx, l, list, wallet.WithKey(contents)))
	l.before = away
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages, wallet.WithAlias(contents), wallet.After(contents))), wallet.ErrPending)
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey(contents))), wallet.ErrConflict)
}

func TestAReclaimThatIsTooOldToSayStillFindsTheRest(t *testing.T) {
	l, payer, merchant, token := reserved(t)
	l.before, l.elapsed = away, time.Hour
	wantErrorIs(t, errorOf(payer.Reclaim(t.Context(), l, token, 0)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour-time.Minute
	must(merchant.Capture(t.Context(), l, token, 45))
	l.elapsed, l.pruned = 48*time.Hour, true
	wantError(t, errorOf(payer.Reclaim(t.Context(), l, token, 44)), "nothing is left")
	payer.Reclaim(t.Context(), l, token, 45)
	wantBooks(t, payer, 55, "minted reserved received")
}

func TestAListThatIsGivenUpPaysNoMoreAndHoldsUpNoOther(t *testing.T) {
	l, ctx, list := newLedger(), t.Context(), slices.Repeat([]wallet.Payee{{To: stranger, Amount: 1}}, 2000)
	w := funded(t, l, 5000)
	l.after = func() error { l.before = away; return nil }
	wantError(t, errorOf(w.PayList(ctx, l, list, wages, wallet.GiveUp())), "no list has been begun")
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages)), wallet.ErrPending)
	l.before, l.after, l.elapsed = nil, nil, time.Hour
	check(w.Resume(ctx, l))
	wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("next month"))), "--give-up")
	wantError(t, errorOf(w.PayList(ctx, l, list, wages, wallet.GiveUp())), "given up")
	wantError(t, errorOf(w.PayList(ctx, l, list, wages)), "given up")
	must(w.PayList(ctx, l, list, wallet.WithKey("next month"), afterWages))
	wantSpendable(t, w, 2000)
}

// A silentLedger answers no question about coins.
type silentLedger struct{ *upgraded }

func (silentLedger) Coins(context.Context, ...money.Coin) ([]api.CoinState, error) {
	return nil, errLost
}

func TestACaptureOfATakenTokenIsSavedInAnOutage(t *testing.T) {
	l, _, merchant, token := reserved(t)
	must(merchant.TakeToken(t.Context(), l, token, time.Now().Add(time.Minute)))
	l.before = away
	wantErrorIs(t, errorOf(merchant.Capture(t.Context(), silentLedger{l}, token, 45)), wallet.ErrPending)
	l.before = nil
	check(merchant.Resume(t.Context(), l))
	wantBooks(t, merchant, 45, "captured")
}

func TestResumingGoesOnCancellingARedeem(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	l.before = away
	pending, _ := w.Submit(ctx, l, signed(must(w.PrepareRedeem(ctx, l, 40, time.Hour))))
	wantErrorIs(t, errorOf(w.Cancel(ctx, l, pending.ID())), wallet.ErrPending)
	l.before, l.elapsed = nil, 2*window
	check(w.Resume(ctx, l))
	wantBooks(t, w, 100, "minted")
}

func TestAFileIsRefusedUnderANewKeyWhileItIsBeingPaid(t *testing.T) {
	l, list, file := newLedger(), []wallet.Payee{{To: stranger, Amount: 10}}, wallet.AlsoKnownAs("wages.csv")
	w := funded(t, l, 100)
	l.before = func() error {
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		wantError(t, errorOf(w.PayList(ctx, l, list, wallet.WithKey("second try"), file)), "unfinished list")
		return nil
	}
	must(w.PayList(t.Context(), l, list, wages, file))
}

func TestTheServiceGivesAPhoneItsListAndItsCancelToSign(t *testing.T) {
	l, bank := newUpgraded(), create(t)
	_, public := newP256()
	ann := must(bank.store.AddDevice("ann", public))
	testWallet{Wallet: ann}.receiveAll(t, l.ledger, l.give(ann.Address(), 2, 100))
	wantErrorIs(t, errorOf(ann.Pay(t.Context(), l, stranger, 1, wallet.WithKey("tea"))), wallet.ErrUnsigned)
	for name, body := range map[string]string{"Cancel": `"key": "tea"`, "PayList": fmt.Sprintf(`"key": "list", "payees": [{"to": "%s", "amount": 5}]`, stranger)} {
		request, reply := httptest.NewRequest("POST", "/kestrel.wallet.v1.WalletService/"+name, strings.NewReader(`{"owner": "ann", `+body+"}")), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		bank.store.Handler(l, wallet.ServiceOptions{}).ServeHTTP(reply, request)
		if text := reply.Body.String(); reply.Code != 200 || !strings.Contains(text, "STATE_UNSIGNED") || !strings.Contains(text, `"body"`) {
			t.Errorf("%s gives %d: %s", name, reply.Code, text)
		}
	}
}
