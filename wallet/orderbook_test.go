package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestNoOrderIsBookedBeforeItWasSent(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), create(t)
	order := signed(must(w.PrepareMint(ctx, l, w.Address(), 1000, time.Hour)))
	l.before = func() error { return errLost }
	wantErrorIs(t, errorOf(w.Submit(ctx, l, order)), wallet.ErrPending)
	l.before, l.elapsed = nil, time.Minute
	sent := time.Now().Add(l.elapsed).Truncate(time.Second)
	must(w.Submit(ctx, l, order))
	if booked := must(w.Orders(ctx, l))[0].Time; booked.Before(sent) {
		t.Errorf("it is booked %s before it was sent", sent.Sub(booked))
	}
}

func TestARedeemThatWasNeverSavedMakesNoOtherVoid(t *testing.T) {
	for unsaved := range 2 {
		l, ctx, w := newLedger(), t.Context(), create(t)
		var orders []*wallet.Order
		for _, value := range []uint64{100, 101} {
			must(w.Submit(ctx, l, signed(must(w.PrepareMint(ctx, l, w.Address(), value, 0)))))
			orders = append(orders, must(w.PrepareRedeem(ctx, l, value, time.Hour)))
		}
		wantError(t, orders[unsaved].Save(t.TempDir()+"/missing/order"), "no such file")
		orders[unsaved] = must(w.PrepareRedeem(ctx, l, 99, time.Hour))
		for _, order := range orders {
			if p, err := w.Submit(ctx, l, signed(order)); !p.Result.Confirmed() {
				t.Errorf("an order that was saved is %s: %v", p.Result, err)
			}
		}
	}
}

func TestAServedWalletHoldsARedeemsCoinsOnlyWhileItMayHaveAFile(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	own, _ := served(t, l, "")
	own.receiveAll(t, l, l.give(own.Address(), 2, 100))
	w := must(must(wallet.Connect(own.path, "")).Wallet(wallet.DefaultOwner))
	first := must(w.PrepareRedeem(ctx, nil, 100, time.Hour))
	sharesItsCoin := func() bool {
		next := must(w.PrepareRedeem(ctx, nil, 100, time.Hour))
		wantError(t, next.Save(t.TempDir()+"/missing/order"), "no such file")
		return next.Payment().Inputs[0] == first.Payment().Inputs[0]
	}
	if wantError(t, first.Save(t.TempDir()+"/missing/order"), "no such file"); !sharesItsCoin() {
		t.Error("an order with no file holds its coin")
	}
	if check(first.Save(t.TempDir() + "/order")); sharesItsCoin() {
		t.Error("an order that was saved at the second try does not hold its coin")
	}
}
