package workload

import (
	"slices"

	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// The behaviours in this file need a whole [Config.History], and a cluster that takes format 3.

// Succeed sends a succession, perhaps in a race with another and with a mint. It asks the operator to expect the first heir, and
// afterwards whoever has won. Then winners and losers try to mint, and the former issuer tries to take the authority back alone.
func Succeed(expect func(money.Owner)) Behaviour {
	return func(a *Action) {
		g, former := a.g, a.g.lastAuthority()
		rivals := []*Payment{a.succession(former), a.succession(former), a.mintOn(former, 1)}
		rivals = rivals[:1+g.Random.IntN(len(rivals))]
		expect(rivals[0].outputs[0].Owner)
		a.race(len(rivals), func(i int) *Payment { return a.sign(rivals[i]) })
		a.then(func() {
			present := g.lastAuthority()
			expect(present.Owner)
			a.settle(a.mintOn(former, 1), nil)
			for _, p := range rivals {
				a.settle(a.mintOn(p.outputs[0], 1), nil)
			}
			if present.Owner != former.Owner {
				a.usurp(present, &former.holder)
			}
		})
	}
}

// succession drafts one whose heir is a payee.
func (a *Action) succession(authority *coin) *Payment {
	heirs := slices.DeleteFunc(slices.Clone(a.g.Payees), func(h fund.Holder) bool { return h.Number == authority.holder.Number })
	return a.successionTo(authority, new(pick(a.g.Random, heirs...)))
}

func (a *Action) successionTo(authority *coin, heir *fund.Holder) *Payment {
	p := a.g.draft(a.borrow(authority))
	p.Kind = money.Succession
	a.g.pay(p, heir, 0, notKept)
	return p
}

// usurp sends a succession that only its heir has signed.
func (a *Action) usurp(authority *coin, heir *fund.Holder) {
	m := a.g.unsigned(a.successionTo(authority, heir))
	a.g.addSignatures(m, m.ID(), heir)
	a.send(a.g.anyone(), a.declare(&Payment{Raw: m.Encode(), expiry: m.Expiry, bad: true}), nil)
}

// RedeemByAuthority redeems in format 3, as any issuer but the first must. That spends the authority coin.
var RedeemByAuthority = with(1, func(a *Action, coins []*coin) {
	p := a.mint(a.g.lastAuthority(), 1+a.g.Random.Uint64N(coins[0].Value))
	p.Kind, p.inputs = money.Redeem, append(p.inputs, coins...)
	a.settle(a.g.share(p, coins[0].Value-p.Amount, 1), nil)
})
