//go:build long || tooling

package wallet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/wallet"
)

func TestAStoreHidesItsOwnersNames(t *testing.T) {
	w := createWith(t, phrase, wallet.Options{Passphrase: "secret"})
	must(w.store.AddWallet("Ann Example"))
	if check(w.Close()); bytes.Contains(must(os.ReadFile(w.path)), []byte("Ann Example")) {
		t.Error("the name is in the file")
	}
}

func TestANewPassphraseHidesAllThatAStoreShowedAndLosesNothing(t *testing.T) {
	h, locked := newHistory(t, true), wallet.Options{Passphrase: "secret"}
	check(open(t, h.path).store.ChangePassphrase(locked.Passphrase))
	hidden := must(os.ReadFile(h.path))
	for _, shown := range [][]byte{[]byte(wallet.DefaultOwner), h.request.To.Append(nil), h.receipts[0].Coin.Payment[:]} {
		if !bytes.Contains(h.files[h.path], shown) || bytes.Contains(hidden, shown) {
			t.Errorf("%q was not in the file, or still is", shown)
		}
	}
	path := filepath.Join(t.TempDir(), "salvaged")
	s, _, err := wallet.Salvage(path, phrase, h.path, network, issuer, wallet.Options{NoMirror: true})
	if receipts := must(adopt(t, path, must(s, err)).Receipts()); len(receipts) != len(h.receipts) {
		t.Errorf("a salvage finds %d receipts", len(receipts))
	}
	for _, sealed := range rowsOf(t, hidden) {
		overwrite(h.path, sealed, make([]byte, len(sealed)))
	}
	wantErrorIs(t, errorOf(wallet.Open(h.path, locked)), wallet.ErrMended)
	if books := must(booksOf(adopt(t, h.path, must(wallet.Open(h.path, locked))))); books != h.books {
		t.Errorf("it now shows %s", books)
	}
}
