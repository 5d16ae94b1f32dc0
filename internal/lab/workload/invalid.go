package workload

import (
	"slices"

	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// Forge sends a damaged copy of a payment first, which must leave no record against the good one.
var Forge = with(1, func(a *Action, coins []*coin) {
	good, random := a.sign(a.g.transfer(1, coins...)), a.g.Random
	raw := slices.Clone(good.Raw)
	if random.IntN(4) == 0 {
		raw = raw[:len(raw)-1-random.IntN(len(raw)/2)]
	} else {
		raw[len(raw)-1-random.IntN(64)] ^= 1 // within the last signature
	}
	damaged := a.declare(&Payment{Raw: raw, expiry: good.expiry, bad: true})
	a.send(a.g.anyone(), damaged, func() { a.send(a.g.anyone(), good, nil) })
})

// Cheat sends a payment that breaks one rule, and would otherwise be confirmed.
var Cheat = with(1, func(a *Action, coins []*coin) {
	const mostOutputsRead = 3
	p := a.g.transfer(1, coins...)
	c := &cheat{a.g.unsigned(p), a.g, coins[0].holder}
	pick(a.g.Random, cheats...)(c)
	p.Ref, p.Raw, p.bad, p.outputs = c.Ref(), c.Encode(), true, nil
	for i := range min(len(c.Outputs), mostOutputsRead) {
		p.outputs = append(p.outputs, &coin{Coin: c.Coin(c.ID(), i)})
	}
	a.send(a.g.anyone(), a.declare(p), nil)
})

// A cheat is a valid, unsigned transfer of one coin, which is about to be spoiled.
type cheat struct {
	*money.Payment
	g     *Generator
	payer fund.Holder
}

func (c *cheat) signBy(holders ...fund.Holder) {
	for _, holder := range holders {
		c.g.addSignatures(c.Payment, c.ID(), &holder)
	}
}

func (c *cheat) redeemAll() { c.Kind, c.Amount, c.Outputs = money.Redeem, c.Inputs[0].Value, nil }

// cheats are the ways of breaking one rule.
var cheats = []func(c *cheat){
	func(c *cheat) { c.Outputs[0].Value++; c.signBy(c.payer) },
	func(c *cheat) { c.Network[0]++; c.signBy(c.payer) },
	func(c *cheat) { c.signBy(issuer) }, // who does not own the coin
	func(c *cheat) { c.signBy(c.payer); c.Signatures[0].Bytes[40]++ },
	func(c *cheat) { c.signBy(c.payer); c.Signatures = c.Signatures[1:] },
	func(c *cheat) { // one coin twice
		c.Inputs, c.Outputs = append(c.Inputs, c.Inputs[0]), append(c.Outputs, c.Inputs[0].Output)
		c.signBy(c.payer)
	},
	func(c *cheat) { // an authority coin from a transfer
		c.Outputs = append(c.Outputs, c.g.output(&issuer, 0))
		c.signBy(c.payer)
	},
	func(c *cheat) { // further outputs that add up to 2^64
		const value = 1 << 55
		c.Outputs = append(c.Outputs, slices.Repeat([]money.Output{c.g.output(&c.payer, value)}, 1<<64/value)...)
		c.signBy(c.payer)
	},
	func(c *cheat) { // a mint without the issuer
		c.Kind, c.Amount, c.Outputs = money.Mint, 1, append(c.Outputs, c.g.output(&c.payer, 1))
		c.signBy(c.payer)
	},
	func(c *cheat) { // a mint that spends an ordinary coin for its authority
		c.Kind, c.Amount, c.Outputs = money.Mint, c.Inputs[0].Value, slices.Insert(c.Outputs, 0, c.g.output(&issuer, 0))
		c.signBy(c.payer, issuer)
	},
	func(c *cheat) { // a redemption with one forgery among its several signatures
		c.redeemAll()
		c.signBy(c.payer, issuer)
		c.Signatures[c.g.Random.IntN(len(c.Signatures))].Bytes[40]++
	},
	func(c *cheat) { // a redemption that too few of the issuer's keys sign
		c.redeemAll()
		c.signBy(c.payer)
		for _, key := range c.g.IssuerKeys[:c.g.Random.IntN(c.g.Issuer.Threshold())] {
			c.AddSignature(key.Sign(c.ID()))
		}
	},
}
