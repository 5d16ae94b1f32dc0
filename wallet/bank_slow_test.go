//go:build long || tooling

package wallet_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestABackupFromBeforeTheFirstMirrorAndAnotherPassphraseIsStale(t *testing.T) {
	path, backup := copiesFromBeforeMirrors(t)
	check(must(wallet.Open(path, wallet.Options{NoMirror: true})).ChangePassphrase("secret"))
	adopt(t, path, must(wallet.Open(path, wallet.Options{Passphrase: "secret", Mirror: filepath.Join(t.TempDir(), "mirror")}))).earn(t, newLedger(), 5)
	wantErrorIs(t, must(open(t, backup).Balance()).Err(), wallet.ErrStale)
}

func TestAListPaysEachLineOnceThroughLostAnswersAndExpiry(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	var list []wallet.Payee
	for i := range 2500 {
		list = append(list, wallet.Payee{To: holders[i%3].Owner(), Amount: 2, Reference: fmt.Sprint(i)})
	}
	w := funded(t, l, 5000)
	wantError(t, errorOf(w.PayList(ctx, l, append(list[:2500:2500], list[0]), wages)), "cannot spend 5002")
	must(w.PayList(ctx, l, list[1:], wages, wallet.DryRun()))
	for _, hook := range []*func() error{&l.before, &l.after} {
		*hook = func() error { return errLost }
		wantErrorIs(t, errorOf(w.PayList(ctx, l, list, wages)), wallet.ErrPending)
		*hook, l.elapsed, w = nil, l.elapsed+time.Hour, w.image(t)
		check(w.Resume(ctx, l))
	}
	wantErrorIs(t, errorOf(w.PayList(ctx, l, list[1:], wages)), wallet.ErrConflict)
	slices.Reverse(list)
	coins := map[money.Coin]bool{}
	for i, r := range must(w.PayList(ctx, l, list, wages)) {
		if coins[r.Receipt.Coin] = true; !l.unspent[r.Receipt.Coin] || r.Receipt.Coin.Owner != list[i].To {
			t.Fatalf("line %d has %+v", i, r)
		}
	}
	if lines := must(w.Statement(wallet.Period{})); len(coins) != 2500 || len(lines) != 2501 || lines[0].Balance != 0 || must(w.ListProgress("wages of José")) != 2500 {
		t.Errorf("there are %d coins, and %d lines that end with %+v", len(coins), len(lines), lines[0])
	}
	wantBalance(t, l, w, 0)
}
