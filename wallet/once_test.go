package wallet_test

import (
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var wages, afterWages = wallet.WithKey("wages of José"), wallet.After("wages of José")

func TestCallsAtOnceWithOneKeyPayOnce(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 1000)
	var firsts atomic.Int32
	inParallel(20, func(int) {
		if p := must(w.Pay(t.Context(), l, stranger, 30, wages)); !p.Result.Confirmed() {
			t.Errorf("got %v", p.Result)
		} else if !p.Repeated {
			firsts.Add(1)
		}
	})
	if firsts.Load() != 1 {
		t.Errorf("%d calls were the first", firsts.Load())
	}
	wantBalance(t, l, w, 970)
}

func TestAKeyWithOtherContentsIsRefused(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w, bill := funded(t, l, 1000), must(create(t).NewRequest("bill", 30, time.Now().Add(time.Hour)))
	must(w.Pay(ctx, l, bill.To, 30, wages))
	for _, err := range []error{
		errorOf(w.Pay(ctx, l, bill.To, 31, wages)), errorOf(w.Pay(ctx, l, stranger, 30, wages)), errorOf(w.PayRequest(ctx, l, bill, wages)),
		errorOf(w.PrepareMint(ctx, l, bill.To, 30, 0, wages)), errorOf(w.PrepareRedeem(ctx, l, 30, 0, wages)),
	} {
		wantErrorIs(t, err, wallet.ErrConflict)
	}
	must(w.PayRequest(ctx, l, bill))
	must(w.PayRequest(ctx, l, bill, wallet.WithKey("late"))) // a repeat uses its key up too
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey("late"))), wallet.ErrConflict)
	for _, bad := range []string{"", " ", "a\x00b", "\xff", strings.Repeat("k", 129)} {
		wantError(t, errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey(bad))), "printable")
	}
	wantBalance(t, l, w, 940)
}

func TestAKeyHoldsThroughTheSocket(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w, _ := served(t, l, "")
	jose := testWallet{Wallet: must(w.store.AddWallet("Jos\u00e9"))}
	jose.receiveAll(t, l, l.give(jose.Address(), 1, 100))
	remote := must(must(wallet.Connect(w.path, "")).Wallet("Jose\u0301"))
	if remote.Address() != jose.Address() || must(remote.Pay(ctx, nil, stranger, 30, wages)).Repeated || !must(remote.Pay(ctx, nil, stranger, 30, wages)).Repeated {
		t.Error("the address is wrong, or the repeat is not told apart")
	}
	wantErrorIs(t, errorOf(remote.Pay(ctx, nil, stranger, 31, wages)), wallet.ErrConflict)
	wantBalance(t, l, jose, 70)
}

func TestAKeyKeepsARejectionButNotARefusal(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	if _, err := w.Pay(ctx, l, stranger, 30, wages); err == nil || strings.Contains(err.Error(), wallet.ErrMaybePaid.Error()) {
		t.Errorf("without money: %v", err)
	}
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	l.before = func() error { return errLost }
	wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 30, wages)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Hour
	for range 2 {
		if p := must(w.Pay(ctx, l, stranger, 30, wages)); p.Result.Confirmed() || !p.Result.Final() || !p.Repeated {
			t.Errorf("got %v", p.Result)
		}
	}
	wantBalance(t, l, w, 100)
}

func TestAKeyMintsAndRedeemsOnce(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	mint, redeem, given := wallet.WithKey("mint"), wallet.WithKey("redeem"), wallet.WithKey("given")
	for i := range 2 {
		minted := must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), 100, time.Hour, mint))), mint))
		order := must(w.PrepareRedeem(ctx, l, 30, time.Hour, redeem))
		if redeemed := must(w.Submit(ctx, l, signed(order))); minted.Repeated != (i > 0) || order.Repeated() != (i > 0) || redeemed.Repeated != (i > 0) {
			t.Errorf("call %d is wrong about being a repeat", i)
		}
		w = w.image(t)
	}
	must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), 5, 0))), given))
	wantErrorIs(t, errorOf(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), 5, 0))), given)), wallet.ErrConflict)
	wantErrorIs(t, errorOf(w.PrepareMint(ctx, l, w.Address(), 5, 0, given)), wallet.ErrMaybePaid)
	if l.supply() != 75 {
		t.Errorf("the supply is %d", l.supply())
	}

	l.before = func() error { return errLost }
	pending := signed(must(w.PrepareMint(ctx, l, w.Address(), 5, 0)))
	wantErrorIs(t, errorOf(w.Submit(ctx, l, pending)), wallet.ErrPending)
	check(w.Close())
	wantErrorIs(t, errorOf(w.Submit(ctx, l, pending)), wallet.ErrMaybePaid)
}

