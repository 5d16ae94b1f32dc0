package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/money"
)

const (
	// leastSupplySeconds is the traffic for which a run must have wallets, all of
	// which a stall of that length would put in flight.
	leastSupplySeconds = 10
	// supplyForEachPayment is the most wallets that a run can use. It draws on half
	// of what it has, and keeps the rest for stalls.
	supplyForEachPayment = 2

	drawnWallets = 256 // at a time, from one lot
	maxRanges    = 256 // into which the holders are divided
	setupTimeout = 45 * time.Second
)

// walletSizes is how a holder's genesis coins fall into wallets.
var walletSizes = [...]int{1, 1, 2, 1, 1, 3, 1, 1, 2, 1, 1, 1, 2, 1}

// A lot is one wallet of each holder in a range.
//
// A run spends only from lots that it has claimed, and claims one by spending its
// first coin. The cluster lets just one payment do that, so generators never collide,
// whether they run side by side or one after another, and need not know of each other.
type lot struct{ round, from, to int }

// A supply is the coins that a run has not touched yet.
type supply struct {
	population *fund.Population
	wallets    int // at the start

	mu     sync.Mutex
	lots   []lot
	turn   int
	minted []workload.Wallet
}

// draw appends some wallets, or none if the supply is used up.
func (s *supply) draw(wallets []workload.Wallet) []workload.Wallet {
	wallets, drawn := s.reserve(wallets)
	for holder := range s.population.Holders(drawn.from, drawn.to) {
		w := workload.Wallet{Holder: holder}
		first, count := genesisCoins(&holder, drawn.round)
		for i := range count {
			w.Add(s.population.Coin(&holder, first+i))
		}
		wallets = append(wallets, w)
	}
	return wallets
}

// reserve appends minted wallets, or else returns part of the lot whose turn it is.
func (s *supply) reserve(wallets []workload.Wallet) ([]workload.Wallet, lot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.minted) > 0 || len(s.lots) == 0 {
		left := max(len(s.minted)-drawnWallets, 0)
		wallets, s.minted = append(wallets, s.minted[left:]...), s.minted[:left]
		return wallets, lot{}
	}
	s.turn = (s.turn + 1) % len(s.lots)
	rest := &s.lots[s.turn]
	drawn := lot{rest.round, rest.from, min(rest.from+drawnWallets, rest.to)}
	if rest.from = drawn.to; rest.from == rest.to {
		s.lots = slices.Delete(s.lots, s.turn, s.turn+1)
	}
	return wallets, drawn
}

// genesisCoins returns which of a holder's coins are in its wallet of one round. Each
// holder starts at another size, so that every lot has the same mix.
func genesisCoins(holder *fund.Holder, round int) (first, count int) {
	which := (round + int(holder.Number)) % len(walletSizes)
	for _, size := range walletSizes[:which] {
		first += size
	}
	return first, walletSizes[which]
}

func (s *supply) allLots() []lot {
	wallets := s.population.Wallets
	ranges := min(max(wallets/(4*drawnWallets), 1), maxRanges)
	var lots []lot
	for round := range walletSizes {
		for i := range ranges {
			lots = append(lots, lot{round, wallets * i / ranges, wallets * (i + 1) / ranges})
		}
	}
	return lots
}

// A claim is the coin whose spending wins a lot.
type claim struct {
	lot    lot
	holder fund.Holder
	coin   money.Coin
}

func (s *supply) claimOf(l lot) claim {
	holder := slices.Collect(s.population.Holders(l.from, l.from+1))[0]
	first, _ := genesisCoins(&holder, l.round)
	l.from++
	return claim{l, holder, s.population.Coin(&holder, first)}
}

// stock fills the supply from genesis, and mints what that leaves wanting.
func (l *Load) stock(ctx context.Context) error {
	l.supply = &supply{population: l.population}
	if l.target.Issuer != nil {
		l.authority = l.target.Issuer.Authority
	}
	least := max(leastSupplySeconds*l.PeakRate(), drawnWallets*len(l.providers))
	if l.target.Funding != nil {
		if err := l.claimLots(ctx, least); err != nil {
			return err
		}
	}
	if l.supply.wallets >= least {
		return nil
	}
	if l.target.Issuer == nil {
		return errors.New("too few genesis coins are left, and this generator may not mint: fund a new cluster, with --phones for that workload alone, or let it be the issuer")
	}
	return l.mintSupply(ctx, least-l.supply.wallets)
}

