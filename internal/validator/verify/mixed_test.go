package verify

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// anyConsents returns a payment whose owners and consents are drawn at random. Every signature that it has is good, but it may lack some or have too many.
// The verdict is worked out from who has signed, and not from package money.
func anyConsents(r *rand.Rand) (p *money.Payment, valid bool) {
	p = purchase3(r.IntN(1 << 20))
	p.Signatures, p.Secret, p.Inputs = nil, money.Secret{byte(r.Uint32())}, p.Inputs[:1]
	p.Outputs = slices.Repeat([]money.Output{{Owner: bob.Owner(), Value: 1}}, 1+r.IntN(1<<r.IntN(7)))
	p.Inputs[0].Value = uint64(len(p.Outputs))
	ownerOf := func(keys ...money.PublicKey) money.Owner {
		r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		keys = keys[:1+r.IntN(len(keys))]
		owner, _ := money.NewOwner(1+r.IntN(len(keys)), keys...)
		return owner
	}
	clauses := make([]money.Clause, 1+r.IntN(money.MaxClauses))
	for i := range clauses {
		clauses[i] = money.Clause{Owner: ownerOf(alice.Public(), bob.Public(), phone.Key()), MinExpiry: p.Expiry + 1 - r.Int64N(5), MaxExpiry: (p.Expiry - 1 + r.Int64N(3)) * r.Int64N(2)}
	}
	escrow, _ := money.ClausesCondition(p.Secret, clauses...)
	p.Inputs[0].Owner = ownerOf(alice.Public(), bob.Public(), phone.Key(), escrow.Key())

	id, given, needed, number := p.ID(), map[money.PublicKey]bool{}, map[money.PublicKey]bool{}, r.IntN(len(clauses))
	signature, _ := money.SignP256(phoneKey, id[:])
	for i, give := range []func(){
		func() { p.Sign(alice) }, func() { p.Sign(bob) },
		func() { p.AddConsent(money.Consent{Condition: phone, Signature: signature}) },
		func() { p.AddConsent(money.Consent{Condition: escrow, Clause: uint8(number)}) },
	} {
		if r.IntN(3) > 0 {
			give()
			given[[]money.PublicKey{alice.Public(), bob.Public(), phone.Key(), escrow.Key()}[i]] = true
		}
	}
	agrees := func(o money.Owner) bool {
		keys := slices.DeleteFunc(o.Keys(), func(k money.PublicKey) bool { return !given[k] })
		for _, k := range keys {
			needed[k] = true
		}
		return len(keys) >= o.Threshold()
	}
	c := clauses[number]
	valid = agrees(p.Inputs[0].Owner) && (!given[escrow.Key()] || agrees(c.Owner) && c.MinExpiry <= p.Expiry && c.MaxExpiry != p.Expiry-1)
	return p, valid && len(needed) == len(given)
}

func TestAMixedBatchGetsTheVerdictsAndHashesOfEachPaymentAlone(t *testing.T) {
	r, c := rand.New(rand.NewPCG(3, 3)), newChecker()
	var raws [][]byte
	var want []protocol.Swap
	for i := range 600 {
		p, valid := anyConsents(r)
		if err := p.Verify(network, issuer.Owner()); valid != (err == nil) {
			t.Fatalf("payment %x: %v", p.Encode(), err)
		}
		if i%5 == 0 {
			p = []*money.Payment{purchase(i, alice), bobsMint(false), bobsMint(true)}[r.IntN(3)]
		}
		raw := p.Encode()
		if r.IntN(3) == 0 {
			raw[r.IntN(len(raw))] ^= 1 << r.IntN(8)
		}
		raws, p = append(raws, raw), new(money.Payment)
		ref, err := p.Decode(raw)
		if err == nil && !bytes.Equal(p.Encode(), raw) {
			t.Fatalf("payment %x has two encodings", raw)
		} else if err != nil || p.Verify(network, issuer.Owner()) != nil {
			continue
		}
		swap := protocol.Swap{Ref: c.Question(ref)}
		for _, coin := range p.Inputs {
			hash, _ := c.hasher.Hash(&coin)
			swap.Inputs = append(swap.Inputs, hash)
		}
		for i := range p.Outputs {
			hash, _ := c.hasher.Hash(new(p.Coin(ref.ID(network), i)))
			swap.Outputs = append(swap.Outputs, hash)
		}
		if p.Kind != money.Transfer {
			swap.Order = raw
		}
		want = append(want, swap)
	}
	for _, batch := range []int{1, 9, 100, len(raws)} {
		var got []protocol.Swap
		for some := range slices.Chunk(raws, batch) {
			for few := range slices.Chunk(some, 1+r.IntN(batch)) {
				c.AddAll(few, func(int, *Reduced) bool { return true })
				c.Begin(1 << r.IntN(10))
			}
			swaps, _ := c.Verify(1 << r.IntN(10))
			got = append(got, swaps...)
		}
		if len(want) < len(raws)/8 || !slices.EqualFunc(got, want, func(a, b protocol.Swap) bool { return Sum(&a) == Sum(&b) }) {
			t.Errorf("in batches of %d, %d passed, and alone %d", batch, len(got), len(want))
		}
	}
}
