package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The behaviours in this file look for bugs. They need a whole [Config.History].

const chainLinks = 4

// A Mix is some behaviours, and how often each is drawn.
type Mix []struct {
	Weight    int
	Confirms  int // payments, if all goes well
	Behaviour Behaviour
}

// Chaos is the traffic of the chaos test. It keeps the number of coins about level.
var Chaos = Mix{
	{500, 1, Pay(1, 1)},
	{200, 1, Pay(2, 2)},
	{70, 1, Pay(3, 3)},
	{40, chainLinks, Chain},
	{10, 1, PayTooSoon},
	{1, 2, MergeAndSplit(100)},
	{8, 1, Race(Callers, 1)},
	{6, 1, Race(Callers, 3)},
	{30, 1, PayEverywhere},
	{20, 1, Watch},
	{20, 1, LoseReply},
	{20, 0, PayNearExpiry},
	{10, 1, Forge},
	{10, 0, Cheat},
	{10, 0, SpendAgain},
	{35, 0, Revisit},
	{5, 0, RaceMints},
	{5, 1, RedeemLittle},
	{10, 2, PayByPhone},
	{10, 2, RaceForReservation},
}

// Draw returns a random behaviour, and how many payments it should confirm.
func (m Mix) Draw(random *rand.Rand) (b Behaviour, confirms int) {
	total := 0
	for _, entry := range m {
		total += entry.Weight
	}
	i := 0
	for n := random.IntN(total); n >= m[i].Weight; i++ {
		n -= m[i].Weight
	}
	return m[i].Behaviour, m[i].Confirms
}

// with returns a behaviour that takes n coins, and does nothing if there are too few.
func with(n int, b func(*Action, []*coin)) Behaviour {
	return func(a *Action) {
		if coins := a.take(n); coins != nil {
			b(a, coins)
		}
	}
}

// settle signs a draft and sends it from any site. If it is confirmed, next, unless nil, gets its outputs.
func (a *Action) settle(p *Payment, next func(outputs []*coin)) {
	a.send(a.g.anyone(), a.sign(p), func() {
		if p.Outcome == check.Confirmed && next != nil {
			next(p.outputs)
		}
	})
}

// Pay is a plain payment with so many inputs and outputs.
func Pay(inputs, outputs int) Behaviour {
	return with(inputs, func(a *Action, coins []*coin) { a.settle(a.g.transfer(outputs, coins...), nil) })
}

// Chain spends each output the moment that it is confirmed, which may be before its shard has heard so.
var Chain = with(1, func(a *Action, coins []*coin) { a.chain(coins, chainLinks) })

func (a *Action) chain(coins []*coin, links int) {
	if links > 0 {
		a.settle(a.g.transfer(2-links%2, coins...), func(outputs []*coin) { a.chain(outputs, links-1) })
	}
}

// PayTooSoon spends an output without waiting to hear that it exists.
var PayTooSoon = with(1, func(a *Action, coins []*coin) {
	parent := a.g.transfer(1, coins...)
	a.settle(parent, nil)
	a.after(a.g.upTo(max(100*time.Millisecond, a.g.Stagger)), func() { a.settle(a.g.transfer(1, parent.outputs...), nil) })
})

// MergeAndSplit merges n coins and splits them again, which touches every shard.
func MergeAndSplit(n int) Behaviour {
	return with(n, func(a *Action, coins []*coin) {
		a.settle(a.g.transfer(1, coins...), func(merged []*coin) { a.settle(a.g.transfer(n, merged...), nil) })
	})
}

// Race has some rivals spend the same n coins. If there are several, each rival
// wants two, so that each may lock one coin and wait for the next.
func Race(rivals, n int) Behaviour {
	return with(n, func(a *Action, coins []*coin) {
		a.race(rivals, func(i int) *Payment {
			inputs := slices.Compact([]*coin{coins[i%n], coins[(i+1)%n]})
			return a.sign(a.g.transfer(len(inputs), inputs...))
		})
	})
}

