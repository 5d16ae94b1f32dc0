//go:build long || tooling

package workload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// A stalled model answers look-ups as late as a cluster that is changing its leaders.
type stalled struct{ *model }

func (s stalled) Submit(from Caller, p *Payment, deadline time.Time, _, done func(check.Answer)) {
	s.model.Submit(from, p, deadline, func(check.Answer) {}, done)
}

func (s stalled) LookUp(from Caller, coins []money.Coin, heard func(int, check.CoinState), done func()) {
	s.After(2*mintInterval, func() { s.model.LookUp(from, coins, heard, done) })
}

func TestThePayeeOfAMintLooksUpItsOwnCoin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	m := &model{random: random, now: time.Unix(1e9, 0), issuer: money.KeyFromSeed(money.Seed{9}), outcomes: map[money.ID]check.Answer{}}
	authority := money.GenesisAuthority(money.Network{}, m.issuer.Owner())
	m.coins = map[money.Coin]bool{authority: true}
	population, err := fund.NewPopulation(fund.Plan{Seed: 1, Coins: fund.MinCoins})
	if err != nil {
		t.Fatal(err)
	}
	g := New(Config{
		Cluster: stalled{m}, Random: random, Expiry: func() int64 { return m.now.Add(window / 2).Unix() },
		Signer: population.NewSigner(1), Merchants: slices.Collect(population.Holders(0, 1)),
		Issuer: m.issuer.Owner(), IssuerKeys: []money.PrivateKey{m.issuer}, Wrong: func(r check.Report) { t.Error(r) },
	})
	g.AddAuthority(authority)
	const mints = 3
	found := 0
	for i := range time.Duration(mints) {
		m.After(i*mintInterval, func() {
			g.Start(Sell(payday), time.Time{}, func(paid *Action) {
				g.Start(Receive(paid.Payments[0], 1), time.Time{}, func(a *Action) {
					if a.Replies[0].Answer == check.Confirmed {
						found++
					}
				})
			})
		})
	}
	m.run()
	if g.CheckAnswers(); found != mints {
		t.Errorf("the payees found %d of their %d coins", found, mints)
	}
}
