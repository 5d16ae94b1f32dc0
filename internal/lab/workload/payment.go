package workload

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

// Two holders need several keys. Their numbers lie beyond those of any population.
var (
	// TwoOfThree is a holder whose coins need two of three keys.
	TwoOfThree = fund.Holder{Number: math.MaxUint32 - 1}
	issuer     = fund.Holder{Number: math.MaxUint32}
)

var twoOfThree = sync.OnceValues(func() (money.Owner, []money.PrivateKey) {
	a, b, c := money.KeyFromSeed(money.Seed{1}), money.KeyFromSeed(money.Seed{2}), money.KeyFromSeed(money.Seed{3})
	owner, err := money.NewOwner(2, a.Public(), b.Public(), c.Public())
	if err != nil {
		panic(err)
	}
	return owner, []money.PrivateKey{a, b}
})

// ownerOf returns a holder's spending condition, and its keys unless [Config.Signer] has them.
func (g *Generator) ownerOf(holder *fund.Holder) (money.Owner, []money.PrivateKey) {
	switch holder.Number {
	case issuer.Number:
		return g.Issuer, g.IssuerKeys
	case TwoOfThree.Number:
		return twoOfThree()
	}
	return holder.Key.Owner(), nil
}

func (g *Generator) output(holder *fund.Holder, value uint64) money.Output {
	owner, _ := g.ownerOf(holder)
	return money.Output{KeyVersion: money.FirstKeyVersion, Owner: owner, Value: value}
}

// A coin is known to the cluster by its fields, and to the history by its name.
type coin struct {
	money.Coin
	holder  fund.Holder
	name    check.Coin
	place   place // where the ledger is to keep it
	spent   bool
	lineage *money.Lineage // of an authority coin's owner
	consent
}

func valueOf(coins []*coin) (total uint64) {
	for _, c := range coins {
		total += c.Value
	}
	return total
}

// A Payment is one set of signed bytes, and what its action has learned of it.
type Payment struct {
	ID      check.ID // in the history
	Ref     money.Ref
	Raw     []byte
	Kind    money.Kind
	Amount  uint64
	Outcome check.Answer

	expiry          int64
	inputs, outputs []*coin
	bad             bool // it breaks a rule
	sent, abandoned bool
	payeesPlace     place // see [Sell]

	// Room for the usual two outputs, which spares the garbage collector.
	firstOutputs [2]coin
	outputRoom   [2]*coin
}

// CoinsAdded returns by how much the payment changes the number of coins if it settles.
func (p *Payment) CoinsAdded() int { return len(p.outputs) - len(p.inputs) }

// Authority returns the authority coin that a mint would make.
func (p *Payment) Authority() (c money.Coin, ok bool) {
	if ok = p.Kind == money.Mint && !p.bad; ok {
		c = p.outputs[0].Coin
	}
	return c, ok
}

func (p *Payment) passesAuthority() bool { return p.Kind != money.Transfer && p.inputs[0].Value == 0 }

func (p *Payment) spendInputs() {
	for _, c := range p.inputs {
		c.spent = true
	}
}

// draft begins a payment that has inputs, and no outputs so far.
func (g *Generator) draft(inputs ...*coin) *Payment {
	p := &Payment{inputs: inputs, expiry: g.Expiry()}
	p.outputs = p.outputRoom[:0]
	return p
}

func (g *Generator) pay(p *Payment, to *fund.Holder, value uint64, where place) {
	var c *coin
	if len(p.outputs) < len(p.firstOutputs) {
		c = &p.firstOutputs[len(p.outputs)]
	} else {
		c = new(coin)
	}
	*c = coin{Coin: money.Coin{Output: g.output(to, value)}, holder: *to, place: where}
	p.outputs = append(p.outputs, c)
}

// share pays out a value in up to n coins. They are about equal, or a long run would
// grind most coins down to one unit.
func (g *Generator) share(p *Payment, value uint64, n int) *Payment {
	for left := min(uint64(n), value); left > 0; left-- {
		part := value / left
		g.pay(p, &g.Payees[g.Random.IntN(len(g.Payees))], part, inNewWallet)
		value -= part
	}
	return p
}

// transfer drafts a payment of the inputs' whole value into n coins.
func (g *Generator) transfer(n int, inputs ...*coin) *Payment {
	return g.share(g.draft(inputs...), valueOf(inputs), n)
}

// mint drafts a mint whose only output so far is the next authority coin.
func (a *Action) mint(authority *coin, amount uint64) *Payment {
	p := a.g.draft(a.borrow(authority))
	p.Kind, p.Amount = money.Mint, amount
	a.g.pay(p, &authority.holder, 0, notKept)
	return p
}

func (g *Generator) lastAuthority() *coin { return g.authorities[len(g.authorities)-1] }

