package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// genesisValue is the worth of each coin in genesis.
const genesisValue = 1 << 40

// People are the owners of coins. Keys are slow to derive, so all runs share them.
type people struct {
	population         *fund.Population
	holders, merchants []fund.Holder
	issuer             money.Owner
	issuerKeys         []money.PrivateKey
}

var everyone = sync.OnceValue(func() *people {
	population := must(fund.NewPopulation(fund.Plan{Coins: fund.MinCoins}))
	holders := slices.Collect(population.Holders(0, 15))
	a, b, c := money.KeyFromSeed(money.Seed{4}), money.KeyFromSeed(money.Seed{5}), money.KeyFromSeed(money.Seed{6})
	issuer := must(money.NewOwner(2, a.Public(), b.Public(), c.Public()))
	return &people{population, holders[:12], holders[12:], issuer, []money.PrivateKey{a, b}}
})

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A genesis is the keys and coins with which a cluster starts.
type genesis struct {
	*people
	network money.Network
	keys    *coinkey.Keys
	hasher  *coinkey.Hasher
	coins   []money.Coin // apart from the authority coin
	hashes  []protocol.Hash
}

func newGenesis(random *rand.Rand, coins int) *genesis {
	g := &genesis{people: everyone()}
	binary.LittleEndian.PutUint64(g.network[:], random.Uint64())
	g.keys = must(coinkey.Generate(rand.NewChaCha8(g.network)))
	g.hasher = g.keys.NewHasher()
	g.hashes = append(g.hashes, g.hash(g.authority()))
	for i := range coins {
		coin := money.Coin{Payment: money.ID{byte(i >> 16)}, Index: uint16(i), Output: money.Output{KeyVersion: money.FirstKeyVersion, Owner: g.holderOf(i).Key.Owner(), Value: genesisValue}}
		g.coins, g.hashes = append(g.coins, coin), append(g.hashes, g.hash(coin))
	}
	return g
}

func (g *genesis) authority() money.Coin { return money.GenesisAuthority(g.network, g.issuer) }

func (g *genesis) holderOf(coin int) fund.Holder { return g.holders[coin%len(g.holders)] }

func (g *genesis) hash(coin money.Coin) protocol.Hash { return must(g.hasher.Hash(&coin)) }

func (g *genesis) totals() check.Totals {
	value := uint64(len(g.coins)) * genesisValue
	return check.Totals{Unspent: value, Minted: value, Coins: int64(len(g.hashes))}
}