func TestASalvagedKeyPaysNothingAgain(t *testing.T) {
	for _, lost := range []byte("kp") { // the key's row, or its payment
		l, w := newLedger(), createWith(t, knownPhrase, wallet.Options{})
		w.receiveAll(t, l, l.give(w.Address(), 2, 50))
		first := must(w.Pay(t.Context(), l, stranger, 30, wages))
		rows := rowsOf(t, must(os.ReadFile(w.path)))
		maps.DeleteFunc(rows, func(key string, _ []byte) bool { return key[0] == lost })
		w = salvageOf(t, rows)
		wantErrorIs(t, errorOf(w.Pay(t.Context(), l, stranger, 30, wallet.WithKey("unknown"))), wallet.ErrMaybePaid)
		check(w.Accept())
		if again, err := w.Pay(t.Context(), l, stranger, 30, wages); lost == 'p' {
			wantErrorIs(t, err, wallet.ErrMaybePaid)
		} else if err != nil || again.ID() != first.ID() {
			t.Errorf("got %v, or a second payment", err)
		}
	}
}

func TestARequestIsKnownByItsAddress(t *testing.T) {
	l, w, rent := versionFour(t) // which has paid the rent
	check(w.Resume(t.Context(), l))
	bill := must(create(t).NewRequest("bill", 30, time.Now().Add(time.Hour)))
	bill.Made = 0
	must(w.PayRequest(t.Context(), l, bill))
	before := must(w.Balance()).Spendable
	for _, paid := range []wallet.Request{rent, bill} {
		longer, dearer, renewed := paid, paid, paid
		longer.Reference += "."
		dearer.Amount++
		renewed.Expiry++
		wantErrorIs(t, errorOf(w.PayRequest(t.Context(), l, longer)), wallet.ErrConflict)
		wantErrorIs(t, errorOf(w.PayRequest(t.Context(), l, dearer)), wallet.ErrConflict)
		if !must(w.PayRequest(t.Context(), l, renewed)).Repeated {
			t.Error("a renewed request is no repeat")
		}
	}
	wantBalance(t, l, w, before)
}

func TestARefundToAnotherAddressIsRefused(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	shop := funded(t, l, 100)
	short := l.give(must(shop.NewRequest("order-1", 100, time.Now().Add(time.Hour))).To, 1, 50)[0]
	wantErrorIs(t, errorOf(shop.Receive(ctx, l, short)), wallet.ErrMismatch)
	must(shop.PayRefund(ctx, l, short.Coin, stranger))
	_, err := shop.PayRefund(ctx, l, short.Coin, money.GenerateKey().Owner())
	wantErrorIs(t, err, wallet.ErrConflict)
	wantError(t, err, stranger.String())
	if !must(shop.PayRefund(ctx, l, short.Coin, stranger)).Repeated {
		t.Error("the same refund is no repeat")
	}
	wantBalance(t, l, shop, 100)
}

func TestNothingIsPaidWhereItCannotBeSpent(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w, offCurve := funded(t, l, 100), money.PublicKey{2}
	owed := l.give(must(w.NewRequest("order-1", 9, time.Now().Add(time.Hour))).To, 1, 5)[0]
	w.Receive(ctx, l, owed)
	for to, cause := range map[money.Owner]string{
		issuer: "issuer's signing keys", offCurve.Owner(): "would be lost", {}: "would be lost",
		must(money.NewOwner(2, holders[0].Public(), offCurve)): "would be lost",
	} {
		wantError(t, errorOf(w.Pay(ctx, l, to, 1)), cause)
		wantError(t, errorOf(w.PayRequest(ctx, l, wallet.Request{Network: network, To: to, Amount: 1, Reference: "r", Expiry: 1 << 40})), cause)
		wantError(t, errorOf(w.PayRefund(ctx, l, owed.Coin, to)), cause)
		wantError(t, errorOf(w.PrepareMint(ctx, l, to, 1, 0)), cause)
	}
	wantBalance(t, l, w, 105)
}

func TestAnyWalletSaysWhetherARedeemHasSettled(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	bank, treasury := funded(t, l, 1000), create(t)
	order := signed(must(bank.PrepareRedeem(ctx, l, 400, time.Hour, wages)))
	unsigned := must(bank.PrepareRedeem(ctx, l, 400, time.Hour, wages))
	wantError(t, errorOf(treasury.Submit(ctx, l, order)), "has not settled")
	settled := must(bank.Submit(ctx, l, order))
	for _, o := range []*wallet.Order{order, unsigned} {
		if p := must(treasury.Submit(ctx, l, o)); !p.Result.Confirmed() || p.ID() != settled.ID() {
			t.Errorf("got %v", p.Result)
		}
	}
	wantBalance(t, l, treasury, 0)
}