// sign completes a valid draft, and declares it in the history.
func (a *Action) sign(p *Payment) *Payment {
	m := a.g.unsigned(p)
	p.Ref = a.g.Steer(m)
	id := p.Ref.ID(m.Network)
	for i, c := range p.inputs {
		if c.condition != nil {
			a.g.addConsent(m, id, c)
		} else if !slices.ContainsFunc(p.inputs[:i], func(earlier *coin) bool { return earlier.holder.Number == c.holder.Number }) {
			a.g.addSignatures(m, id, &c.holder)
		}
	}
	if p.Kind == money.Succession {
		a.g.addSignatures(m, id, &p.outputs[0].holder)
	} else if p.Kind == money.Redeem && !p.passesAuthority() {
		a.g.addSignatures(m, id, &issuer)
	}
	if left, passes := m.Leaves(id); passes {
		p.outputs[0].lineage = left.Lineage
	}
	for i, c := range p.outputs {
		c.Coin = m.Coin(id, i)
	}
	a.g.encoded = m.Append(a.g.encoded[:0])
	p.Raw = slices.Clone(a.g.encoded) // with no room to spare, since a backlog keeps millions
	return a.declare(p)
}

// unsigned returns a draft as package money has it. The result is good until the next call.
func (g *Generator) unsigned(p *Payment) *money.Payment {
	m := &g.scratch
	*m = money.Payment{
		Network: g.Network, Kind: p.Kind, Amount: p.Amount, Expiry: p.expiry, Nonce: g.Random.Uint64(),
		Inputs: m.Inputs[:0], Outputs: m.Outputs[:0], Signatures: m.Signatures[:0], Consents: m.Consents[:0], Lineage: p.inputs[0].lineage,
	}
	for _, c := range p.inputs {
		m.Inputs = append(m.Inputs, c.Coin)
	}
	needsFormat3 := p.inputs[0].condition != nil || p.inputs[0].holder.Format() == money.Format3 || m.Lineage != nil || p.passesAuthority() && p.Kind != money.Mint
	// A redeem in format 3 would be a rival of the mints.
	if g.onlyFormat3 || needsFormat3 || g.BothFormats && m.Nonce%2 == 1 && p.Kind != money.Redeem {
		m.Format = money.Format3
		binary.BigEndian.PutUint64(m.Secret[:], m.Nonce)
	}
	for _, c := range p.outputs {
		m.Outputs = append(m.Outputs, c.Output)
	}
	return m
}

func (g *Generator) addSignatures(m *money.Payment, id money.ID, holder *fund.Holder) {
	if holder.Number < TwoOfThree.Number {
		g.Signer.AddTo(m, holder, id)
		return
	}
	_, keys := g.ownerOf(holder)
	for _, key := range keys {
		m.AddSignature(key.Sign(id))
	}
}

// declare makes a payment one of the action's own, and describes it in the history.
func (a *Action) declare(p *Payment) *Payment {
	a.Payments = append(a.Payments, p)
	return a.describe(p)
}

func (a *Action) describe(p *Payment) *Payment {
	kind := [...]check.Kind{money.Transfer: check.Transfer, money.Mint: check.Mint, money.Redeem: check.Redeem, money.Succession: check.Succession}[p.Kind]
	if p.bad {
		kind = check.Bad
	}
	names := a.g.names[:0]
	for _, c := range p.inputs {
		names = append(names, c.name)
	}
	a.g.names = names
	p.ID = a.history.Declare(check.Payment{Kind: kind, Expiry: p.expiry, Amount: p.Amount, Inputs: names, Outputs: len(p.outputs)})
	for i, c := range p.outputs {
		c.name = check.Coin{Payment: p.ID, Index: uint32(i)}
	}
	return p
}

// introduce tells a part of a history of coins that were made before it began.
func (a *Action) introduce(coins ...*coin) {
	if a.g.History == nil {
		id := a.history.Declare(check.Payment{Kind: check.Existing, Outputs: len(coins)})
		for i, c := range coins {
			c.name = check.Coin{Payment: id, Index: uint32(i)}
		}
	}
}

// borrow returns a copy of a coin that is not the action's own.
func (a *Action) borrow(c *coin) *coin {
	borrowed := *c
	a.introduce(&borrowed)
	return &borrowed
}

// recall returns an old payment. If its part of the history is gone, the action's
// own part is first told that it was confirmed.
func (a *Action) recall(old *Payment) *Payment {
	if a.g.History != nil {
		return old
	}
	p := *old
	p.inputs, p.outputs = []*coin{a.borrow(old.inputs[0])}, nil
	a.history.Sent(a.describe(&p).ID)
	a.history.Answered(p.ID, check.Confirmed)
	return &p
}

// withOld runs f with a random old payment, if there is one.
func (a *Action) withOld(f func(*Payment)) {
	if len(a.g.old) > 0 {
		f(a.recall(pick(a.g.Random, a.g.old...)))
	}
}

// Authority returns the coin that the next mint must spend.
func (g *Generator) Authority() money.Coin { return g.lastAuthority().Coin }
