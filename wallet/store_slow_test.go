//go:build long || tooling

package wallet_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestPhraseAndMirrorRestoreEverything(t *testing.T) {
	l, ctx, w, payer := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{}), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 5000, 1)) // more than one record, before there is a mirror
	check(w.Close())
	mirror := filepath.Join(t.TempDir(), "mirror")
	w = adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Mirror: mirror})))

	old := testWallet{Wallet: must(w.store.AddWallet("old"))}
	old.receiveAll(t, l, l.give(old.Address(), 2, 4))
	payer.receiveAll(t, l, l.give(payer.Address(), 1, 50))
	receipt := receiptOf(must(payer.PayRequest(ctx, l, must(w.NewRequest("order-1", 50, time.Now().Add(time.Hour))))))
	must(w.Receive(ctx, l, receipt))
	var left string // the mirror at the instant that a payment settles
	l.after = func() error { left = copyOf(t, mirror); return errLost }
	w.Pay(ctx, l, stranger, 30)
	l.after = nil

	wrong := filepath.Join(t.TempDir(), "wrong")
	wantError(t, errorOf(wallet.Restore(wrong, wallet.NewPhrase(), wallet.Options{Mirror: left})), "recovery phrase is wrong")
	wantErrorIs(t, errorOf(os.Stat(wrong)), fs.ErrNotExist)

	w = restore(t, left)
	check(w.Resume(ctx, l))
	if !must(w.Request("order-1")).Paid() {
		t.Error("the request is unpaid again")
	}
	wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrReceived)
	wantBalance(t, l, w, 5020)
	wantBalance(t, l, testWallet{Wallet: must(w.store.Wallet("old"))}, 8)
}
