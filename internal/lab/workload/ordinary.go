package workload

import (
	"math"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// The mix of the workloads. A purchase takes 1.32 coins from a wallet on average and
// returns one as change. Wallets get the rest back from each other, and on payday
// partly as wages; merchants sweep theirs. So the number of coins stays level.
const (
	eagerShare          = 0.1  // of change, spent again at once
	retailPersonalShare = 0.32 // of purchases, whose payee is a wallet
	paydayPersonalShare = 0.195
	payrollShare        = 1.0 / 2000
	redemptionShare     = 1.0 / 2000
	contestedShare      = 1.0 / 100
	mostEmployees       = 500
	mintInterval        = time.Second
	highestPrice        = 5_000
	highestWage         = 20_000
	richWallet          = mostEmployees*highestWage + 1 // can meet any payroll, with change
)

// Phones names the workload whose holders have keys in P-256, and whose payees look up their coins. Its payments are those of retail.
const Phones = "phones"

// Named holds the benchmark's workloads. Each action of one confirms exactly one payment.
var Named = map[string]Behaviour{
	"retail":   retail,
	Phones:     retail,
	"payday":   payday,
	"conflict": conflict,
	"pairs":    pairs,
	"mixed":    mixed,
}

// Extra holds the kinds of traffic that settle nothing. Each is made from an old payment.
var Extra = map[string]Behaviour{
	"resubmit": func(a *Action) { a.withOld(func(p *Payment) { a.send(Bystander, p, nil) }) },
	"status":   func(a *Action) { a.withOld(func(p *Payment) { a.ask(Bystander, p, nil) }) },
	"bad-signature": func(a *Action) {
		a.withOld(func(p *Payment) {
			// A new id under the old signatures, so that only verifying can tell.
			var forgery money.Payment
			_, _ = forgery.Decode(p.Raw) // we encoded it
			forgery.Nonce = a.g.Random.Uint64()
			a.send(Bystander, a.declare(&Payment{Raw: forgery.Encode(), bad: true}), nil)
		})
	},
}

// Parent is b, but the coin that its payment makes last, which is usually the change, is the
// next that the ledger hands out. So an action that starts as this one ends spends that coin.
func Parent(b Behaviour) Behaviour {
	return func(a *Action) {
		b(a)
		for _, p := range a.Payments {
			if len(p.outputs) > 0 {
				p.outputs[len(p.outputs)-1].place = inEagerWallet
			}
		}
	}
}

func retail(a *Action) { a.sweepOrPurchase(retailPersonalShare) }

func (a *Action) sweepOrPurchase(personalShare float64) {
	if coins := a.takeSweep(); coins != nil {
		p := a.g.draft(coins...)
		a.g.pay(p, &coins[0].holder, valueOf(coins), inTakings)
		a.send(Home, a.sign(p), nil)
	} else if coins := a.takeWallet(); coins != nil {
		a.send(Home, a.purchase(coins, personalShare), nil)
	}
}

func (a *Action) purchase(coins []*coin, personalShare float64) *Payment {
	p, payer, random := a.g.draft(coins...), &coins[0].holder, a.g.Random
	price := min(1+random.Uint64N(highestPrice), valueOf(coins))
	if random.Float64() < personalShare {
		a.g.paySomeWallet(p, payer, price)
	} else {
		a.g.pay(p, a.g.someMerchant(), price, inTakings)
	}
	if change := valueOf(coins) - price; change > 0 {
		where := inNewWallet
		if random.Float64() < eagerShare {
			where = inEagerWallet
		}
		a.g.pay(p, payer, change, where)
	}
	return a.sign(p)
}

// paySomeWallet pays a wallet that the ledger knows, or else the given holder.
func (g *Generator) paySomeWallet(p *Payment, otherwise *fund.Holder, value uint64) {
	if idle := g.ledger.idle; len(idle) > 0 {
		slot := g.Random.IntN(len(idle))
		g.pay(p, &idle[slot].Holder, value, place(slot))
	} else {
		g.pay(p, otherwise, value, inNewWallet)
	}
}

// someMerchant draws by Zipf's law.
func (g *Generator) someMerchant() *fund.Holder {
	merchant := &g.Merchants[int(math.Exp(g.Random.Float64()*math.Log(float64(len(g.Merchants)+1))))-1]
	g.ledger.openTakings(merchant, int(merchant.Number-g.Merchants[0].Number)+1)
	return merchant
}

func pairs(a *Action) {
	if coins := a.take(2); coins != nil {
		a.send(Home, a.exchange(coins[0], coins[1]), nil)
	}
}

// exchange spends a coin of each of two wallets, and gives each a new one.
func (a *Action) exchange(x, y *coin) *Payment {
	p, total := a.g.draft(x, y), x.Value+y.Value
	a.g.pay(p, &x.holder, total/2, inNewWallet)
	a.g.pay(p, &y.holder, total-total/2, inNewWallet)
	return a.sign(p)
}

func payday(a *Action) {
	g := a.g
	if len(g.authorities) > 0 && !g.minting && !g.Cluster.Now().Before(g.nextMint) {
		// Each mint spends the authority coin of the last, so one that is given up is the last.
		g.minting, g.nextMint = true, g.Cluster.Now().Add(mintInterval)
		p := a.mint(g.lastAuthority(), fund.MeanValue)
		a.g.paySomeWallet(p, &g.Merchants[0], p.Amount)
		a.send(Home, a.sign(p), func() { g.minting = p.Outcome != check.Confirmed })
		return
	}
	draw := g.Random.Float64()
	if draw >= payrollShare+redemptionShare {
		a.sweepOrPurchase(paydayPersonalShare)
		return
	}
	switch coins := a.takeWallet(); {
	case coins == nil:
	case valueOf(coins) >= richWallet && draw < payrollShare:
		a.send(Home, a.payroll(coins), nil)
	case valueOf(coins) >= richWallet && g.IssuerKeys != nil:
		p := a.g.draft(coins...)
		p.Kind, p.Amount = money.Redeem, 1+g.Random.Uint64N(highestWage)
		a.g.pay(p, &coins[0].holder, valueOf(coins)-p.Amount, inNewWallet)
		a.send(Home, a.sign(p), nil)
	default:
		a.send(Home, a.purchase(coins, paydayPersonalShare), nil)
	}
}

func (a *Action) payroll(coins []*coin) *Payment {
	p, employer, left := a.g.draft(coins...), &coins[0].holder, valueOf(coins)
	for range 1 + a.g.Random.IntN(mostEmployees) {
		wage := 1 + a.g.Random.Uint64N(highestWage)
		a.g.paySomeWallet(p, employer, wage)
		left -= wage
	}
	a.g.pay(p, employer, left, inNewWallet)
	return a.sign(p)
}

// conflict is retail, except that now and then every caller spends the same coins:
// with the same bytes, with different payments, or each with two of three coins.
func conflict(a *Action) {
	if a.g.Random.Float64() >= contestedShare {
		a.sweepOrPurchase(retailPersonalShare)
	} else if kind := a.g.Random.IntN(3); kind == 0 {
		if coins := a.take(3); coins != nil {
			a.race(Callers, func(i int) *Payment { return a.exchange(coins[i%3], coins[(i+1)%3]) })
		}
	} else if coins := a.takeWallet(); coins != nil {
		a.race(Callers, func(i int) *Payment {
			if kind == 1 && i > 0 {
				return a.Payments[0]
			}
			return a.purchase(coins, retailPersonalShare)
		})
	}
}

// race has n callers, at one site after another, each send a payment. Sending waits
// until all are signed, and starts anywhere, to give each a chance.
func (a *Action) race(n int, payment func(i int) *Payment) {
	payments, first := make([]*Payment, n), a.g.anyone()
	for i := range payments {
		payments[i] = payment(i)
	}
	for i, p := range payments {
		a.soon(func() { a.send((first+Caller(i))%Callers, p, nil) })
	}
}
