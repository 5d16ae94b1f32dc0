package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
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

func errorOf[T any](_ T, err error) error { return err }

func wantErrorIs(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

var phrase = wallet.NewPhrase()

// A testWallet is the default wallet of a store.
type testWallet struct {
	*wallet.Wallet
	store *wallet.Store
	path  string
}

func adopt(t testing.TB, path string, s *wallet.Store) testWallet {
	t.Cleanup(func() { s.Close() })
	return testWallet{must(s.Wallet(wallet.DefaultOwner)), s, path}
}

// create makes a wallet without a mirror, so that its copies know nothing of each other.
func create(t testing.TB) testWallet { return createWith(t, wallet.NewPhrase(), wallet.Options{}) }

func createWith(t testing.TB, phrase string, options wallet.Options) testWallet {
	path := filepath.Join(t.TempDir(), "test.wallet")
	options.NoMirror = options.Mirror == ""
	return adopt(t, path, must(wallet.Create(path, phrase, network, issuer, options)))
}

func open(t testing.TB, path string) testWallet {
	return adopt(t, path, must(wallet.Open(path, wallet.Options{})))
}

func copyOf(t *testing.T, path string) string {
	to := filepath.Join(t.TempDir(), "copy")
	check(os.WriteFile(to, must(os.ReadFile(path)), 0o600))
	return to
}

// image returns the wallet as another process would find it, if this one died now.
func (w testWallet) image(t *testing.T) testWallet { return open(t, copyOf(t, w.path)) }

// receiveAll takes many receipts at once.
func (w testWallet) receiveAll(t *testing.T, l *ledger, receipts []wallet.Receipt) {
	inParallel(len(receipts), func(i int) { must(w.Receive(t.Context(), l, receipts[i])) })
}

func inParallel(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(500)
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	group.Wait()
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
	if b := must(w.Balance()); b.Spendable != want || b.Reserved != 0 || b.Change != 0 || b.Pending != 0 {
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
			_, err = payee.Receive(t.Context(), l, receiptOf(must(survivor.Payments())[1]))
			if (err == nil) != (test.paid > 0) {
				t.Errorf("receiving: %v", err)
			}
			wantBalance(t, l, survivor, 100-test.paid)
			wantBalance(t, l, payee, test.paid)
		})
	}
}

// A payment makes four commits: to the mirror and to the file, before it is sent
// and after. Each fails in two ways: it is lost, or it lands and is reported lost.
func TestFailedWriteNeverHidesOrSendsAnUnsavedPayment(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	for failing := range 4 {
		for _, lands := range []bool{false, true} {
			l, w := newLedger(), mirrored(t)
			w.receiveAll(t, l, l.give(w.Address(), 1, 100))
			commits := 0
			kv.Commit = func(tx *bolt.Tx) error {
				if commits++; commits <= failing {
					return tx.Commit()
				} else if lands {
					check(tx.Commit())
				}
				return errLost
			}
			l.before = func() error {
				if failing < 2 {
					t.Error("the payment was sent before it was saved twice")
				}
				return nil
			}
			wantErrorIs(t, errorOf(w.Pay(t.Context(), l, stranger, 30)), wallet.ErrPending)
			kv.Commit = (*bolt.Tx).Commit
			if _, err := w.Pay(t.Context(), l, stranger, 5); err == nil || errors.Is(err, wallet.ErrPending) {
				t.Errorf("paying after a failed write: got %v", err)
			}

			l.before = nil
			check(w.Close())
			w = open(t, w.path)
			check(w.Resume(t.Context(), l))
			if failing == 0 && !lands {
				wantBalance(t, l, w, 100)
			} else {
				wantBalance(t, l, w, 70)
			}
		}
	}
}

func TestStaleCopySaysSoAndKeepsEveryRecord(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 100)
	spent := receiptOf(must(w.Pay(ctx, l, w.Address(), 70)))
	payer, checker := w.image(t), w.image(t)
	must(w.Pay(ctx, l, stranger, 70))

	p, err := payer.Pay(ctx, l, stranger, 90)
	if wantErrorIs(t, err, wallet.ErrStale); p.Result.Reason != api.Reason_REASON_INPUT_ABSENT {
		t.Errorf("got %v", p.Result)
	}
	wantErrorIs(t, checker.Check(ctx, l), wallet.ErrStale)
	for _, stale := range []testWallet{payer, checker} {
		if b := must(stale.Balance()); b.Spendable != 30 || b.Missing != 70 {
			t.Errorf("the balance is %+v", b)
		}
	}
	l.unspent[spent.Coin] = true // as if "absent" had been a mistake
	check(payer.Check(ctx, l))
	wantBalance(t, l, payer, 100)
}

