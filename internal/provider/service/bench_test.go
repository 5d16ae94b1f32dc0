package service

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var owners = flag.Int("owners", 100_000, "how many owners BenchmarkWalletAlone has")

// BenchmarkWalletAlone pays as fast as the wallet and its two files allow, with no HTTP and a cluster that answers at once. Give it -benchtime 200000x.
func BenchmarkWalletAlone(b *testing.B) {
	if b.N == 1 { // the trial run
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // as the service does
	b.Setenv("XDG_CACHE_HOME", b.TempDir())
	path, to := filepath.Join(b.TempDir(), "w"), money.GenerateKey().Owner()
	s := must(wallet.OpenOrCreate(path, money.Network{}, money.GenerateKey().Owner())).Store()
	name := func(i int) string { return fmt.Sprintf("c%09d", i) }
	inParallel := func(count int, do func(int)) {
		var group errgroup.Group
		group.SetLimit(3000)
		for i := range count {
			group.Go(func() error { do(i); return nil })
		}
		group.Wait()
	}
	wallets := make([]*wallet.Wallet, *owners)
	inParallel(*owners, func(i int) { wallets[i] = must(s.AddWallet(name(i))) })
	inParallel(*owners, func(i int) {
		ref := money.Ref{Expiry: int64(i)}
		must(wallets[i].Receive(b.Context(), obliging{}, wallet.Receipt{Ref: ref, Coin: money.Coin{Payment: ref.ID(money.Network{}), Output: money.Output{Owner: wallets[i].Address(), Value: 1 << 30}}}))
	})
	sizes := func() (store, mirror float64) {
		return float64(must(os.Stat(path)).Size()), float64(must(os.Stat(wallet.DefaultMirror(path))).Size())
	}
	// The first half grows the store by its log and its spare pages too, which the second half reuses.
	pay := func(int) {
		must(must(s.Wallet(name(rand.N(*owners)))).Pay(b.Context(), obliging{}, to, 1+rand.N[uint64](5000), wallet.WithKey(fmt.Sprintf("%016x", rand.Uint64()))))
	}
	b.ResetTimer()
	inParallel(b.N/2, pay)
	store, mirror := sizes()
	inParallel(b.N-b.N/2, pay)
	b.StopTimer()
	storeAfter, mirrorAfter := sizes()
	must(0, s.Close())
	began := time.Now()
	must(0, must(wallet.Open(path, wallet.Options{})).Close())
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/open")
	b.ReportMetric((storeAfter-store)/float64(b.N-b.N/2), "store-B/op")
	b.ReportMetric((mirrorAfter-mirror)/float64(b.N-b.N/2), "mirror-B/op")
}
