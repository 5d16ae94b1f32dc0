//go:build findings

package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// putBackAfterPaying returns a closed wallet whose files are both from before it paid a stranger 5 under the key "k".
func putBackAfterPaying(t *testing.T, l *ledger) string {
	path, _ := withOwnCache(t, l)
	backup := backUp(t, path)
	w := open(t, path)
	w.receiveAll(t, l, l.give(w.Address(), 1, 20)) // which it spends, so that the old copy's coin stays good
	must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
	check(errors.Join(w.Close(), os.Rename(backup, path), os.Rename(wallet.DefaultMirror(backup), wallet.DefaultMirror(path))))
	return path
}

func TestAWalletWhoseWholeMachineIsPutBackPaysNoKeyAgain(t *testing.T) {
	l := newLedger()
	path := putBackAfterPaying(t, l)
	onAnotherMachine()
	if open(t, path).Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")); heldBy(l, stranger) != 5 {
		t.Errorf("the payee of 5 has %d", heldBy(l, stranger))
	}
}

func TestAForgottenKeyThatIsDatedAfreshPaysNoMore(t *testing.T) {
	l := newLedger()
	w := open(t, putBackAfterPaying(t, l))
	w.Check(t.Context(), l)
	check(w.Accept())
	l.elapsed = time.Minute
	if w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"), wallet.KeyMadeAt(time.Now().Add(l.elapsed))); heldBy(l, stranger) != 5 {
		t.Errorf("the payee of 5 has %d", heldBy(l, stranger))
	}
}

func TestTwoMirrorsOnTwoMachinesDoNotBothSell(t *testing.T) {
	l := newLedger()
	path, _ := withOwnCache(t, l)
	copied := copyOf(t, wallet.DefaultMirror(path))
	w := adopt(t, path, must(wallet.Open(path, wallet.Options{Mirror: path + ".new"})))
	sale := l.give(w.Address(), 1, 7)[0]
	must(w.Receive(t.Context(), l, sale))
	onAnotherMachine()
	check(os.Remove(path))
	removeAll(filepath.Join(filepath.Dir(path), "*.current"))
	if _, err := restore(t, copied).Receive(t.Context(), l, sale); err == nil {
		t.Error("one receipt is taken twice")
	}
}
