//go:build long || tooling

package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

// Payments, merges, checks and repeated receipts race, while a fifth of all calls are lost.
func TestEverythingAtOnceKeepsTheBalanceTrue(t *testing.T) {
	l, w, shop := newLedger(), mirrored(t), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 600, 1000))
	sometimes := func() error {
		if time.Sleep(rand.N(2 * time.Millisecond)); rand.N(10) == 0 {
			return errLost
		}
		return nil
	}
	l.before, l.after = sometimes, sometimes
	var requests []wallet.Request
	for i := range 300 {
		requests = append(requests, must(shop.NewRequest(fmt.Sprint(i), 1+rand.N[uint64](3000), time.Now().Add(time.Hour))))
	}
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	var matched [300]atomic.Int32
	inParallel(24, func(worker int) {
		for ctx.Err() == nil {
			switch i := rand.N(len(requests)); {
			case worker == 0:
				w.store.Maintain(ctx, l, func(error) {})
			case worker == 1:
				if err := w.Check(ctx, l); errors.Is(err, wallet.ErrStale) {
					t.Error(err)
				}
				w.Resume(ctx, l)
			case worker < 6:
				receipts := l.give(w.Address(), 40, 100)
				w.receiveAll(t, l, receipts)
				w.Merge(ctx, l)
			case worker < 10:
				w.Pay(ctx, l, stranger, 1+rand.N[uint64](50_000))
			default:
				if p, err := w.PayRequest(ctx, l, requests[i]); err == nil || errors.Is(err, wallet.ErrPending) {
					if r, _ := shop.Receive(t.Context(), l, receiptOf(p)); r.Paid() {
						matched[i].Add(1)
					}
				}
			}
		}
	})
	l.before, l.after = nil, nil
	check(w.Resume(t.Context(), l))
	for i, r := range requests {
		if paid := heldBy(l, r.To); paid > r.Amount || uint64(matched[i].Load())*r.Amount > paid {
			t.Errorf("a request for %d was paid %d, and matched %d times", r.Amount, paid, matched[i].Load())
		}
	}
	t.Log(len(must(w.Payments())), "payments")
	wantBalance(t, l, w, heldBy(l, w.Address()))
}

// A mirror that has been cut short must restore all, or say that it cannot.
func TestTruncatedMirrorIsNeverRestoredInSilence(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	for _, r := range l.give(w.Address(), 100, 10) {
		must(w.Receive(t.Context(), l, r))
	}
	sound, outcomes := must(os.ReadFile(w.store.Mirror())), map[string]int{}
	for size := 0; size < len(sound); size += 1500 {
		mirror, path := filepath.Join(t.TempDir(), "mirror"), filepath.Join(t.TempDir(), "wallet")
		check(os.WriteFile(mirror, sound[:size], 0o600))
		s, err := wallet.Restore(path, phrase, wallet.Options{Mirror: mirror})
		if err != nil {
			outcomes["refused"]++
		} else if b := must(adopt(t, path, s).Balance()); b.Coins == 100 {
			outcomes["whole"]++
		} else {
			t.Errorf("cut at %d, it restores %d coins", size, b.Coins)
		}
	}
	t.Log(outcomes)
}
