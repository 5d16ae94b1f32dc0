package wallet_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The backup is from before the first mirror was lost. Whoever drops the later mirror for it will sell twice.
func TestOldStoreSendsItsOwnerToALaterMirror(t *testing.T) {
	l, ctx, dir := newLedger(), t.Context(), t.TempDir()
	mirror := filepath.Join(dir, "first")
	w := createWith(t, phrase, wallet.Options{Mirror: mirror})
	receipt := l.give(must(w.NewRequest("order-17", 250, time.Now().Add(time.Hour))).To, 1, 250)[0]
	backups, oldMirror := []string{copyOf(t, w.path)}, copyOf(t, mirror)

	for i, name := range []string{"first", "second", "third"} {
		check(w.Close())
		check(os.Remove(mirror))
		mirror = filepath.Join(dir, name+"-new")
		w = adopt(t, w.path, must(wallet.Open(w.path, wallet.Options{Mirror: mirror})))
		if i == 0 {
			must(w.Receive(ctx, l, receipt))
		}
		check(w.Close())
		for _, backup := range backups {
			wantError(t, errorOf(wallet.Open(backup, wallet.Options{Mirror: mirror})), "this wallet file is an old copy")
		}
		backups = append(backups, copyOf(t, w.path))

		path := filepath.Join(dir, name+".wallet") // as the error says
		w = adopt(t, path, must(wallet.Restore(path, phrase, wallet.Options{Mirror: mirror})))
		wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrReceived)
	}
	check(w.Close())
	check(os.Remove(mirror))
	wantError(t, errorOf(wallet.Open(w.path, wallet.Options{Mirror: oldMirror})), "an old copy of this wallet's mirror")
}
