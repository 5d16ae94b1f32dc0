//go:build long || tooling

package wallet_test

import (
	"context"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestAnOldCopyRepeatsNothingHoweverLongItHasLain(t *testing.T) {
	ctx := t.Context()
	for name, prepare := range map[string]func(*upgraded, testWallet) func(testWallet) error{
		"a request": func(l *upgraded, _ testWallet) func(testWallet) error {
			bill := wallet.Request{Network: network, To: stranger, Amount: 5, Reference: "bill", Expiry: 1 << 40, Made: time.Now().Unix()}
			return func(w testWallet) error { return errorOf(w.PayRequest(ctx, l, bill)) }
		},
		"a list": func(l *upgraded, _ testWallet) func(testWallet) error {
			return func(w testWallet) error { return errorOf(w.PayList(ctx, l, linesOf(2, 3), wages)) }
		},
		"a refund": func(l *upgraded, w testWallet) func(testWallet) error {
			coin := w.oweRefund(t, l.ledger)
			return func(w testWallet) error { return errorOf(w.PayRefund(ctx, l, coin, stranger)) }
		},
		"a token": func(l *upgraded, w testWallet) func(testWallet) error {
			token, _ := must(funded(t, l.ledger, 9).Reserve(ctx, l, w.Address(), 9, time.Now().Add(240*time.Hour))).Token()
			return func(w testWallet) error {
				return errorOf(w.TakeToken(ctx, l, token, time.Time{}, wallet.Lasting(time.Hour)))
			}
		},
		"a redeem": func(l *upgraded, _ testWallet) func(testWallet) error {
			return func(w testWallet) error {
				order, err := w.PrepareRedeem(ctx, l, 5, time.Hour, wages)
				if err != nil {
					return err
				}
				return errorOf(w.Submit(ctx, l, signed(order)))
			}
		},
	} {
		for _, idle := range []time.Duration{0, 9 * time.Hour} {
			l, w := newUpgraded(), mirrored(t)
			w.receiveAll(t, l.ledger, l.give(w.Address(), 1, 100))
			act := prepare(l, w)
			old, coins := w.snapshot(t), maps.Clone(l.unspent)
			l.elapsed += idle
			check(act(w))
			l.elapsed += idle
			maps.Copy(l.unspent, coins) // so that no coin gives the old copy away
			sent := len(l.outcomes)
			if err := act(old()); !errors.Is(err, wallet.ErrMaybePaid) && !errors.Is(err, wallet.ErrDoubtful) || len(l.outcomes) > sent {
				t.Errorf("%s, after %v: the old copy has sent %d payments, and says %v", name, idle, len(l.outcomes)-sent, err)
			}
			check(w.Check(ctx, l))
		}
	}
}

func TestABusyStoreLeavesNoMarkOwing(t *testing.T) {
	for _, byHand := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			l, w := newLedger(), mirrored(t)
			w.keepBusy(t, l)
			old := w.snapshot(t)
			w.keepBusyUnmarked(t, l)
			ctx, stop := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer stop()
			if byHand {
				check(w.store.SendOwedMarks(ctx, l))
			} else {
				go w.store.Maintain(ctx, l, func(err error) { t.Error(err) })
				time.Sleep(31 * time.Second)
			}
			wantErrorIs(t, old().Check(ctx, l), wallet.ErrStale)
		})
	}
}
