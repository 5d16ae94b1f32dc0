package wallet_test

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// rejections are the ways in which a pending payment comes to be rejected for good.
var rejections = map[string]func(*testing.T, *ledger, testWallet, wallet.Payment){
	"expired": func(_ *testing.T, l *ledger, _ testWallet, _ wallet.Payment) { l.elapsed = 2 * time.Hour },
	"cancelled": func(t *testing.T, l *ledger, w testWallet, p wallet.Payment) {
		must(w.Cancel(t.Context(), l, p.SavedAs))
	},
	"spent": func(_ *testing.T, l *ledger, _ testWallet, p wallet.Payment) { delete(l.unspent, p.Inputs[0]) },
}

func TestARejectedKeyStaysRejectedAndANewKeyPaysOnce(t *testing.T) {
	for how, reject := range rejections {
		for _, kind := range []string{"transfer", "request", "refund", "redeem"} {
			t.Run(kind+" "+how, func(t *testing.T) {
				l, ctx, w := newLedger(), t.Context(), create(t)
				expiry := time.Now().Add(24 * time.Hour)
				w.receiveAll(t, l, l.give(w.Address(), 3, 100))
				bill, owed := must(create(t).NewRequest("bill", 30, expiry)), l.give(must(w.NewRequest("order", 99, expiry)).To, 1, 30)[0]
				wantErrorIs(t, errorOf(w.Receive(ctx, l, owed)), wallet.ErrMismatch)
				made := wallet.KeyMadeAt(time.Time{})
				pay := func(name string) (wallet.Payment, error) {
					switch key := wallet.WithKey(name); kind {
					case "transfer":
						return w.Pay(ctx, l, bill.To, 30, key, made)
					case "request":
						return w.PayRequest(ctx, l, bill, key, made)
					case "refund":
						return w.PayRefund(ctx, l, owed.Coin, bill.To, key, made)
					default:
						return w.Submit(ctx, l, signed(must(w.PrepareRedeem(ctx, l, 30, time.Hour, key, made))), key)
					}
				}
				l.before = func() error { return errLost }
				first, err := pay("first")
				wantErrorIs(t, err, wallet.ErrPending)
				l.before = nil
				reject(t, l, w, first)
				if _, err := pay("first"); how == "spent" { // by another copy of the wallet
					wantErrorIs(t, err, wallet.ErrStale)
					check(w.Accept())
					wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1, wallet.WithKey("undated"))), wallet.ErrMaybePaid) // which tells the wallet the time
					l.elapsed += time.Minute
					made = wallet.KeyMadeAt(time.Now().Add(l.elapsed))
				}

				// That other copy may also have paid a request or a refund.
				want, inDoubt := must(w.Balance()).Spendable, how == "spent" && (kind == "request" || kind == "refund")
				if !inDoubt {
					want -= 30
				}
				var doubt error
				if how == "spent" { // or the key itself
					doubt = wallet.ErrMaybePaid
				}
				for i := range 2 {
					if p, err := pay("first"); !errors.Is(err, doubt) || !p.Result.Final() || p.Result.Confirmed() || !p.Repeated || p.SavedAs != first.SavedAs {
						t.Errorf("repeat %d is %v, with repeated %t and the error %v", i, p.Result, p.Repeated, err)
					}
					if p, err := pay("second"); inDoubt {
						wantErrorIs(t, err, wallet.ErrMaybePaid)
					} else if err != nil || !p.Result.Confirmed() || p.Repeated != (i > 0) {
						t.Errorf("call %d with a new key is %v, with repeated %t and the error %v", i, p.Result, p.Repeated, err)
					}
					w = w.image(t)
				}
				if got := must(w.Balance()).Spendable; got != want {
					t.Errorf("the balance is %d, want %d", got, want)
				}
			})
		}
	}
}
