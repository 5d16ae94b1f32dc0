package wallet_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// must returns a call's value, and panics at its error.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error about %q", err, words)
	}
}

type testWallet struct {
	*wallet.Wallet
	path string
}

func create(t testing.TB) testWallet {
	path := filepath.Join(t.TempDir(), "test.wallet")
	w := must(wallet.Create(path, network, issuer))
	t.Cleanup(func() { w.Close() })
	return testWallet{w, path}
}

// image returns the wallet as another process would find it, if this one died now.
func (w testWallet) image(t *testing.T) testWallet {
	path := filepath.Join(t.TempDir(), "image.wallet")
	check(os.WriteFile(path, must(os.ReadFile(w.path)), 0o600))
	image := must(wallet.Open(path))
	t.Cleanup(func() { image.Close() })
	return testWallet{image, path}
}

func signed(o *wallet.Order) *wallet.Order {
	check(errors.Join(o.Sign(holders[0]), o.Sign(holders[2])))
	return o
}

func funded(t testing.TB, l *ledger, amount uint64) testWallet {
	w := create(t)
	must(w.Submit(t.Context(), l, signed(must(w.PrepareMint(t.Context(), l, w.Address(), amount, 0)))))
	return w
}

func receiptOf(p wallet.Payment) wallet.Receipt {
	receipt, _ := p.Receipt()
	return must(wallet.ParseReceipt(receipt.String()))
}

// wantBalance also spends the balance, to show that it is real.
func wantBalance(t *testing.T, l *ledger, w testWallet, want uint64) {
	t.Helper()
	if b := w.Balance(); b.Spendable != want || b.Reserved != 0 || b.Pending != 0 {
		t.Fatalf("the balance is %+v, want %d", b, want)
	}
	if want > 0 && !must(w.Pay(t.Context(), l, w.Address(), want)).Result.Confirmed() {
		t.Fatal("the balance cannot be spent")
	}
}

func TestCrashInMidPaymentLosesNoCoin(t *testing.T) {
	for name, test := range map[string]struct {
		settled, pruned bool
		away            time.Duration
		paid            uint64
	}{
		"before it arrives":                        {paid: 30},
		"before it arrives, and back late":         {away: time.Hour},
		"before it arrives, and back far too late": {away: time.Hour, pruned: true},
		"after it settles":                         {settled: true, paid: 30},
		"after it settles, and back late":          {settled: true, away: time.Hour, paid: 30},
		"after it settles, and back far too late":  {settled: true, away: time.Hour, pruned: true, paid: 30},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger()
			payer, payee := funded(t, l, 100), create(t)
			var survivor testWallet
			crash := func() error { survivor = payer.image(t); return errLost }
			if l.before = crash; test.settled {
				l.before, l.after = nil, crash
			}
			if _, err := payer.Pay(t.Context(), l, payee.Address(), 30); !errors.Is(err, wallet.ErrPending) {
				t.Fatalf("got %v", err)
			}
			l.before, l.after, l.elapsed, l.pruned = nil, nil, test.away, test.pruned

			_, err := survivor.Pay(t.Context(), l, payee.Address(), 1)
			wantError(t, err, "100 more is reserved")
			check(survivor.Resume(t.Context(), l))
			err = payee.Receive(t.Context(), l, receiptOf(survivor.Payments()[1]))
			if (err == nil) != (test.paid > 0) {
				t.Errorf("receiving: %v", err)
			}
			wantBalance(t, l, survivor, 100-test.paid)
			wantBalance(t, l, payee, test.paid)
		})
	}
}

func TestNothingIsSentUnlessItIsSaved(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	l.before = func() error { t.Error("the payment was sent"); return nil }
	dir := filepath.Dir(w.path)
	check(os.Rename(dir, dir+".away"))
	_, err := w.Pay(t.Context(), l, issuer, 30)
	wantError(t, err, "saving the wallet")
	check(os.Rename(dir+".away", dir))
	l.before = nil
	wantBalance(t, l, w, 100)
}

func TestPaymentReportedAsFailedIsNeverSent(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	*wallet.SyncDir = func(*os.File) error { return errLost }
	_, err := w.Pay(t.Context(), l, issuer, 30)
	*wallet.SyncDir = (*os.File).Sync
	survivor := w.image(t)
	check(survivor.Resume(t.Context(), l))
	if sent := survivor.Balance().Spendable == 70; sent && !errors.Is(err, wallet.ErrPending) {
		t.Errorf("the payment was sent after the error %v", err)
	}
}

func TestStaleCopyDropsOnlyTheCoinsThatAreGone(t *testing.T) {
	l := newLedger()
	w := funded(t, l, 100)
	must(w.Pay(t.Context(), l, w.Address(), 70))
	backup := w.image(t)
	must(w.Pay(t.Context(), l, issuer, 70))
	if p := must(backup.Pay(t.Context(), l, issuer, 90)); p.Result.Reason != api.Reason_REASON_INPUT_ABSENT {
		t.Fatalf("got %v", p.Result)
	}
	wantBalance(t, l, backup, 30)
}

func TestReceiptIsGoodOnceAndOnlyAsWritten(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 100), create(t)
	receipt := receiptOf(must(payer.Pay(ctx, l, shop.Address(), 30)))

	inflated, redated := receipt, receipt
	inflated.Coin.Value++
	redated.Ref.Expiry++
	wantError(t, shop.Receive(ctx, l, inflated), "not one that its payment made")
	wantError(t, shop.Receive(ctx, l, redated), "altered")
	wantError(t, payer.Receive(ctx, l, receipt), "the receipt is for")

	check(shop.Receive(ctx, l, receipt))
	wantError(t, shop.Receive(ctx, l, receipt), "received already")
	wantBalance(t, l, shop, 30)
	wantError(t, shop.Receive(ctx, l, receipt), "spent already")
}

func TestFileIsGuarded(t *testing.T) {
	w := create(t)
	_, err := wallet.Open(w.path)
	wantError(t, err, "another command is using")
	w.Close()
	if _, err := wallet.Create(w.path, network, issuer); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating over a wallet: got %v", err)
	}
	check(must(wallet.Open(w.path)).Close())
	check(os.Chmod(w.path, 0o640))
	_, err = wallet.Open(w.path)
	wantError(t, err, "chmod 600")
}

func TestWalletKeepsToItsNetwork(t *testing.T) {
	w := must(wallet.Create(filepath.Join(t.TempDir(), "w"), money.Network{4}, issuer))
	defer w.Close()
	wantError(t, w.Resume(t.Context(), newLedger()), "holds money of network")
}

func FuzzParseReceipt(f *testing.F) {
	f.Add(wallet.Receipt{Coin: money.GenesisAuthority(network, issuer)}.String())
	f.Add(wallet.Receipt{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := wallet.ParseReceipt(text); err == nil && (r.String() != text || r.Coin.Value > money.MaxValue) {
			t.Fatalf("accepted %+v", r)
		}
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(must(os.ReadFile(funded(f, newLedger(), 5).path)))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "w")
		check(os.WriteFile(path, text, 0o600))
		if w, err := wallet.Open(path); err == nil {
			defer w.Close()
			w.Balance()
			w.Resume(t.Context(), newLedger()) // any error will do, but no panic
		}
	})
}