// PayEverywhere sends the same bytes from every site.
var PayEverywhere = with(2, func(a *Action, coins []*coin) { a.sendEverywhere(a.sign(a.g.transfer(2, coins...))) })

func (a *Action) sendEverywhere(p *Payment) { a.race(protocol.Sites, func(int) *Payment { return p }) }

// Watch asks about a payment and its coins while it settles, and right after.
var Watch = with(2, func(a *Action, coins []*coin) { a.sendWatched(a.sign(a.g.transfer(2, coins...))) })

func (a *Action) sendWatched(p *Payment) {
	const questions = 4 // from each watcher; more would flood a stalled cluster
	coins := slices.Concat(p.inputs, p.outputs)
	a.send(a.g.anyone(), p, func() { a.look(coins, nil) })
	var ask, look func(n int)
	ask = func(n int) {
		if n < questions {
			a.ask(a.g.anyone(), p, func(check.Answer) { ask(n + 1) })
		}
	}
	look = func(n int) {
		if n < questions {
			a.look([]*coin{pick(a.g.Random, coins...)}, func([]*coin) { look(n + 1) })
		}
	}
	a.soon(func() { ask(0) })
	a.soon(func() { look(0) })
	a.soon(func() { look(0) })
	a.soon(func() { a.look(coins, nil) })
}

// LoseReply hangs up before the answer can come, and starts again at any site.
var LoseReply = with(1, func(a *Action, coins []*coin) {
	p := a.sign(a.g.transfer(1, coins...))
	a.submit(a.g.anyone(), p, a.g.Cluster.Now().Add(a.g.upTo(80*time.Millisecond)), func() { a.send(a.g.anyone(), p, nil) })
})

// WalkAway sends a payment once, so that only the cluster can finish it, and asks
// about it when it has expired.
var WalkAway = with(1, func(a *Action, coins []*coin) {
	p := a.sign(a.g.transfer(1, coins...))
	a.submit(a.g.anyone(), p, a.g.Cluster.Now(), nil)
	a.history.GaveUp(p.ID)
	p.abandoned = true
	a.after(a.g.until(p.expiry), func() {
		a.insist(func(again func()) {
			a.ask(a.g.anyone(), p, func(answer check.Answer) {
				if a.g.learn(p, answer); p.Outcome == check.TryAgain {
					again()
				}
			})
		})
	})
})

func (g *Generator) until(unix int64) time.Duration {
	return max(time.Unix(unix, 0).Sub(g.Cluster.Now()), 0)
}

// PayNearExpiry sends a payment just as its time runs out, when one copy might be
// admitted while another is called expired.
var PayNearExpiry = with(1, func(a *Action, coins []*coin) {
	p := a.g.transfer(1, coins...)
	p.expiry = a.g.Cluster.Now().Unix() + 1
	a.sign(p)
	wait := max(a.g.until(p.expiry)+a.g.upTo(2*time.Second)-time.Second/2, 0)
	a.after(wait, func() { pick(a.g.Random, a.sendEverywhere, a.sendWatched)(p) })
})

// PayEarly sends a payment up to two seconds before it can be admitted.
var PayEarly = with(1, func(a *Action, coins []*coin) {
	p := a.g.transfer(1, coins...)
	p.expiry = a.g.Cluster.Now().Add(a.g.AdmissionWindow + a.g.upTo(2*time.Second)).Unix()
	a.settle(p, nil)
})

// SpendAgain pairs a good coin with one that was spent, perhaps long ago. The good
// one is locked for a moment, and must be released.
var SpendAgain = with(1, func(a *Action, coins []*coin) {
	a.withOld(func(old *Payment) {
		if old.Outcome == check.Confirmed && old.inputs[0].isPlain() && old.inputs[0].name != coins[0].name {
			a.settle(a.g.transfer(1, coins[0], a.borrow(old.inputs[0])), nil)
		}
	})
})

