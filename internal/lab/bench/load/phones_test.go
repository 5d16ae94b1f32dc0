package load

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A watch sees what each client of a bank does during the load, and can change its look-ups.
type watch struct {
	mu       sync.Mutex
	loading  bool
	payers   map[money.ID]Caller
	askers   map[money.ID][]Caller
	lookedUp func(states []api.CoinState)
}

type watched struct {
	*bank
	*watch
	Caller
}

func (c watched) Send(r client.Request) error {
	var p money.Payment
	ref, _ := p.Decode(r.Payment)
	c.watch.mu.Lock()
	if c.loading {
		c.payers[ref.ID(testNetwork)] = c.Caller
	}
	c.watch.mu.Unlock()
	return c.bank.Send(r)
}

func (c watched) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	states, err := c.bank.Coins(ctx, coins...)
	c.watch.mu.Lock()
	loading := c.loading
	for _, coin := range coins {
		if loading && coin.Index == 0 {
			c.askers[coin.Payment] = append(c.askers[coin.Payment], c.Caller)
		}
	}
	c.watch.mu.Unlock()
	if loading && c.lookedUp != nil {
		c.lookedUp(states)
	}
	return states, err
}

func (w *watch) run(t *testing.T, b *bank, config Config) *figures.Record {
	w.payers, w.askers = map[money.ID]Caller{}, map[money.ID][]Caller{}
	target := b.target()
	target.Connect = func(c Caller) (clients.Provider, error) { return watched{b, w, c}, nil }
	l, err := Prepare(t.Context(), target, config)
	if err != nil {
		t.Fatal(err)
	}
	b.confirmed, w.loading = nil, true
	if err := l.Drive(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	w.loading = false
	record, err := l.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func bankOfPhones() *bank { return newBankOf(fund.Plan{Seed: 1, Coins: fund.MinCoins, Phones: true}) }

func TestASaleLastsUntilAnotherSiteHasFoundTheCoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, w := bankOfPhones(), &watch{lookedUp: func([]api.CoinState) { time.Sleep(200 * time.Millisecond) }}
		b.delay = func() time.Duration { return 100 * time.Millisecond }
		record := w.run(t, b, configOf("phones", 200, 2))
		wantClean(t, record.Summary(), 400)
		for _, p := range b.confirmed {
			if askers := w.askers[p.ID()]; len(p.Signatures) > 0 || len(p.Consents) != 1 || len(askers) != 1 || askers[0].Site == w.payers[p.ID()].Site {
				t.Fatalf("a payment from %v has %d signatures and %d consents, and was looked up by %v", w.payers[p.ID()], len(p.Signatures), len(p.Consents), askers)
			}
		}
		merged := &figures.Record{Start: record.Start, Phases: slices.Clone(record.Phases)}
		if err := merged.Merge(record); err != nil {
			t.Fatal(err)
		}
		if s := merged.Summary(); s.P99MS > 115 || s.SaleP50MS < 300 || s.SaleP99MS > 325 {
			t.Errorf("payments took %v ms, and sales %+v", s.P99MS, s.Sales)
		}
	})
}

func TestAPayeesLookUpIsChecked(t *testing.T) {
	for state, wrong := range map[api.CoinState]int64{api.CoinState_COIN_STATE_ABSENT: 20, api.CoinState_COIN_STATE_TRY_AGAIN: 0} {
		inBubble(t, state.String(), func(t *testing.T) {
			w := &watch{lookedUp: func(states []api.CoinState) { copy(states, slices.Repeat([]api.CoinState{state}, len(states))) }}
			s := w.run(t, bankOfPhones(), configOf("phones", 20, 1)).Summary()
			if s.WrongAnswers != wrong || s.Unanswered != 0 || s.SalesUnanswered != 20 || s.SaleP50MS != figures.ForeverMS {
				t.Errorf("%d wrong answers, and sales %+v", s.WrongAnswers, s.Sales)
			}
		})
	}
}

func TestEachProviderSendsItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, config := new(watch), configOf("retail", 500, 2)
		config.Providers = 3
		wantClean(t, w.run(t, newBank(fund.MinCoins).withoutFunding(), config).Summary(), 1000)
		var sent [3]float64
		for _, payer := range w.payers {
			sent[payer.Provider]++
		}
		for i, want := range []float64{545, 273, 182} {
			if math.Abs(sent[i]-want) > 100 { // over six standard deviations
				t.Errorf("the providers sent %v", sent)
			}
		}
	})
}

func (b *bank) withoutFunding() *bank {
	b.plan = nil
	return b
}

func TestGeneratorsShareTheProvidersByZipf(t *testing.T) {
	sites := []protocol.Site{0, 1, 2, 3, 4}
	for _, c := range []struct {
		providers, atEachSite, workers int
		first, second                  float64
	}{{1, 1, 1, 1, 0}, {5, 1, 1, 0.438, 0.219}, {50, 1, 2, 0.222, 0.111}, {10_000, 1, 1, 0.5, 0.028}, {10_000, 3, 2, 0.5, 0.028}} {
		workers, clients := len(sites)*c.atEachSite*c.workers, 0
		sent := make([]float64, c.providers+1)
		for n := range len(sites) * c.atEachSite {
			config := Config{Sites: sites[n%len(sites):][:1], Providers: c.providers, Place: Place{sites, n / len(sites), c.atEachSite}}
			for _, shares := range config.sharesOf(c.workers) {
				for _, s := range shares {
					sent[s.provider] += s.weight / weightOf(shares) / float64(workers)
				}
				if clients += len(shares); len(shares) > 2*c.providers/workers+4 {
					t.Errorf("%+v: one worker has %d clients", c, len(shares))
				}
			}
		}
		if math.Abs(sent[0]-c.first) > 0.001 || math.Abs(sent[1]-c.second) > 0.001 || slices.Contains(sent[:c.providers], 0) || clients > c.providers+3*workers {
			t.Errorf("%+v: %d clients, and the first two providers send %v", c, clients, sent[:2])
		}
	}
}
