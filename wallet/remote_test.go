package wallet_test

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The names are in Latin-1. JSON would turn each of their bad bytes into U+FFFD, and so name another key.
func TestServedStoreTakesNoNameForAnother(t *testing.T) {
	l, expires := newLedger(), time.Now().Add(time.Hour)
	w, _ := served(t, l, "")
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	remote := must(wallet.Connect(w.path, ""))
	till := must(remote.Wallet(wallet.DefaultOwner))

	wantError(t, errorOf(remote.AddWallet("M\xfcller")), "UTF-8")
	wantError(t, errorOf(till.NewRequest("Tisch-\xe4", 5, expires)), "UTF-8")

	w.store.AddWallet("M\ufffdller")
	bill := must(w.NewRequest("Tisch-\ufffd", 5, expires))
	wantError(t, errorOf(remote.Wallet("M\xf6ller")), "UTF-8")
	wantError(t, errorOf(till.Request("Tisch-\xf6")), "UTF-8")
	bill.Reference = "Tisch-\xf6"
	wantError(t, errorOf(till.PayRequest(t.Context(), nil, bill)), "UTF-8")

	if must(remote.AddWallet("Müller")).Address() != must(w.store.Wallet("Müller")).Address() {
		t.Error("the two programs disagree about an owner's address")
	}
}
