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

	"kestrel.example/kestrel/wallet"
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
