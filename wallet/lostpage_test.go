package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/wallet"
)

// A change of passphrase rewrites the file, so that no free page happens to have an older copy of the payment.
func TestNoOneLostPageOfAStoreLosesAPaymentsChange(t *testing.T) {
	l, ctx, w := newLedger(), t.Context(), createWith(t, phrase, wallet.Options{})
	w.receiveAll(t, l, l.give(w.Address(), 3, 100))
	must(w.Pay(ctx, l, stranger, 250))
	check(w.store.ChangePassphrase(""))
	sound := must(os.ReadFile(w.path))
	for page := range uint16(len(sound) / os.Getpagesize()) {
		damaged, path := filepath.Join(t.TempDir(), "damaged"), filepath.Join(t.TempDir(), "new")
		check(os.WriteFile(damaged, harm{kind: 5, page: page}.apply(sound, nil), 0o600))
		s, _, err := wallet.Salvage(path, phrase, damaged, network, issuer, wallet.Options{NoMirror: true})
		if err != nil {
			t.Fatalf("page %d: %v", page, err)
		}
		w := adopt(t, path, s)
		check(errors.Join(w.Accept(), w.Resume(ctx, l)))
		wantSpendable(t, w, 50)
	}
}
