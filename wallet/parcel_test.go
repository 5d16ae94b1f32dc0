package wallet_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func parcelsOf(s *wallet.Store) (all []wallet.Parcel) {
	check(s.Parcels(func(p wallet.Parcel, _ int) { all = append(all, p) }))
	return all
}

func TestAReceiptIsKeptForItsProviderOnlyOnceItsPaymentIsConfirmed(t *testing.T) {
	for _, expires := range []bool{false, true} {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		l.before = away
		wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 5, wallet.ToProvider("bank"))), wallet.ErrPending)
		check(w.store.Close())
		if w, l.before = open(t, w.path), nil; len(parcelsOf(w.store)) > 0 {
			t.Error("a pending payment has a parcel")
		}
		if expires {
			l.elapsed = time.Hour
		}
		check(w.Resume(ctx, l))
		if all := parcelsOf(w.store); expires != (len(all) == 0) {
			t.Fatalf("it expired: %t, and left %v", expires, all)
		} else if !expires {
			receipts := must(w.store.ReceiptsIn(all[0]))
			if receipts[0].Coin.Value != 5 || must(w.store.NoteTaken(all[0], nil)) != 1 || must(w.store.NoteTaken(all[0], receipts)) != 0 || len(parcelsOf(w.store)) > 0 {
				t.Errorf("the parcel had %v, and outlives them", receipts)
			}
		}
	}
}

func TestAProvidersNameIsNoPartOfALine(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	must(w.PayList(ctx, l, linesOf(5), wages))
	wantErrorIs(t, errorOf(w.PayList(ctx, l, []wallet.Payee{{To: stranger, Amount: 5, Provider: "bank"}}, wallet.WithKey("again"))), wallet.ErrConflict)
}

func TestAFullAddressIsReadOnlyWhereItsReceiptIsDelivered(t *testing.T) {
	full := wallet.FullAddress(stranger, "first-bank")
	if to, provider, err := wallet.ParseFullAddress(" " + strings.ToUpper(full) + "\n"); to != stranger || provider != "first-bank" {
		t.Error(to, provider, err)
	}
	for _, bad := range []string{stranger.String() + "@", full + "@x", full + ".example", "@first-bank"} {
		if _, _, err := wallet.ParseFullAddress(bad); err == nil {
			t.Errorf("%q is taken for an address", bad)
		}
	}
	wantError(t, errorOf(wallet.ParseAddress(full)), `leave "@first-bank" out`)
}
