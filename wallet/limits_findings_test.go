//go:build findings

package wallet_test

import (
	"bytes"
	"errors"
	"os"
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

func TestAWalletOpensAfterAKillAsItStartsAMirror(t *testing.T) {
	w := mirrored(t)
	check(errors.Join(w.Close(), os.WriteFile(w.path+".second", nil, 0o600)))
	s, err := wallet.Open(w.path, wallet.Options{Mirror: w.path + ".second"})
	if err != nil {
		t.Fatal(err)
	}
	check(s.Close())
}
