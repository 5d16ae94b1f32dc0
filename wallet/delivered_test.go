package wallet_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// A payer's bank forgets what it is told is kept, so only the copy that goes on may say so.
func TestAnOldCopyVouchesForNoDeliveredCoin(t *testing.T) {
	for _, kind := range []string{"a wage", "a sale", "a coin that does not pay its request"} {
		l, ctx, latest := newLedger(), t.Context(), mirrored(t)
		check(latest.store.IndexOwners(ctx))
		to := latest.Address()
		if kind != "a wage" {
			to = must(latest.NewRequest("tea", 5, time.Now().Add(time.Hour), wallet.WithProvider("bank"))).To
		}
		receipts := l.give(to, 1, map[bool]uint64{true: 5, false: 4}[kind == "a sale"])
		old := latest.snapshot(t)()
		check(old.Check(ctx, l)) // so that it need not look again at once
		latest.receiveAll(t, l, l.give(latest.Address(), 1, 9))
		for range 2 {
			if old.store.TakeDelivered(ctx, l, receipts, "payer")[0] == nil {
				t.Errorf("the old copy says that it has kept %s", kind)
			}
			check(latest.store.TakeDelivered(ctx, l, receipts, "payer")[0])
		}
		wantSpendable(t, latest, 9+receipts[0].Coin.Value)
	}
}

func TestADeliveryKeepsOnlyTheCoinsThatExistAndEachOnce(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	check(w.store.IndexOwners(ctx))
	good := l.give(w.Address(), 3, 10)
	inflated, redated := good[1], good[2]
	inflated.Coin.Value++
	redated.Ref.Expiry++
	errs := w.store.TakeDelivered(ctx, l, []wallet.Receipt{good[0], good[0], inflated, redated, good[2], l.give(stranger, 1, 10)[0]}, "payer")
	var taken []bool
	for _, err := range errs {
		taken = append(taken, err == nil)
	}
	if wantSpendable(t, w, 20); !slices.Equal(taken, []bool{true, true, false, false, true, false}) {
		t.Error(taken, errors.Join(errs...))
	}
	must(w.Pay(ctx, l, stranger, 20))
	check(w.store.TakeDelivered(ctx, l, good[:1], "payer")[0]) // though it is spent
	wantSpendable(t, w, 0)
}

func TestAReceiptIsOfferedOnOneSitesWordAndAgainOnceThatIsSure(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	var told []bool
	w.store.OnParcel(func(_ wallet.Parcel, _ int, isEarly bool) { told = append(told, isEarly) })
	must(w.Pay(t.Context(), l, stranger, 5, wallet.ToProvider("bank")))
	l.before = away
	w.Pay(t.Context(), l, stranger, 6, wallet.ToProvider("bank"))
	if !slices.Equal(told, []bool{true, false}) {
		t.Errorf("its parcels were told as early: %v", told)
	}
}

func TestASalvagedStoreStillDeliversAndTakesDeliveries(t *testing.T) {
	l, ctx, phrase := newLedger(), t.Context(), wallet.NewPhrase()
	w := createWith(t, phrase, wallet.Options{})
	check(w.store.IndexOwners(ctx))
	w.receiveAll(t, l, l.give(w.Address(), 1, 9))
	must(w.Pay(ctx, l, stranger, 9, wallet.ToProvider("bank")))
	request := must(w.NewRequest("tea", 5, time.Now().Add(time.Hour), wallet.WithProvider("bank")))
	path := filepath.Join(t.TempDir(), "salvaged")
	s, _, err := wallet.Salvage(path, phrase, copyOf(t, w.path), l.Info().Network, l.Info().Issuer, wallet.Options{})
	w = adopt(t, path, must(s, err))
	check(w.store.IndexOwners(ctx))
	receipts := append(l.give(w.Address(), 1, 2), l.give(request.To, 1, 5)...)
	if slices.Contains(w.store.TakeDelivered(ctx, l, receipts, "payer"), nil) || len(parcelsOf(w.store)) != 1 {
		t.Error("it vouches for a coin while it is stale, or has lost its parcel")
	}
	w.Check(ctx, l)
	check(w.Accept())
	check(errors.Join(w.store.TakeDelivered(ctx, l, receipts, "payer")...))
	wantSpendable(t, w, 7)
}
