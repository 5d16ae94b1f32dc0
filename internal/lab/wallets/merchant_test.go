package wallets

import (
	"context"
	crypto "crypto/rand"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var (
	network   = flag.String("wan", "reference", "the network between the sites")
	manyCoins = flag.Int("coins", 1_000_000, "how many coins the large merchant starts with")
	rate      = flag.Int("rate", 2000, "sales a second")
	duration  = flag.Duration("duration", 20*time.Second, "how long each spell of selling lasts")
)

const (
	fewCoins     = 10
	largestPrice = 10_000
	// payRate is how many payments the merchant makes each second, while it sells.
	payRate = 20
	// mostSlowdown is how many times as long the large merchant may take, at the median.
	mostSlowdown = 2
)

// BenchmarkMerchant times a merchant that starts with ten coins, and one that starts
// with a million. Both have a passphrase and a mirror. It ignores b.N.
//
// A sale is a saved request, a customer's payment through the cluster, and a
// Receive that matches the two. Sales fall due at a fixed rate, whatever became of earlier ones.
func BenchmarkMerchant(b *testing.B) {
	r := start(b, must(wan.Named(*network)))
	few, many := r.newMerchant(b, fewCoins), r.newMerchant(b, *manyCoins)
	compare := func(title string, small, large waits) {
		fmt.Printf("%s\n  from %d coins: %v\n  from %d coins: %v\n", title, fewCoins, small, *manyCoins, large)
		for _, what := range []string{"receive", "pay"} {
			if ratio := float64(large.quantile(what, 0.5)) / float64(small.quantile(what, 0.5)); ratio > mostSlowdown {
				b.Errorf("%s: to %s takes %.2f times as long", title, what, ratio)
			}
		}
	}
	compare("one call at a time", few.idle(), many.idle())
	small := few.sell(b, true) // without merging it would soon have thousands of coins
	compare("selling; the large merchant does not merge", small, many.sell(b, false))
	compare("selling; both merge", small, many.sell(b, true))
	for _, m := range []*merchant{few, many} {
		check(m.Resume(b.Context(), r.c))
		check(m.Check(b.Context(), r.c))
		if balance := must(m.Balance()); balance.Spendable != m.owed {
			b.Errorf("the merchant has %+v, and should have %d", balance, m.owed)
		}
		began, coins := time.Now(), must(m.Balance()).Coins
		m.pay(m.owed, began)
		fmt.Printf("paying out all %d coins took %.1f s; ", coins, time.Since(began).Seconds())
		fmt.Printf("the file has %d MiB, and its mirror %d\n", must(os.Stat(m.path)).Size()>>20, must(os.Stat(m.store.Mirror())).Size()>>20)
	}
}

type merchant struct {
	*wallet.Wallet
	rig      *rig
	path     string
	store    *wallet.Store
	customer money.PrivateKey

	mu    sync.Mutex
	owed  uint64 // what it should hold
	waits waits
}

func (r *rig) newMerchant(b *testing.B, coins int) *merchant {
	m := &merchant{rig: r, path: filepath.Join(b.TempDir(), "wallet"), customer: money.GenerateKey()}
	options := wallet.Options{Passphrase: "open sesame", Mirror: m.path + ".mirror"}
	m.store = must(wallet.Create(m.path, wallet.NewPhrase(), r.c.Info().Network, r.c.Info().Issuer, options))
	b.Cleanup(func() { m.store.Close() })
	m.Wallet = must(m.store.Wallet(wallet.DefaultOwner))
	began := time.Now()
	m.owed = r.fund(m.Wallet, coins, largestPrice)
	fmt.Printf("minting and receiving %d coins took %.1f s\n", coins, time.Since(began).Seconds())
	return m
}

func (m *merchant) note(what string, since time.Time, gain uint64) {
	wait := time.Since(since)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waits[what], m.owed = append(m.waits[what], wait), m.owed+gain
}

// sale has a customer spend a whole coin.
func (m *merchant) sale(coin money.Coin, due time.Time) {
	began := time.Now()
	request := must(m.NewRequest(crypto.Text(), coin.Value, time.Now().Add(time.Hour)))
	m.note("request", began, 0)
	receipt := m.rig.settle(money.Payment{Inputs: []money.Coin{coin}, Outputs: []money.Output{{Owner: request.To, Value: coin.Value}}}, m.customer)[0]
	began = time.Now()
	paid, err := m.Receive(context.Background(), m.rig.c, receipt)
	for err != nil && time.Since(began) < time.Minute { // the cluster may say "try again"
		time.Sleep(20 * time.Millisecond)
		paid, err = m.Receive(context.Background(), m.rig.c, receipt)
	}
	if paid.Reference != request.Reference {
		panic(fmt.Sprint("a sale was not matched: ", err))
	}
	m.note("receive", began, coin.Value)
	m.note("whole sale", due, 0)
}

func (m *merchant) pay(amount uint64, due time.Time) {
	if p := must(m.Pay(context.Background(), m.rig.c, m.customer.Owner(), amount)); !p.Result.Confirmed() {
		panic(p.Result)
	}
	m.note("pay", due, -amount)
}

// idle sells and pays in turn, a hundred times. Change adds a few dozen coins.
func (m *merchant) idle() waits {
	m.waits = waits{}
	receipts, _ := m.rig.mint(m.customer.Owner(), 100, largestPrice)
	for _, r := range receipts {
		m.sale(r.Coin, time.Now())
		m.pay(r.Coin.Value, time.Now())
	}
	return m.waits
}

func (m *merchant) sell(b *testing.B, merging bool) waits {
	m.waits = waits{}
	receipts, _ := m.rig.mint(m.customer.Owner(), int(duration.Seconds())**rate, largestPrice)
	var sales, background sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	if merging {
		background.Go(func() { m.store.Maintain(ctx, m.rig.c, func(err error) { b.Log(err) }) })
	}
	began, before := time.Now(), must(m.Balance()).Coins
	for i, r := range receipts {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		sales.Go(func() { m.sale(r.Coin, due) })
		if i%(*rate/payRate) == 0 {
			sales.Go(func() { m.pay(1+rand.N[uint64](largestPrice/10), due) })
		}
	}
	sales.Wait()
	elapsed := time.Since(began)
	stop()
	background.Wait()
	fmt.Printf("%d sales in %.2f s, going from %d coins to %d\n", len(receipts), elapsed.Seconds(), before, must(m.Balance()).Coins)
	if late := m.waits.quantile("whole sale", 0.99); late > 2*time.Second {
		b.Errorf("the merchant did not keep up: one sale in a hundred took over %v", late)
	}
	return m.waits
}

// waits holds how long each call took, by kind.
type waits map[string][]time.Duration

func (w waits) quantile(what string, q float64) time.Duration {
	slices.Sort(w[what])
	return w[what][int(q*float64(len(w[what])-1))]
}

func (w waits) String() (text string) {
	for _, what := range []string{"request", "receive", "pay", "whole sale"} {
		text += fmt.Sprintf("%s %.1f / %.1f, ", what, w.quantile(what, 0.5).Seconds()*1000, w.quantile(what, 0.99).Seconds()*1000)
	}
	return text + "in ms at p50 / p99"
}