// SpendAnyCoin pairs a good coin with one that may be unspent, spent, on its way or never made.
var SpendAnyCoin = with(1, func(a *Action, coins []*coin) {
	a.withOld(func(old *Payment) {
		if c := a.g.anyCoinOf(old); !old.bad && c.isPlain() && c.name != coins[0].name {
			a.settle(a.g.transfer(2, coins[0], a.borrow(c)), func([]*coin) { a.g.stolen[c.name] = true })
		}
	})
})

// isPlain reports whether any transfer may spend the coin.
func (c *coin) isPlain() bool { return c.Value > 0 && c.condition == nil }

func (g *Generator) anyCoinOf(p *Payment) *coin {
	return pick(g.Random, slices.Concat(p.inputs, p.outputs)...)
}

// Revisit sends a payment of any age again, asks about it, or looks up its coins.
func Revisit(a *Action) {
	a.withOld(func(old *Payment) {
		switch choice := a.g.Random.IntN(3); {
		case choice == 0 && !old.abandoned:
			a.send(a.g.anyone(), old, nil)
		case choice == 1:
			a.ask(a.g.anyone(), old, nil)
		default:
			a.look(append([]*coin{old.inputs[0], a.g.anyCoinOf(old)}, old.outputs[:min(len(old.outputs), 1)]...), nil)
		}
	})
}

func (a *Action) mintOn(authority *coin, outputs int) *Payment {
	p := a.mint(authority, 1+a.g.Random.Uint64N(fund.MeanValue))
	return a.g.share(p, p.Amount, outputs)
}

// Mint mints, whether or not another mint is under way.
func Mint(a *Action) { a.settle(a.mintOn(a.g.lastAuthority(), 1+a.g.Random.IntN(3)), nil) }

// MintOnAnyAuthority mints with an authority coin that is most likely spent.
func MintOnAnyAuthority(a *Action) { a.settle(a.mintOn(pick(a.g.Random, a.g.authorities...), 1), nil) }

// RaceMints races two mints for the authority coin, and then replays them, both as
// they were and with a new nonce. The new value joins an old coin's.
func RaceMints(a *Action) {
	if a.g.minting {
		return
	}
	a.g.minting = true
	authority := a.g.lastAuthority()
	a.race(2, func(int) *Payment { return a.sign(a.mintOn(authority, 1)) })
	mints := slices.Clone(a.Payments)
	a.then(func() { a.race(2, func(i int) *Payment { return mints[i] }) })
	a.then(func() { a.settle(a.mintOn(authority, 1), nil) })
	a.then(func() {
		for _, p := range mints {
			if p.Outcome == check.Confirmed {
				a.settle(a.g.transfer(1, append(a.take(1), p.outputs[1])...), nil)
			}
		}
	})
	a.then(func() { a.g.minting = false })
}

// RedeemLittle redeems a hundredth of a coin.
var RedeemLittle = with(1, func(a *Action, coins []*coin) { a.redeem(coins, coins[0].Value/100) })

// Redeem redeems all or any part of the first of n coins.
func Redeem(n int) Behaviour {
	return with(n, func(a *Action, coins []*coin) {
		a.redeem(coins, pick(a.g.Random, coins[0].Value, 1+a.g.Random.Uint64N(coins[0].Value)))
	})
}

func (a *Action) redeem(coins []*coin, amount uint64) {
	p := a.g.draft(coins...)
	if amount > 0 {
		p.Kind, p.Amount = money.Redeem, amount
	}
	a.settle(a.g.share(p, valueOf(coins)-amount, len(coins)), nil)
}

// Audit asks once for an audit.
func Audit(from Caller) Behaviour { return func(a *Action) { a.audit(from, nil) } }

// AuditAmidIssuing puts payments that change the supply on both sides of an audit's cut.
func AuditAmidIssuing(a *Action) {
	for _, b := range []Behaviour{Audit(a.g.anyone()), Mint, Redeem(1), Redeem(2)} {
		a.soon(func() { b(a) })
	}
}
