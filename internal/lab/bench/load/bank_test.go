package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// A bank is a whole cluster in one map, with ways to misbehave.
type bank struct {
	issuer money.PrivateKey
	plan   *fund.Plan

	mu               sync.Mutex
	coins            map[money.Coin]bool
	outcomes         map[money.ID]api.Reason
	authority        money.Coin
	minted, redeemed uint64
	confirmed        []*money.Payment

	// lie, if set, may change an answer or the books. delay holds an answer back.
	lie   func(p *money.Payment, truth api.Reason) api.Reason
	delay func() time.Duration
}

var testNetwork = money.Network{1}

// newBank starts empty if coins is zero.
func newBank(coins int64) *bank { return newBankOf(fund.Plan{Seed: 1, Coins: coins}) }

func newBankOf(plan fund.Plan) *bank {
	b := &bank{issuer: money.GenerateKey(), outcomes: map[money.ID]api.Reason{}}
	b.authority = money.GenesisAuthority(testNetwork, b.issuer.Owner())
	b.coins = map[money.Coin]bool{b.authority: true}
	if population, err := fund.NewPopulation(plan); err == nil {
		b.plan, b.minted = &population.Plan, population.Value()
		for holder := range population.Holders(0, population.Wallets+population.Merchants) {
			for i := range population.CoinsOf(&holder) {
				b.coins[population.Coin(&holder, i)] = true
			}
		}
	}
	return b
}

func (b *bank) target() Target {
	return Target{
		Network: testNetwork, Audit: b.audit, Issuer: &clients.Issuer{Owner: b.issuer.Owner(), Keys: []money.PrivateKey{b.issuer}, Authority: b.authority}, Funding: b.plan, Private: true,
		Connect: func(Caller) (clients.Provider, error) { return b, nil },
	}
}

func (b *bank) Info() client.Info { return client.Info{AdmissionWindow: 5 * time.Minute} }

func (b *bank) Send(r client.Request) error {
	answer := b.settle(r.Payment)
	var delay time.Duration
	if b.delay != nil {
		delay = b.delay()
	}
	if patience := time.Until(r.Deadline); delay > patience {
		answer, delay = api.Reason_REASON_UNAVAILABLE, patience
	}
	// Not time.AfterFunc: in a bubble, under the race detector, Go 1.26 can crash
	// when several goroutines at once set timers that are already due.
	go func() {
		time.Sleep(delay)
		r.Done(client.Result{Reason: answer})
	}()
	return nil
}

func (b *bank) settle(raw []byte) api.Reason {
	p := new(money.Payment)
	ref, err := p.Decode(raw)
	if err == nil {
		err = p.Verify(testNetwork, b.issuer.Owner())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	answer, id := api.InvalidReason(money.ReasonOf(err)), ref.ID(testNetwork)
	if err == nil {
		if _, known := b.outcomes[id]; !known {
			b.outcomes[id] = b.swap(p, id)
		}
		answer = b.outcomes[id]
	}
	if b.lie != nil {
		return b.lie(p, answer)
	}
	return answer
}

func (b *bank) swap(p *money.Payment, id money.ID) api.Reason {
	if slices.ContainsFunc(p.Inputs, func(c money.Coin) bool { return !b.coins[c] }) {
		return api.Reason_REASON_INPUT_ABSENT
	}
	for _, coin := range p.Inputs {
		delete(b.coins, coin)
	}
	for i := range p.Outputs {
		b.coins[p.Coin(id, i)] = true
	}
	switch p.Kind {
	case money.Mint:
		b.minted += p.Amount
	case money.Redeem:
		b.redeemed += p.Amount
	}
	b.confirmed = append(b.confirmed, p)
	return api.Reason_REASON_SETTLED
}

func (b *bank) Outcomes(_ context.Context, refs ...money.Ref) (results []client.Result, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, ref := range refs {
		results = append(results, client.Result{Reason: b.outcomes[ref.ID(testNetwork)]})
	}
	return results, nil
}

func (b *bank) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	states := slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_ABSENT}, len(coins))
	for i, coin := range coins {
		if b.coins[coin] {
			states[i] = api.CoinState_COIN_STATE_UNSPENT
		}
	}
	return states, nil
}

// audit always claims to balance.
func (b *bank) audit(context.Context) (*api.Audit, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var unspent uint64
	for coin := range b.coins {
		unspent += coin.Value
	}
	return &api.Audit{
		Balanced: true, Coins: int64(len(b.coins)),
		UnspentValue: fmt.Sprint(unspent), Minted: fmt.Sprint(b.minted), Redeemed: fmt.Sprint(b.redeemed),
	}, nil
}
