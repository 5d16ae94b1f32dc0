package wallet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// carry takes an order to a key holder's machine as a file, and brings it back signed.
func carry(t *testing.T, o *wallet.Order, key money.PrivateKey) *wallet.Order {
	path := filepath.Join(t.TempDir(), "order.json")
	check(o.Save(path))
	theirs := must(wallet.ReadOrder(path))
	check(theirs.Sign(key))
	check(theirs.Save(path))
	return must(wallet.ReadOrder(path))
}

func TestSlowCeremonyMintsOnce(t *testing.T) {
	l, ctx, treasury := newLedger(), t.Context(), create(t)
	order := must(treasury.PrepareMint(ctx, l, treasury.Address(), 500, time.Hour))
	first, second := carry(t, order, holders[0]), carry(t, order, holders[1])
	_, err := treasury.Submit(ctx, l, first)
	wantError(t, err, "1 of the 2 signatures")
	check(first.Merge(second))

	var ids []money.ID
	for _, l.elapsed = range []time.Duration{37 * time.Minute, 37 * time.Minute, 50 * time.Minute, 48 * time.Hour} {
		p := must(treasury.Submit(ctx, l, first))
		if ids = append(ids, p.ID()); !p.Result.Confirmed() || p.ID() != ids[0] || l.supply() != 500 {
			t.Fatalf("after %v: %v, and the supply is %d", l.elapsed, p.Result, l.supply())
		}
	}
	wantBalance(t, l, treasury, 500)
}

// An issuer who is wrongly told "rejected" would order the same mint again.
func TestSettledOrderIsNeverReportedRejected(t *testing.T) {
	for _, excuse := range []api.Reason{api.Reason_REASON_UNAVAILABLE, api.Reason_REASON_UNDECIDED} {
		l, ctx, first, second := newLedger(), t.Context(), create(t), create(t)
		order := signed(must(first.PrepareMint(ctx, l, first.Address(), 500, time.Hour)))
		must(first.Submit(ctx, l, order))
		l.elapsed, l.excuse = 10*time.Minute, excuse
		if p, err := second.Submit(ctx, l, order); err == nil && !p.Result.Confirmed() {
			t.Errorf("after %v: got %v", excuse, p.Result)
		}
	}
}

func TestOrderIsNotReportedRejectedOnceItsOutcomeIsPruned(t *testing.T) {
	l, ctx, first := newLedger(), t.Context(), create(t)
	order := signed(must(first.PrepareMint(ctx, l, first.Address(), 500, time.Hour)))
	must(first.Submit(ctx, l, order))
	l.elapsed, l.pruned = 20*time.Minute, true
	if p := must(create(t).Submit(ctx, l, order)); !p.Result.Confirmed() {
		t.Errorf("while its coins exist: got %v", p.Result)
	}
	must(first.Submit(ctx, l, signed(must(first.PrepareMint(ctx, l, stranger, 1, 0)))))
	must(first.Pay(ctx, l, stranger, 500))
	if p := must(create(t).Submit(ctx, l, order)); p.Result.Final() {
		t.Errorf("once its coins are spent: got %v", p.Result)
	}
}

// One wallet's copy is lost on the way, and another wallet settles a later one.
func TestResumedOrderIsNotReportedRejected(t *testing.T) {
	l, ctx, first := newLedger(), t.Context(), create(t)
	order := signed(must(first.PrepareMint(ctx, l, first.Address(), 500, time.Hour)))
	l.before = func() error { return errLost }
	first.Submit(ctx, l, order)
	l.before, l.elapsed = nil, 10*time.Minute
	settled := must(create(t).Submit(ctx, l, order))
	check(first.Resume(ctx, l))
	if all := must(first.Payments()); len(all) != 1 || !all[0].Result.Confirmed() || all[0].ID() != settled.ID() {
		t.Errorf("its payments are %+v", all)
	}
	wantBalance(t, l, first, 500)
}

