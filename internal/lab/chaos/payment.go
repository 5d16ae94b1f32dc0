package chaos

import (
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/money"
)

// A holder is an owner with the keys that satisfy it.
type holder struct {
	owner money.Owner
	keys  []money.PrivateKey
}

// newHolders makes n holders, of which every sixteenth needs two of three keys.
func newHolders(rng *rand.Rand, n int) ([]*holder, error) {
	newKey := func() money.PrivateKey {
		var seed money.Seed
		for i := range seed {
			seed[i] = byte(rng.Uint32())
		}
		return money.KeyFromSeed(seed)
	}
	holders := make([]*holder, n)
	for i := range holders {
		key := newKey()
		holders[i] = &holder{key.Owner(), []money.PrivateKey{key}}
		if i%16 == 0 {
			second := newKey()
			owner, err := money.NewOwner(2, key.Public(), second.Public(), newKey().Public())
			if err != nil {
				return nil, err
			}
			holders[i] = &holder{owner, []money.PrivateKey{key, second}}
		}
	}
	return holders, nil
}

// A coin is known to the cluster by its fields and to the history by its name.
type coin struct {
	money.Coin
	name   check.Coin
	holder *holder
}

func valueOf(coins []coin) (total uint64) {
	for _, c := range coins {
		total += c.Value
	}
	return total
}

// A draft is a payment that is not yet signed or in the history.
type draft struct {
	money.Payment
	inputs  []coin
	payees  []*holder // of each output
	signers []*holder // besides the inputs' holders
	bad     bool
}

// A payment is signed and in the history.
type payment struct {
	id              check.ID
	ref             money.Ref
	raw             []byte
	inputs, outputs []coin
	// outcome is set by the scene that made the payment, before any other sees it.
	outcome check.Answer
}

// spend starts a payment that has inputs, and no outputs so far.
func (s *scene) spend(inputs ...coin) *draft {
	d := &draft{inputs: inputs}
	d.Network, d.Nonce = s.network, s.rng.Uint64()
	d.Expiry = time.Now().Add(s.lifetime).Unix()
	for _, in := range inputs {
		d.Inputs = append(d.Inputs, in.Coin)
	}
	return d
}

func (d *draft) payTo(payee *holder, value uint64) {
	d.Outputs = append(d.Outputs, money.Output{KeyVersion: money.FirstKeyVersion, Owner: payee.owner, Value: value})
	d.payees = append(d.payees, payee)
}

// share pays out a value in up to n coins. They are about equal, or a long run
// would grind most coins down to one unit.
func (s *scene) share(d *draft, value uint64, n int) *draft {
	payee := s.holders[s.rng.IntN(len(s.holders))]
	for left := min(uint64(n), value); left > 0; left-- {
		part := value / left
		d.payTo(payee, part)
		value -= part
	}
	return d
}

// transfer drafts a payment of the inputs' whole value into n coins.
func (s *scene) transfer(n int, inputs ...coin) *draft {
	return s.share(s.spend(inputs...), valueOf(inputs), n)
}

// mint drafts a mint of n coins. Its first output is the next authority coin.
func (s *scene) mint(authority coin, n int, amount uint64) *draft {
	d := s.spend(authority)
	d.Kind, d.Amount = money.Mint, amount
	d.payTo(s.issuer, 0)
	return s.share(d, amount, n)
}

// sign completes a draft and declares it.
func (s *scene) sign(d *draft) *payment {
	signed := map[*holder]bool{}
	for _, h := range d.signers {
		signed[h] = true
	}
	for _, in := range d.inputs {
		signed[in.holder] = true
	}
	var keys []money.PrivateKey
	for h := range signed {
		keys = append(keys, h.keys...)
	}
	id := d.Sign(keys...)

	p := &payment{ref: d.Ref(), raw: d.Encode(), inputs: d.inputs}
	p.id = s.history.Declare(d.declaration())
	for i, payee := range d.payees {
		p.outputs = append(p.outputs, coin{d.Coin(id, i), check.Coin{Payment: p.id, Index: uint32(i)}, payee})
	}
	return p
}

func (d *draft) declaration() check.Payment {
	kind := [...]check.Kind{money.Transfer: check.Transfer, money.Mint: check.Mint, money.Redeem: check.Redeem}[d.Kind]
	if d.bad {
		kind = check.Bad
	}
	declared := check.Payment{Kind: kind, Expiry: d.Expiry, Amount: d.Amount, Outputs: len(d.Outputs)}
	for _, in := range d.inputs {
		declared.Inputs = append(declared.Inputs, in.name)
	}
	return declared
}

// spoil declares bytes that are a damaged copy of a good payment.
func (s *scene) spoil(good *payment, raw []byte) *payment {
	return &payment{id: s.history.Declare(check.Payment{Kind: check.Bad, Expiry: good.ref.Expiry}), raw: raw}
}
