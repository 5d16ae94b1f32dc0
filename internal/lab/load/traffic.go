package load

import (
	"context"
	"math"
	"time"

	"kestrel.example/kestrel/api"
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
	richPurse           = mostEmployees*highestWage + 1 // can meet any payroll, with change
)

// A workload sends the payment that is due, and reports false if it has no coin to spend.
var workloads = map[string]func(*lane) bool{
	"retail":   func(l *lane) bool { return l.sweepOrPurchase(retailPersonalShare) },
	"payday":   (*lane).payday,
	"conflict": (*lane).conflict,
	"pairs":    (*lane).pairs,
}

func (l *lane) sweepOrPurchase(personalShare float64) bool {
	if len(l.ledger.sweepable) > 0 {
		l.sweep()
		return true
	}
	payer, ok := l.ledger.take()
	if ok {
		l.send(l.purchase(&payer, personalShare), l.provider)
	}
	return ok
}

func (l *lane) purchase(payer *purse, personalShare float64) *order {
	o := l.begin()
	l.spend(&payer.holder, payer.coins[:payer.count])
	price := min(1+l.random.Uint64N(highestPrice), payer.value())
	if l.random.Float64() < personalShare {
		l.pay(o, l.ledger.someWallet(&payer.holder, price))
	} else {
		l.pay(o, credit{l.someMerchant(), price, inTill})
	}
	if change := payer.value() - price; change > 0 {
		slot := inNewPurse
		if l.random.Float64() < eagerShare {
			slot = inEagerPurse
		}
		l.pay(o, credit{payer.holder, change, slot})
	}
	return l.seal(o)
}

// someMerchant draws by Zipf's law from this lane's merchants. Lanes take the ranks
// in turn, so that each till is in one ledger.
func (l *lane) someMerchant() fund.Holder {
	lanes := len(l.providers)
	own := max(len(l.merchants)/lanes, 1)
	rank := int(math.Exp(l.random.Float64()*math.Log(float64(own+1)))) - 1
	return l.merchants[(rank*lanes+l.number)%len(l.merchants)]
}

func (l *lane) sweep() {
	number, coins := l.ledger.takeTill()
	merchant := &l.merchants[number-l.ledger.firstTill]
	o := l.begin()
	l.pay(o, credit{*merchant, l.spend(merchant, coins), inTill})
	l.send(l.seal(o), l.provider)
}

func (l *lane) pairs() bool {
	var payers [2]purse
	if !l.ledger.takeSingles(payers[:]) {
		return false
	}
	l.send(l.exchange(&payers[0], &payers[1]), l.provider)
	return true
}

// exchange spends a coin of each of two wallets, and gives each a new one.
func (l *lane) exchange(a, b *purse) *order {
	o := l.begin()
	total := l.spend(&a.holder, a.coins[:1]) + l.spend(&b.holder, b.coins[:1])
	l.pay(o, credit{a.holder, total / 2, inNewPurse})
	l.pay(o, credit{b.holder, total - total/2, inNewPurse})
	return l.seal(o)
}

func (l *lane) payday() bool {
	issues := l.target.Issuer != nil
	if issues && l.number == 0 && l.due >= l.nextMint {
		l.mint()
		return true
	}
	draw := l.random.Float64()
	if draw >= payrollShare+redemptionShare {
		return l.sweepOrPurchase(paydayPersonalShare)
	}
	payer, ok := l.ledger.take()
	switch {
	case !ok:
		return false
	case payer.value() >= richPurse && draw < payrollShare:
		l.send(l.payroll(&payer), l.provider)
	case payer.value() >= richPurse && issues:
		l.send(l.redemption(&payer), l.provider)
	default:
		l.send(l.purchase(&payer, paydayPersonalShare), l.provider)
	}
	return true
}

func (l *lane) payroll(employer *purse) *order {
	o := l.begin()
	left := l.spend(&employer.holder, employer.coins[:employer.count])
	for range 1 + l.random.IntN(mostEmployees) {
		wage := 1 + l.random.Uint64N(highestWage)
		l.pay(o, l.ledger.someWallet(&employer.holder, wage))
		left -= wage
	}
	l.pay(o, credit{employer.holder, left, inNewPurse})
	return l.seal(o)
}

func (l *lane) redemption(payer *purse) *order {
	o := l.begin()
	value := l.spend(&payer.holder, payer.coins[:payer.count])
	o.redeemed = 1 + l.random.Uint64N(highestWage)
	l.draft.Kind, l.draft.Amount = money.Redeem, o.redeemed
	l.pay(o, credit{payer.holder, value - o.redeemed, inNewPurse})
	return l.seal(o)
}

// mint goes through the issuer, who keeps the authority coin. Each mint spends the
// one that the last made, so the next is not due until this one is confirmed.
func (l *lane) mint() {
	o := l.begin()
	o.minted, o.inputs = fund.MeanValue, 1
	payee := l.ledger.someWallet(&l.merchants[0], o.minted)
	o.credits = append(o.credits, credit{slot: notKept}, payee)
	l.nextMint = math.MaxInt64
	l.inFlight++
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), l.deadline(o))
		defer cancel()
		id, result, err := l.target.Issuer.Mint(ctx, payee.to.Key.Owner(), payee.value)
		if err != nil {
			result.Reason = api.Reason_REASON_UNAVAILABLE
		}
		o.id = id
		o.done(result)
	}()
}
