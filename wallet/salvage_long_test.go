//go:build long

package wallet_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A trade is a merchant's history, with all the kinds of record that a salvage has to rebuild.
type trade struct {
	ledger            *ledger
	files             map[string][]byte
	sales, mismatches []wallet.Receipt // every second mismatch has been refunded
	bills             []wallet.Request // all paid
	customer          money.Owner
}

const sale, overpaid, bill = 50, 60, 7

func newTrade(t *testing.T) *trade {
	l, ctx, w := newLedger(), t.Context(), mirrored(t)
	h := &trade{ledger: l, customer: money.GenerateKey().Owner()}
	w.receiveAll(t, l, l.give(w.Address(), 1, 100_000))
	for i := range 20 {
		to := must(w.NewRequest(fmt.Sprint(i), sale, time.Now().Add(time.Hour))).To
		h.sales, h.mismatches = append(h.sales, l.give(to, 1, sale)...), append(h.mismatches, l.give(to, 1, overpaid)...)
	}
	w.receiveAll(t, l, h.sales)
	for i, receipt := range h.mismatches {
		wantErrorIs(t, errorOf(w.Receive(ctx, l, receipt)), wallet.ErrMismatch)
		if i%2 == 0 {
			must(w.PayRefund(ctx, l, receipt.Coin, h.customer))
		}
		h.bills = append(h.bills, wallet.Request{Network: network, To: money.GenerateKey().Owner(), Amount: bill, Reference: fmt.Sprint(i), Expiry: time.Now().Add(time.Hour).Unix()})
		must(w.PayRequest(ctx, l, h.bills[i]))
	}
	h.files = map[string][]byte{"store": must(os.ReadFile(w.path)), "mirror": must(os.ReadFile(w.store.Mirror()))}
	return h
}

// afterEachLostPage wipes each page in turn, salvages as docs/wallet.md says, and shows every receipt again.
func (h *trade) afterEachLostPage(t *testing.T, judge func(l *ledger, w testWallet) (complaint string)) {
	for name, sound := range h.files {
		pages, bad := len(sound)/os.Getpagesize(), 0
		for page := range pages {
			l, ctx := newLedger(), t.Context()
			l.unspent, l.outcomes = maps.Clone(h.ledger.unspent), maps.Clone(h.ledger.outcomes)
			damaged, path := filepath.Join(t.TempDir(), "damaged"), filepath.Join(t.TempDir(), "new")
			check(os.WriteFile(damaged, harm{kind: 5, page: uint16(page)}.apply(sound, nil), 0o600))
			s, _, err := wallet.Salvage(path, phrase, damaged, network, issuer, wallet.Options{NoMirror: true})
			w := adopt(t, path, must(s, err))
			w.Resume(ctx, l)
			w.Check(ctx, l)
			for i := range h.sales {
				w.NewRequest(fmt.Sprint(i), sale, time.Now().Add(time.Hour))
				w.Receive(ctx, l, h.sales[i])
				w.Receive(ctx, l, h.mismatches[i])
			}
			check(errors.Join(w.Accept(), w.Resume(ctx, l)))
			if complaint := judge(l, w); complaint != "" {
				if bad++; bad <= 3 {
					t.Errorf("without page %d of the %s, %s", page, name, complaint)
				}
			}
			check(w.Close())
		}
		t.Logf("%d of the %s's %d pages", bad, name, pages)
	}
}

func (h *trade) payRefunds(t *testing.T, l *ledger, w testWallet) (paid, due uint64) {
	for _, r := range must(w.Refunds()) {
		if r.Payment == nil {
			w.PayRefund(t.Context(), l, r.Coin, h.customer)
		}
	}
	return heldBy(l, h.customer), uint64(len(h.mismatches) * overpaid)
}

func TestSalvageForgetsNoRefund(t *testing.T) {
	h := newTrade(t)
	h.afterEachLostPage(t, func(l *ledger, w testWallet) string {
		if listed := len(must(w.Refunds())); listed < len(h.mismatches) {
			return fmt.Sprintf("%d of %d refunds are listed", listed, len(h.mismatches))
		}
		return ""
	})
}

func TestSalvageMakesNoRefundOwedThatWasPaidOrNeverDue(t *testing.T) {
	h := newTrade(t)
	h.afterEachLostPage(t, func(l *ledger, w testWallet) string {
		if paid, due := h.payRefunds(t, l, w); paid > due {
			return fmt.Sprintf("%d was refunded, where %d was due", paid, due)
		}
		return ""
	})
}

// Of these requests, the wallet still has the confirmed payments, unless the page was theirs.
func TestSalvagedWalletDoesNotPayARequestWhosePaymentItStillHas(t *testing.T) {
	h := newTrade(t)
	h.afterEachLostPage(t, func(l *ledger, w testWallet) string {
		kept := 0
		for _, p := range must(w.Payments()) {
			if p.Result.Confirmed() && slices.ContainsFunc(h.bills, func(r wallet.Request) bool { return p.Outputs[0].Owner == r.To }) {
				kept++
			}
		}
		var paid uint64
		for _, request := range h.bills {
			w.PayRequest(t.Context(), l, request)
			paid += heldBy(l, request.To)
		}
		if again := int(paid/bill) - len(h.bills); again > len(h.bills)-kept {
			return fmt.Sprintf("%d requests were paid again, though it lists the payments of %d of the %d", again, kept, len(h.bills))
		}
		return ""
	})
}
