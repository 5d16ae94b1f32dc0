package wallet_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

// Bug 1004. To the wallet, a reply that is lost looks like one that is heard.
func TestAListWhoseReplyWasLostIsNotPaidAgainUnderANewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, ctx := newLedger(), t.Context()
		w := funded(t, l, 100)
		pay := func(key, after string, amounts ...uint64) error {
			return errorOf(w.PayList(ctx, l, linesOf(amounts...), wallet.WithKey(key), wallet.After(after)))
		}
		check(pay("may", "", 1, 2))
		wantError(t, pay("may again", "", 1, 2), `paid in the list "may"`)
		wantError(t, pay("may, edited", "", 1, 3), `1 of these lines`)
		wantError(t, pay("may again", "no such list", 1, 2), `paid in the list "may"`)
		check(pay("june", "may", 1, 2))
		check(pay("june", "may", 1, 2))
		wantError(t, pay("june again", "may", 1, 2), `paid in the list "june"`)
		wantError(t, pay("june again", "", 1, 2), `paid in the list "june"`)
		check(pay("bonus", "", 7))
		check(pay("july", "bonus", 1, 2))
		wantSpendable(t, w, 84)
		time.Sleep(36 * 24 * time.Hour)
		wantError(t, pay("july, much later", "", 1, 3), `paid in the list "july"`)
		check(pay("autumn", "july", 1, 2))
	})
}
