package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

const (
	// leastSupplySeconds is the traffic for which a run must have purses, all of
	// which a stall of that length would put in flight.
	leastSupplySeconds = 10
	// supplyForEachPayment is the most purses that a run can use. It draws on half
	// of what it has, and keeps the rest for stalls.
	supplyForEachPayment = 2

	drawnPurses   = 256 // at a time, from one lot
	maxRanges     = 256 // into which the wallets are divided
	mintedFanOut  = 500
	setupPatience = 45 * time.Second
	retryPause    = 200 * time.Millisecond
)

// purseSizes is how a wallet's genesis coins fall into purses.
var purseSizes = [...]int{1, 1, 2, 1, 1, 3, 1, 1, 2, 1, 1, 1, 2, 1}

// A lot is one purse of each wallet in a range.
//
// A run spends only from lots that it has claimed, and claims one by spending its
// first coin. The cluster lets just one payment do that, so generators never collide,
// whether they run side by side or one after another, and need not know of each other.
type lot struct{ round, from, to int }

// A supply is the coins that a run has not touched yet.
type supply struct {
	population *fund.Population
	purses     int // at the start

	mu     sync.Mutex
	lots   []lot
	turn   int
	minted []purse
}

// draw appends some purses, or none if the supply is used up.
func (s *supply) draw(purses []purse) []purse {
	purses, drawn := s.reserve(purses)
	for wallet := range s.population.Holders(drawn.from, drawn.to) {
		purses = append(purses, s.genesisPurse(wallet, drawn.round))
	}
	return purses
}

// reserve appends minted purses, or else returns part of the lot whose turn it is.
func (s *supply) reserve(purses []purse) ([]purse, lot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.minted) > 0 || len(s.lots) == 0 {
		left := max(len(s.minted)-drawnPurses, 0)
		purses, s.minted = append(purses, s.minted[left:]...), s.minted[:left]
		return purses, lot{}
	}
	s.turn = (s.turn + 1) % len(s.lots)
	rest := &s.lots[s.turn]
	drawn := lot{rest.round, rest.from, min(rest.from+drawnPurses, rest.to)}
	if rest.from = drawn.to; rest.from == rest.to {
		s.lots = slices.Delete(s.lots, s.turn, s.turn+1)
	}
	return purses, drawn
}

// genesisPurse starts each wallet at another size, so that every lot has the same mix.
func (s *supply) genesisPurse(wallet fund.Holder, round int) purse {
	which := (round + int(wallet.Number)) % len(purseSizes)
	first := 0
	for _, size := range purseSizes[:which] {
		first += size
	}
	p := purse{holder: wallet}
	for i := range purseSizes[which] {
		p.add(hold(s.population.Coin(&wallet, first+i)))
	}
	return p
}

func (s *supply) allLots() []lot {
	wallets := s.population.Wallets
	ranges := min(max(wallets/(4*drawnPurses), 1), maxRanges)
	var lots []lot
	for round := range purseSizes {
		for i := range ranges {
			lots = append(lots, lot{round, wallets * i / ranges, wallets * (i + 1) / ranges})
		}
	}
	return lots
}

// A deed is the coin whose spending claims a lot.
type deed struct {
	lot    lot
	holder fund.Holder
	coin   money.Coin
}

func (s *supply) deedOf(l lot) deed {
	wallet := slices.Collect(s.population.Holders(l.from, l.from+1))[0]
	first := s.genesisPurse(wallet, l.round).coins[0]
	l.from++
	return deed{l, wallet, first.coin(&wallet)}
}

// stock fills the supply from genesis, and mints what that leaves wanting.
func (g *Generator) stock(ctx context.Context) error {
	g.supply = &supply{population: g.population}
	least := max(leastSupplySeconds*g.PeakRate(), drawnPurses*len(g.providers))
	if g.target.Funding != nil {
		if err := g.claim(ctx, least); err != nil {
			return err
		}
	}
	if g.supply.purses >= least {
		return nil
	}
	if g.target.Issuer == nil {
		return errors.New("too few genesis coins are left, and this generator may not mint: fund a new cluster, or let it be the issuer")
	}
	return g.mintSupply(ctx, least-g.supply.purses)
}

func (g *Generator) claim(ctx context.Context, least int) error {
	free, err := g.freeDeeds(ctx)
	if err != nil || len(free) == 0 {
		return err
	}
	lotSize := free[0].lot.to - free[0].lot.from
	wanted := max(min(int(g.Share*float64(len(free)*lotSize)), supplyForEachPayment*g.payments()), least)
	signer := g.population.NewSigner()
	for g.supply.purses < wanted && len(free) > 0 {
		count := min((wanted-g.supply.purses)/lotSize+1, len(free))
		claims := make([]*money.Payment, count)
		for i, d := range free[:count] {
			claims[i] = g.transfer(signer, &d.holder, d.coin, []money.Output{d.coin.Output})
		}
		answers, err := g.settleAll(ctx, claims)
		if err != nil {
			return err
		}
		for i, d := range free[:count] {
			if answers[i] == api.Reason_REASON_SETTLED {
				g.supply.lots = append(g.supply.lots, d.lot)
				g.supply.purses += d.lot.to - d.lot.from
			}
		}
		free = free[count:]
	}
	fmt.Fprintf(g.Progress, "claimed %d lots of genesis coins, and left %d\n", len(g.supply.lots), len(free))
	return nil
}

