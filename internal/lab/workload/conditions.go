package workload

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// The behaviours in this file use conditions, and so need a cluster that takes format 3.

const (
	phoneShare    = 1.0 / 10 // of the payments of [mixed], which a P-256 key signs
	reservedShare = 1.0 / 20 // which reserve money, while as many capture it
	// openConditions is how many coins of each kind a generator tries to have in hand.
	openConditions = 64
	longestStay    = 24 * 60 * 60 // seconds
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// All phones share one key. A verifier keeps nothing from one signature for the next.
var phone = sync.OnceValues(func() (*ecdsa.PrivateKey, *money.Condition) {
	key := sure(ecdsa.ParseRawPrivateKey(elliptic.P256(), slices.Repeat([]byte{1}, 32)))
	return key, new(sure(money.P256Condition(money.Secret{}, sure(money.P256KeyOf(key.Public())))))
})

// A consent says how a coin that a condition owns is to be spent. By a clause, the coin's holder signs.
type consent struct {
	condition *money.Condition
	clause    uint8
}

// addConsent signs for a phone as RFC 6979 says, so that a seed always gives the same bytes.
func (g *Generator) addConsent(m *money.Payment, id money.ID, c *coin) {
	given := money.Consent{Condition: *c.condition, Clause: c.clause}
	if key, condition := phone(); c.condition == condition {
		digest := sha256.Sum256(id[:])
		given.Signature = sure(money.P256SignatureOf(sure(key.Sign(nil, digest[:], crypto.SHA256))))
	} else {
		g.addSignatures(m, id, &c.holder)
	}
	m.AddConsent(given)
}

func (g *Generator) payCondition(p *Payment, condition *money.Condition, holder *fund.Holder, value uint64, where place) {
	g.pay(p, holder, value, where)
	c := p.outputs[len(p.outputs)-1]
	c.Owner, c.condition = condition.Owner(), condition
}

func (g *Generator) payPhone(p *Payment, value uint64) *Payment {
	_, condition := phone()
	g.payCondition(p, condition, &p.inputs[0].holder, value, inPhone)
	return p
}

// reserve lets a merchant spend up to one expiry, and the payer from another. It does not
// search for a salt, as [money.ClausesCondition] would, since only payers' wallets need that.
func (g *Generator) reserve(p *Payment, merchant *fund.Holder, value uint64, until, from int64) *Payment {
	raw := append(binary.BigEndian.AppendUint64(make([]byte, 8, 128), g.Random.Uint64()), 2, 2)
	for _, c := range []money.Clause{{Owner: g.output(merchant, 0).Owner, MaxExpiry: until}, {Owner: g.output(&p.inputs[0].holder, 0).Owner, MinExpiry: from}} {
		raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(c.Owner.Append(raw), uint64(c.MinExpiry)), uint64(c.MaxExpiry))
	}
	g.payCondition(p, new(sure(money.DecodeCondition(raw))), merchant, value, inReserve)
	return p
}

// mixed is retail in format 3, with some payments by phones, and some reservations.
func mixed(a *Action) {
	g, l := a.g, &a.g.ledger
	g.onlyFormat3 = true
	defer func() { g.onlyFormat3 = false }()
	price := 1 + g.Random.Uint64N(highestPrice)
	switch draw := g.Random.Float64(); {
	case draw < phoneShare && len(l.phones) > 0:
		p := g.draft(a.takeLast(&l.phones))
		value := p.inputs[0].Value
		if g.pay(p, g.someMerchant(), min(price, value), inTakings); value > price {
			g.payPhone(p, value-price)
		}
		a.send(Home, a.sign(p), nil)
	case draw < phoneShare:
		a.setAside(func(p *Payment, value uint64) { g.payPhone(p, value) })
	case draw < phoneShare+2*reservedShare && len(l.reserved) > g.Random.IntN(openConditions):
		p := g.draft(a.takeLast(&l.reserved))
		reserved := p.inputs[0]
		if g.pay(p, &reserved.holder, min(price, reserved.Value), inTakings); reserved.Value > price {
			g.paySomeWallet(p, &reserved.holder, reserved.Value-price)
		}
		a.send(Home, a.sign(p), nil)
	case draw < phoneShare+2*reservedShare:
		a.setAside(func(p *Payment, value uint64) {
			g.reserve(p, g.someMerchant(), value, p.expiry+longestStay, p.expiry+2*longestStay)
		})
	default:
		a.sweepOrPurchase(retailPersonalShare)
	}
}

// setAside has pay give half of a wallet's money to a condition.
func (a *Action) setAside(pay func(*Payment, uint64)) {
	if coins := a.takeWallet(); coins != nil {
		p, value := a.g.draft(coins...), valueOf(coins)
		if pay(p, value-value/2); value > 1 {
			a.g.pay(p, &coins[0].holder, value/2, inNewWallet)
		}
		a.send(Home, a.sign(p), nil)
	}
}

func (a *Action) takeLast(from *[]*coin) *coin {
	c := a.borrow(pop(from))
	a.taken = append(a.taken, c)
	return c
}

// ifFormat3 returns a behaviour that is b if the cluster takes that format, and otherwise two plain payments.
func ifFormat3(b func(*Action, []*coin)) Behaviour {
	return with(1, func(a *Action, coins []*coin) {
		if a.g.BothFormats {
			b(a, coins)
		} else {
			a.chain(coins, 2)
		}
	})
}

// PayByPhone gives a coin to a P-256 key. A payment under that key's signature of another then comes before the good one.
var PayByPhone = ifFormat3(func(a *Action, coins []*coin) {
	a.settle(a.g.payPhone(a.g.draft(coins...), coins[0].Value), func(outputs []*coin) {
		good := a.sign(a.g.transfer(1, outputs...))
		var forgery money.Payment
		sure(forgery.Decode(good.Raw))
		forgery.Nonce++
		a.send(a.g.anyone(), a.declare(&Payment{Raw: forgery.Encode(), expiry: good.expiry, bad: true}), func() { a.send(a.g.anyone(), good, nil) })
	})
})

// RaceForReservation reserves a coin, and then has the merchant's capture race the payer's reclaim, each at its clause's last moment.
var RaceForReservation = ifFormat3(func(a *Action, coins []*coin) {
	p := a.g.draft(coins...)
	merchant := pick(a.g.Random, a.g.Payees...)
	a.settle(a.g.reserve(p, &merchant, coins[0].Value, p.expiry, p.expiry), func(outputs []*coin) {
		reserved := outputs[0]
		a.race(2, func(clause int) *Payment {
			reserved.holder, reserved.clause = []fund.Holder{merchant, coins[0].holder}[clause], uint8(clause)
			spend := a.g.transfer(1, reserved)
			spend.expiry = p.expiry
			return a.sign(spend)
		})
	})
})