func (l *Load) claimLots(ctx context.Context, least int) error {
	free, err := l.freeClaims(ctx)
	if err != nil || len(free) == 0 {
		return err
	}
	lotSize := free[0].lot.to - free[0].lot.from
	wanted := max(min(int(l.Share*float64(len(free)*lotSize)), supplyForEachPayment*l.payments()), least)
	for l.supply.wallets < wanted && len(free) > 0 {
		count := min((wanted-l.supply.wallets)/lotSize+1, len(free))
		won, err := l.spendAll(ctx, free[:count])
		if err != nil {
			return err
		}
		for i, d := range free[:count] {
			if won[i] {
				l.supply.lots = append(l.supply.lots, d.lot)
				l.supply.wallets += d.lot.to - d.lot.from
			}
		}
		free = free[count:]
	}
	fmt.Fprintf(l.Progress, "claimed %d lots of genesis coins, and left %d\n", len(l.supply.lots), len(free))
	return nil
}

// freeClaims lists the unclaimed lots, in an order that no other generator shares.
func (l *Load) freeClaims(ctx context.Context) ([]claim, error) {
	var claims, free []claim
	var coins []money.Coin
	for i, lot := range l.supply.allLots() {
		claims = append(claims, l.supply.claimOf(lot))
		coins = append(coins, claims[i].coin)
	}
	unspent, err := clients.Unspent(ctx, l.providers[0], coins...)
	for i := range unspent {
		if unspent[i] {
			free = append(free, claims[i])
		}
	}
	rand.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	return free, err
}

// mintSupply mints coins for many wallets, and adds them to the supply.
func (l *Load) mintSupply(ctx context.Context, wallets int) error {
	const mostPayees = 100_000
	fmt.Fprintf(l.Progress, "minting %d coins to spend\n", wallets)
	loop, generator := l.newGenerator(ctx, 0, workload.Config{
		Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		Payees: slices.Collect(l.population.Holders(0, min(wallets, mostPayees, l.population.Wallets))),
	})
	generator.AddAuthority(l.authority)
	for had := 0; had < wallets; had = len(generator.Wallets()) {
		generator.Start(workload.MintCoins(wallets-had), time.Now().Add(setupTimeout), nil)
		if err := loop.Drain(ctx, generator); err != nil || len(generator.Wallets()) == had {
			return errors.Join(errors.New("a mint failed: see `kestrel status`, and that nobody else is minting"), err)
		}
	}
	l.supply.minted, l.authority = generator.Wallets(), generator.Authority()
	l.supply.wallets += len(l.supply.minted)
	return nil
}

// spendAll spends each claim's coin, and says which of them it was the first to spend.
func (l *Load) spendAll(ctx context.Context, claims []claim) ([]bool, error) {
	signer, answers := l.population.NewSigner(rand.Uint64()), make([]chan client.Result, len(claims))
	for i, c := range claims {
		// The nonce is not from the seed: two generators' claims must be rivals, not copies.
		p := &money.Payment{
			Format: c.holder.Format(), Network: l.target.Network, Expiry: l.providers[0].Info().Expiry(), Nonce: rand.Uint64(),
			Inputs: []money.Coin{c.coin}, Outputs: []money.Output{c.coin.Output},
		}
		signer.AddTo(p, &c.holder, p.ID())
		answers[i] = make(chan client.Result, 1)
		request := client.Request{Payment: p.Encode(), Deadline: time.Now().Add(setupTimeout), Done: func(r client.Result) { answers[i] <- r }}
		if err := l.providers[i%len(l.providers)].Send(request); err != nil {
			return nil, err
		}
	}
	won := make([]bool, len(claims))
	for i := range claims {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case r := <-answers[i]:
			if won[i] = r.Confirmed(); !won[i] && r.Reason != api.Reason_REASON_INPUT_ABSENT {
				return nil, fmt.Errorf("a payment was answered %s: see `kestrel status`", r)
			}
		}
	}
	return won, nil
}
