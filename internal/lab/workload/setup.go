package workload

import (
	"slices"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/protocol"
)

// The behaviours in this file begin and end a run.

const (
	fanOut       = 500 // outputs of one payment, while coins are minted
	splitsAtOnce = 64
	coinsPerRead = 500
)

// inBatches runs f on the items, a batch at a time, each when the last has ended.
func inBatches[T any](a *Action, items []T, batch int, f func(T)) {
	for some := range slices.Chunk(items, batch) {
		a.then(func() {
			for _, item := range some {
				f(item)
			}
		})
	}
}

// MintCoins gives the payees about n new coins, but at most 250,000. It mints large
// coins, and splits each.
func MintCoins(n int) Behaviour {
	return func(a *Action) {
		large := min(n/fanOut+1, fanOut)
		p := a.mint(a.g.lastAuthority(), uint64(large)*fanOut*fund.MeanValue)
		a.settle(a.g.share(p, p.Amount, large), func(outputs []*coin) {
			inBatches(a, outputs[1:], splitsAtOnce, func(c *coin) { a.settle(a.g.transfer(fanOut, c), nil) })
		})
	}
}

// Probe pays until a payment is confirmed. It adds no coin, so even a full shard takes it.
func Probe(a *Action) {
	if coins := a.take(1); coins != nil {
		p := a.sign(a.g.transfer(1, coins...))
		a.send(a.g.anyone(), p, func() {
			if p.Outcome != check.Confirmed {
				Probe(a)
			}
		})
	}
}

// FinalReads ends a whole history, and needs every other action to have ended. It
// repeats up to n old payments, looks up their coins and every coin that should be
// unspent, and takes the closing audit.
func FinalReads(n int) Behaviour {
	return func(a *Action) {
		old := slices.Clone(a.g.old)
		a.g.Random.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
		repeated := old[:min(n, len(old))]
		a.readAll(distinct(coinsOf(repeated))) // first, since a repeat would pay again what the cluster had lost
		inBatches(a, repeated, 2*coinsPerRead, func(p *Payment) {
			if !p.abandoned {
				a.send(a.g.anyone(), p, nil)
			}
			a.ask(a.g.anyone(), p, nil)
		})
		coins := slices.Concat(a.g.authorities, a.g.ledger.phones, a.g.ledger.reserved)
		for holder, stored := range a.g.ledger.all() {
			coins = append(coins, a.restore(holder, stored)...)
		}
		a.readAll(distinct(append(coins, coinsOf(old)...)))
		a.then(func() { a.insist(func(again func()) { a.audit(a.g.anyone(), again) }) })
	}
}

func coinsOf(payments []*Payment) (coins []*coin) {
	for _, p := range payments {
		coins = append(append(coins, p.inputs...), p.outputs...)
	}
	return coins
}

func distinct(coins []*coin) []*coin {
	seen := map[check.Coin]bool{}
	return slices.DeleteFunc(coins, func(c *coin) (again bool) {
		again, seen[c.name] = seen[c.name], true
		return again
	})
}

// SampleReads ends a history that was cut into parts. It looks up n of the coins
// that were last spent and last received, for which no later payment has vouched.
func SampleReads(n int) Behaviour {
	return func(a *Action) {
		var coins []*coin
		for holder, stored := range a.g.ledger.all() {
			if len(coins) >= n {
				break
			}
			coins = append(coins, a.restore(holder, stored)...)
		}
		for _, old := range a.g.old[:min(n, len(a.g.old))] {
			coins = append(coins, a.recall(old).inputs[0])
		}
		a.readAll(coins)
	}
}

func (a *Action) readAll(coins []*coin) {
	inBatches(a, slices.Collect(slices.Chunk(coins, coinsPerRead)), protocol.Sites, a.read)
}