func TestMintIsCountedOnceByReceiptAndByOrder(t *testing.T) {
	l, ctx, treasury, payee := newLedger(), t.Context(), create(t), create(t)
	order := signed(must(treasury.PrepareMint(ctx, l, payee.Address(), 500, time.Hour)))
	must(payee.Receive(ctx, l, receiptOf(must(treasury.Submit(ctx, l, order)))))
	must(payee.Pay(ctx, l, stranger, 200))
	must(payee.Submit(ctx, l, order))
	wantBalance(t, l, payee, 300)
}

func TestOrderInDoubtIsNotReportedExpired(t *testing.T) {
	l, ctx, treasury := newLedger(), t.Context(), create(t)
	order := signed(must(treasury.PrepareMint(ctx, l, treasury.Address(), 500, 10*time.Minute)))
	l.before = func() error { return errLost }
	admitted, _ := treasury.Submit(ctx, l, order)
	l.outcomes[admitted.Ref()] = api.Reason_REASON_UNDECIDED // it will run to its end, however late

	l.before, l.elapsed = nil, time.Hour
	if p := must(treasury.Submit(ctx, l, order)); !p.Result.Confirmed() || l.supply() != 500 {
		t.Errorf("got %v, and the supply is %d", p.Result, l.supply())
	}
}

func TestAuthorityIsRecoveredFromTheLastOrder(t *testing.T) {
	l, ctx, lost, fresh := newLedger(), t.Context(), create(t), create(t)
	var orders []*wallet.Order
	for range 3 {
		orders = append(orders, signed(must(lost.PrepareMint(ctx, l, lost.Address(), 10, 10*time.Minute))))
		l.elapsed += 7 * time.Minute
		must(lost.Submit(ctx, l, orders[len(orders)-1]))
	}
	_, err := fresh.PrepareMint(ctx, l, fresh.Address(), 1, 0)
	wantError(t, err, "does not know the latest mint")

	must(fresh.Submit(ctx, l, orders[2]))
	must(fresh.Submit(ctx, l, orders[0])) // an old order must not turn it back
	must(fresh.Submit(ctx, l, signed(must(fresh.PrepareMint(ctx, l, fresh.Address(), 1, 0)))))
	if l.supply() != 31 {
		t.Errorf("the supply is %d", l.supply())
	}
}

func TestRedeemKeepsTheChange(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	must(w.Submit(t.Context(), l, signed(must(w.PrepareRedeem(t.Context(), l, 60, time.Minute)))))
	if l.supply() != 40 {
		t.Errorf("the supply is %d", l.supply())
	}
	wantBalance(t, l, w, 40)
}

func TestSignaturesBindTheWholeOrder(t *testing.T) {
	l, w := newLedger(), create(t)
	order := signed(must(w.PrepareMint(t.Context(), l, w.Address(), 5, 10*time.Minute)))
	wantError(t, order.Sign(money.GenerateKey()), "not one of the issuer's")
	wantError(t, order.Merge(must(w.PrepareMint(t.Context(), l, w.Address(), 5, 10*time.Minute))), "not of the same order")

	path := filepath.Join(t.TempDir(), "order.json")
	check(order.Save(path))
	text := must(os.ReadFile(path))
	for old, stretched := range map[string]string{`"copies": 9`: `"copies": 10`, `"step_seconds": 75`: `"step_seconds": 750`} {
		check(os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(stretched), 1), 0o600))
		_, err := wallet.ReadOrder(path)
		wantError(t, err, "not a sound order")
	}
}

func FuzzReadOrder(f *testing.F) {
	w, seed := create(f), filepath.Join(f.TempDir(), "order.json")
	check(signed(must(w.PrepareMint(f.Context(), newLedger(), w.Address(), 5, 2*time.Minute))).Save(seed))
	f.Add(must(os.ReadFile(seed)))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "order.json")
		check(os.WriteFile(path, text, 0o600))
		if order, err := wallet.ReadOrder(path); err == nil {
			create(t).Submit(t.Context(), newLedger(), order) // any error will do, but no panic
		}
	})
}
