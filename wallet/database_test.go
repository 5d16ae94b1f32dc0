//go:build long || tooling

package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/wallet"
)

// movedIn returns a closed store that has 100, and whose log is in a new database.
func movedIn(t *testing.T, l *ledger) (w testWallet, phrase string, g *postgres.Group) {
	phrase, g = wallet.NewPhrase(), postgres.Start(t, 0)
	w = createWith(t, phrase, wallet.Options{Mirror: filepath.Join(t.TempDir(), "mirror")})
	w.receiveAll(t, l, l.give(w.Address(), 10, 10))
	check(w.Store().Close())
	wantError(t, wallet.MoveToDatabase(t.Context(), w.path, "", wallet.Database{Address: g.Address()}), "second server")
	check(wallet.MoveToDatabase(t.Context(), w.path, "", wallet.Database{Address: g.Address(), OneServer: true}))
	return w, phrase, g
}

func fromDatabase(t *testing.T, phrase string, server *postgres.Server) testWallet {
	onAnotherMachine()
	path := filepath.Join(t.TempDir(), "w")
	check(wallet.RestoreFromDatabase(t.Context(), path, phrase, "", wallet.Database{Address: server.Address(), OneServer: true}))
	return open(t, path)
}

func TestAStoreInADatabaseKeepsItsChangeAndItsKeysWithoutItsFile(t *testing.T) {
	l := newLedger()
	w, phrase, g := movedIn(t, l)
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: w.path + ".new"})), "takes the place of a mirror")
	twin := copyOf(t, w.path)
	w = open(t, w.path)
	must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
	wantErrorIs(t, errorOf(wallet.Open(twin, wallet.Options{})), wallet.ErrHasWriter)
	check(w.Store().ChangePassphrase("new"))
	w = adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Passphrase: "new"})))
	must(w.Pay(t.Context(), l, stranger, 7, wallet.WithKey("next")))
	check(w.Store().Close())
	check(os.Remove(w.path))

	wantError(t, wallet.RestoreFromDatabase(t.Context(), w.path, wallet.NewPhrase(), "", wallet.Database{Address: g.Address(), OneServer: true}), "check the recovery phrase")
	wantErrorIs(t, errorOf(os.Stat(w.path)), os.ErrNotExist)
	w = fromDatabase(t, phrase, g.Primary)
	if p := must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k"))); !p.Repeated || heldBy(l, stranger) != 12 {
		t.Errorf("the payee of 12 has %d", heldBy(l, stranger))
	}
	wantBalance(t, l, w, 88)
}

func TestADatabaseThatIsPutBackOnceEveryFileIsLostPaysNoKeyAgain(t *testing.T) {
	l := newLedger()
	w, phrase, g := movedIn(t, l)
	backup := g.Backup()
	w = open(t, w.path)
	must(w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")))
	check(w.Store().Close())
	backup.Start()
	w = fromDatabase(t, phrase, backup)
	if _, err := w.Pay(t.Context(), l, stranger, 5, wallet.WithKey("k")); err == nil || must(w.Balance()).Stale != wallet.OldCopy || heldBy(l, stranger) != 5 {
		t.Errorf("the repeat gave %v, and the payee of 5 has %d", err, heldBy(l, stranger))
	}
}

// Neither database knows of the other, so both writers have their leases.
func TestTwoDatabasesOfOneStoreDoNotBothGoOn(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w, phrase, g := movedIn(t, l)
	backup := g.Backup()
	backup.Start()
	w, twin, sale := open(t, w.path), fromDatabase(t, phrase, backup), l.give(w.Address(), 1, 7)[0]
	check(errors.Join(w.Check(ctx, l), twin.Check(ctx, l)))
	must(twin.Receive(ctx, l, sale))
	wantErrorIs(t, errorOf(w.Receive(ctx, l, sale)), wallet.ErrDoubtful)
}