// freeDeeds lists the unclaimed lots, in an order that no other generator shares.
func (g *Generator) freeDeeds(ctx context.Context) ([]deed, error) {
	var deeds, free []deed
	var coins []money.Coin
	for i, l := range g.supply.allLots() {
		deeds = append(deeds, g.supply.deedOf(l))
		coins = append(coins, deeds[i].coin)
	}
	unspent, err := lookUp(ctx, g.providers[0], coins)
	for i := range unspent {
		if unspent[i] {
			free = append(free, deeds[i])
		}
	}
	rand.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	return free, err
}

// mintSupply mints a coin, splits it into large ones, and each of those among many wallets.
func (g *Generator) mintSupply(ctx context.Context, purses int) error {
	fmt.Fprintf(g.Progress, "minting %d coins to spend\n", purses)
	bank, signer := &g.merchants[0], g.population.NewSigner()
	large := output(bank, mintedFanOut*fund.MeanValue)
	for ; purses > 0; purses -= mintedFanOut * mintedFanOut {
		shares := make([]*money.Payment, min((purses-1)/mintedFanOut+1, mintedFanOut))
		minted, err := g.mintCoin(ctx, output(bank, large.Value*uint64(len(shares))))
		if err != nil {
			return err
		}
		split := g.transfer(signer, bank, minted, slices.Repeat([]money.Output{large}, len(shares)))
		id := split.ID()
		for i := range shares {
			shares[i] = g.shareOut(signer, bank, split.Coin(id, i))
		}
		for _, step := range [][]*money.Payment{{split}, shares} {
			answers, err := g.settleAll(ctx, step)
			if err != nil {
				return err
			}
			if slices.Contains(answers, api.Reason_REASON_INPUT_ABSENT) {
				return fmt.Errorf("money from the confirmed mint %s does not exist", minted.Payment)
			}
		}
	}
	return nil
}

func (g *Generator) mintCoin(ctx context.Context, out money.Output) (money.Coin, error) {
	ctx, cancel := context.WithTimeout(ctx, setupPatience)
	defer cancel()
	id, result, err := g.target.Issuer.Mint(ctx, out.Owner, out.Value)
	if err == nil && !result.Confirmed() {
		err = fmt.Errorf("a mint was %s: see that nobody else is minting", result)
	}
	return money.Coin{Payment: id, Index: 1, Output: out}, err
}

// shareOut splits a coin among wallets, and adds their purses to the supply.
func (g *Generator) shareOut(signer *fund.Signer, bank *fund.Holder, coin money.Coin) *money.Payment {
	first := rand.IntN(g.population.Wallets - mintedFanOut + 1)
	wallets := slices.Collect(g.population.Holders(first, first+mintedFanOut))
	outputs := make([]money.Output, len(wallets))
	for i := range wallets {
		outputs[i] = output(&wallets[i], fund.MeanValue)
	}
	p := g.transfer(signer, bank, coin, outputs)
	id := p.ID()
	for i, wallet := range wallets {
		g.supply.minted = append(g.supply.minted, purseOf(wallet, hold(p.Coin(id, i))))
	}
	g.supply.purses += len(wallets)
	return p
}

// transfer's nonce is not from the seed: two generators' claims must be rivals, not copies.
func (g *Generator) transfer(signer *fund.Signer, holder *fund.Holder, coin money.Coin, outputs []money.Output) *money.Payment {
	p := &money.Payment{
		Network: g.target.Network, Expiry: g.providers[0].Info().Expiry(), Nonce: rand.Uint64(),
		Inputs: []money.Coin{coin}, Outputs: outputs,
	}
	p.AddSignature(signer.Sign(holder, p.ID()))
	return p
}

// settleAll returns the payments' answers, each a confirmation or an absent input.
func (g *Generator) settleAll(ctx context.Context, payments []*money.Payment) ([]api.Reason, error) {
	type reply struct {
		payment int
		answer  api.Reason
	}
	replies, deadline := make(chan reply, len(payments)), time.Now().Add(setupPatience)
	for i, p := range payments {
		done := func(r client.Result) { replies <- reply{i, r.Reason} }
		send(g.providers[i%len(g.providers)], client.Request{Payment: p.Encode(), Deadline: deadline, Done: done})
	}
	answers := make([]api.Reason, len(payments))
	for range payments {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case r := <-replies:
			if r.answer != api.Reason_REASON_SETTLED && r.answer != api.Reason_REASON_INPUT_ABSENT {
				return nil, fmt.Errorf("a payment was answered %s: see `kestrel status`", r.answer)
			}
			answers[r.payment] = r.answer
		}
	}
	return answers, nil
}

// lookUp says which coins are unspent, and asks again until it knows of all.
func lookUp(ctx context.Context, provider Provider, coins []money.Coin) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, setupPatience)
	defer cancel()
	for {
		states, err := provider.Coins(ctx, coins...)
		if err == nil && !slices.Contains(states, api.CoinState_COIN_STATE_TRY_AGAIN) {
			unspent := make([]bool, len(states))
			for i, state := range states {
				unspent[i] = state == api.CoinState_COIN_STATE_UNSPENT
			}
			return unspent, nil
		}
		if !sleep.For(ctx, retryPause) {
			return nil, fmt.Errorf("a look-up got no answer: see `kestrel status`: %w", cmp.Or(err, ctx.Err()))
		}
	}
}
