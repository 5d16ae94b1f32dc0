package wallet_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/wallet"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// versionFourFile returns the stored wallet, of whose other copies this machine then knows nothing.
func versionFourFile() []byte {
	onAnotherMachine()
	return must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/version-4.wallet.gz")))))))
}

// versionFour opens a store that the code of version 4 wrote. It has made a sale, and paid a refund of 60 and a request for 7.
// A payment of 300 and its cancellation are pending. The ledger holds the coins that the store lists.
func versionFour(t *testing.T) (*ledger, testWallet, wallet.Request) {
	path := filepath.Join(t.TempDir(), "old")
	check(os.WriteFile(path, versionFourFile(), 0o600))
	l, w := newLedger(), open(t, path)
	for _, r := range must(w.Receipts()) {
		l.unspent[r.Coin] = true
	}
	for _, p := range must(w.Payments()) {
		if l.elapsed = time.Until(p.Saved); p.Result.Confirmed() {
			l.swap(&p.Payment)
		}
	}
	return l, w, wallet.Request{Network: network, To: must(w.store.Wallet("payee")).Address(), Amount: 7, Reference: "rent", Expiry: 1 << 40}
}

func TestStoreOfVersionFourGoesOn(t *testing.T) {
	for first, want := range map[int]uint64{2: 2743, 3: 3043} { // the payment settles, or else its cancellation
		l, w, rent := versionFour(t)
		must(wallet.ResumeOne(w.Wallet, t.Context(), l, (&must(w.Payments())[first]).Ref()))
		check(w.Resume(t.Context(), l))
		must(w.PayRequest(t.Context(), l, rent))
		must(w.PayRefund(t.Context(), l, must(w.Refunds())[0].Coin, rent.To))
		check(w.Check(t.Context(), l))
		wantBalance(t, l, w, want)
	}
}

// Version 4 did not write in a payment what it was for.
func TestSalvagedStoreOfVersionFourPaysNothingAgain(t *testing.T) {
	l, w, rent := versionFour(t)
	rows := rowsOf(t, must(os.ReadFile(w.path)))
	maps.DeleteFunc(rows, func(key string, _ []byte) bool { return key[0] == 'a' || key[0] == 'w' })
	w = salvageOf(t, rows)
	check(w.Accept())
	wantError(t, errorOf(w.PayRequest(t.Context(), l, rent)), "may have been paid")
	wantError(t, errorOf(w.PayRefund(t.Context(), l, must(w.Refunds())[0].Coin, rent.To)), "may have been paid")
}

func TestATransferOfVersionFourThatLosesToItsCancellationMakesNobodyStale(t *testing.T) {
	l, w, _ := versionFour(t)
	pending := must(w.Payments())[2:]
	l.after = func() error {
		if results := must(l.Outcomes(t.Context(), pending[1].Ref())); results[0].Confirmed() { // the cancellation has settled, and the wallet has yet to hear
			l.after = nil
			must(wallet.ResumeOne(w.Wallet, t.Context(), l, pending[0].Ref()))
		}
		return nil
	}
	must(wallet.ResumeOne(w.Wallet, t.Context(), l, pending[1].Ref()))
	check(w.store.CheckAll(t.Context(), l))
	wantBalance(t, l, w, 3043)
}

// A write that is lost is a full disk. One that lands and is the last is a kill.
func TestAConversionThatIsCutShortAtAnyWriteGoesOn(t *testing.T) {
	defer func() { kv.Commit = (*bolt.Tx).Commit }()
	_, whole, _ := versionFour(t)
	for _, lands := range []bool{false, true} {
		for last, cut := 1, true; cut; last++ {
			path, writes := filepath.Join(t.TempDir(), "old"), 0
			check(os.WriteFile(path, versionFourFile(), 0o600))
			kv.Commit = func(tx *bolt.Tx) error {
				if writes++; writes < last {
					return tx.Commit()
				} else if writes == last && lands {
					check(tx.Commit())
				}
				return errLost
			}
			s, err := wallet.Open(path, wallet.Options{})
			if kv.Commit, cut = (*bolt.Tx).Commit, err != nil; !cut {
				check(s.Close())
			}
			if s, err = wallet.Open(path, wallet.Options{}); err != nil { // this store also starts its first mirror, for which the error has the remedy
				wantError(t, err, "was cut short, so the wallet may have gone on without it: rename it")
				check(os.Rename(wallet.DefaultMirror(path), path+".aside"))
				s = must(wallet.Open(path, wallet.Options{}))
			}
			w := adopt(t, path, s)
			if b, lines := must(w.Balance()), must(w.store.Feed("", 0)); b != must(whole.Balance()) || len(lines) != len(must(whole.store.Feed("", 0))) {
				t.Errorf("after write %d, the balance is %+v, with %d lines", last, b, len(lines))
			}
		}
	}
}