func TestOwnChangeIsNoPayment(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	w := funded(t, l, 1000)
	l.after = func() error { return errLost }
	p, _ := w.Pay(ctx, l, stranger, 10)
	l.after = nil
	change := wallet.Receipt{Ref: p.Ref(), Coin: p.Coin(p.ID(), 1)}
	wantError(t, errorOf(w.Receive(ctx, l, change)), "made itself")
	check(w.Resume(ctx, l))
	wantErrorIs(t, errorOf(w.Receive(ctx, l, change)), wallet.ErrReceived)
	wantBalance(t, l, w, 990)
}

func TestReceiptIsGoodOnceAndOnlyAsWritten(t *testing.T) {
	l, ctx := newLedger(), t.Context()
	payer, shop := funded(t, l, 100), create(t)
	receipt := receiptOf(must(payer.Pay(ctx, l, shop.Address(), 30)))

	inflated, redated := receipt, receipt
	inflated.Coin.Value++
	redated.Ref.Expiry++
	wantError(t, errorOf(shop.Receive(ctx, l, inflated)), "not one that its payment made")
	wantError(t, errorOf(shop.Receive(ctx, l, redated)), "altered")
	wantError(t, errorOf(payer.Receive(ctx, l, receipt)), "the receipt is for")

	before := shop.image(t)
	must(shop.Receive(ctx, l, receipt))
	wantError(t, errorOf(shop.Receive(ctx, l, receipt)), "received already")
	wantBalance(t, l, shop, 30)
	wantError(t, errorOf(shop.Receive(ctx, l, receipt)), "received already")
	wantError(t, errorOf(before.Receive(ctx, l, receipt)), "spent already")
}

func TestWalletKeepsToItsNetwork(t *testing.T) {
	w := must(wallet.OpenOrCreate(filepath.Join(t.TempDir(), "w"), money.Network{4}, issuer))
	defer w.Close()
	wantError(t, w.Resume(t.Context(), newLedger()), "holds money of network")
}

func TestPaymentsAtOnceDoNotRaceForCoins(t *testing.T) {
	const payments = 200
	l := newLedger()
	w := funded(t, l, payments*10) // one coin, and not a unit to spare
	var mu sync.Mutex
	inFlight, most := 0, 0
	count := func(step int) { mu.Lock(); inFlight += step; most = max(most, inFlight); mu.Unlock() }
	l.before = func() error { count(1); time.Sleep(50 * time.Millisecond); count(-1); return nil }
	inParallel(payments, func(int) {
		if p, err := w.Pay(t.Context(), l, stranger, 10); err != nil || !p.Result.Confirmed() {
			t.Errorf("got %v, %v", p.Result, err)
		}
	})
	if most < 16 {
		t.Errorf("at most %d payments were in flight at once", most)
	}
	wantBalance(t, l, w, 0)
}

func TestFailedMergeIsNotReportedAsAPendingPayment(t *testing.T) {
	l, w := newLedger(), create(t)
	w.receiveAll(t, l, l.give(w.Address(), 1100, 1))
	l.after = func() error { return errLost }
	if _, err := w.Pay(t.Context(), l, stranger, 1100); err == nil || errors.Is(err, wallet.ErrPending) {
		t.Errorf("got %v", err)
	}
	l.after = nil
	check(w.Resume(t.Context(), l))
	wantBalance(t, l, w, 1100)
}

func FuzzParseReceipt(f *testing.F) {
	f.Add(wallet.Receipt{Coin: money.GenesisAuthority(network, issuer)}.String())
	f.Add(wallet.Receipt{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := wallet.ParseReceipt(text); err == nil && (r.String() != wallet.CleanWord(text) || r.Coin.Value > money.MaxValue) {
			t.Fatalf("accepted %+v", r)
		}
	})
}
