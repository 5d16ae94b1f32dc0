package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/coinkey"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// genesisValue is the worth of each coin in genesis.
const genesisValue = 1 << 40

// People are the owners of coins. Keys are slow to derive, so all runs share them.
type people struct {
	issuer  money.Owner
	wallets []money.Owner
	signers map[money.Owner][]money.PrivateKey
}

var everyone = sync.OnceValue(func() *people {
	p := &people{signers: map[money.Owner][]money.PrivateKey{}}
	var seed money.Seed
	owner := func(m, n int) money.Owner {
		var private []money.PrivateKey
		var public []money.PublicKey
		for i := range n {
			seed[0]++
			private = append(private, money.KeyFromSeed(seed))
			public = append(public, private[i].Public())
		}
		o, err := money.NewOwner(m, public...)
		if err != nil {
			panic(err)
		}
		p.signers[o] = private[:m]
		return o
	}
	p.issuer = owner(2, 3)
	common := owner(1, 1) // most coins share a key, since signatures are most of a run's cost
	p.wallets = append(slices.Repeat([]money.Owner{common}, 18), owner(1, 1), owner(2, 3))
	return p
})

// A coin is one that some payment makes, or would have made.
type coin struct {
	money.Coin
	name     check.Coin
	hash     protocol.Hash
	readFrom check.Mark // when the latest look-up that was answered began
	inPurse  bool
	known    bool // a client has been told that it was made
	consumed bool // a client has been told that it was spent
}

// A payment is one set of signed bytes, and what the clients know of it.
type payment struct {
	id              check.ID
	kind            check.Kind
	inputs, outputs []*coin
	swap            *protocol.Swap // nil if the validator refused the bytes
	outcome         check.Answer
	finalAnswers    int
	abandoned       bool   // it is asked about at the end, but never sent again
	confirmed       func() // if set, runs when it is first confirmed
}

// A traffic makes payments, and remembers which coins are free to be spent.
type traffic struct {
	*run
	*people
	network   money.Network
	keys      *coinkey.Keys
	hasher    *coinkey.Hasher
	validator *verify.Checker

	coins       []*coin // genesis first
	purse       []*coin // unspent, as far as the clients know, and not on their way
	authorities []*coin // the last is the current one
	reserve     *coin   // kept for the payment that shows that the cluster works again
}

func newTraffic(r *run) *traffic {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], r.Rand.Uint64())
	keys, err := coinkey.Generate(rand.NewChaCha8(seed))
	if err != nil {
		panic(err)
	}
	t := &traffic{run: r, people: everyone(), network: seed, keys: keys, hasher: keys.NewHasher()}
	t.validator = verify.NewChecker(t.network, t.issuer, keys)

	const genesis check.ID = 1
	t.authorities = []*coin{t.newCoin(money.GenesisAuthority(t.network, t.issuer), check.Coin{Payment: genesis})}
	for i := 1; i <= r.plan.coins; i++ {
		output := money.Output{Owner: pick(r.Rand, t.wallets...), Value: genesisValue}
		t.newCoin(money.Coin{Index: uint16(i), Output: output}, check.Coin{Payment: genesis, Index: uint32(i)})
	}
	t.reserve = t.coins[1]
	for _, c := range t.coins {
		c.known = true
		t.pocket(c)
	}
	return t
}

func (t *traffic) opening() check.Totals {
	value := uint64(t.plan.coins) * genesisValue
	return check.Totals{Unspent: value, Minted: value, Coins: int64(t.plan.coins) + 1}
}

func (t *traffic) newCoin(c money.Coin, name check.Coin) *coin {
	hash, err := t.hasher.Hash(&c)
	if err != nil {
		panic(err)
	}
	made := &coin{Coin: c, name: name, hash: hash}
	t.coins = append(t.coins, made)
	return made
}

func (t *traffic) pocket(c *coin) {
	if c.known && !c.inPurse && !c.consumed && c.Value > 0 && c != t.reserve {
		c.inPurse = true
		t.purse = append(t.purse, c)
	}
}

// take removes up to n coins from the purse. When that is empty it returns one
// coin of any kind, to be spent in vain or fought over.
func (t *traffic) take(n int) []*coin {
	var taken []*coin
	for ; n > 0 && len(t.purse) > 0; n-- {
		i := t.Rand.IntN(len(t.purse))
		t.purse[i].inPurse = false
		taken = append(taken, t.purse[i])
		t.purse = slices.Delete(t.purse, i, i+1)
	}
	if taken == nil {
		return []*coin{t.anyCoin()}
	}
	return taken
}

// anyCoin returns a coin of some value: unspent, spent, on its way or never made.
func (t *traffic) anyCoin() *coin {
	for {
		if c := pick(t.Rand, t.coins...); c.Value > 0 && c != t.reserve {
			return c
		}
	}
}

// learn updates the purse with a payment's outcome.
func (t *traffic) learn(p *payment) {
	if p.outcome != check.Confirmed {
		for _, c := range p.inputs {
			t.pocket(c)
		}
		return
	}
	for _, c := range p.inputs {
		c.consumed = true
	}
	for _, c := range p.outputs {
		c.known = true
		t.pocket(c)
	}
	if p.kind == check.Mint {
		t.authorities = append(t.authorities, p.outputs[0])
	}
}

// fewOrMany draws how many coins a payment takes or makes.
func (t *traffic) fewOrMany() int { return pick(t.Rand, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 9) }

// draft returns an unsigned payment of all but less of the inputs' value, due in a usual time.
func (t *traffic) draft(inputs []*coin, less uint64) *money.Payment {
	d := &money.Payment{Network: t.network, Nonce: t.Rand.Uint64(), Expiry: t.expiryIn(2*time.Second, t.plan.window)}
	var value uint64
	for _, c := range inputs {
		d.Inputs = append(d.Inputs, c.Coin)
		value += c.Value
	}
	t.payOut(d, value-less)
	return d
}

func (t *traffic) payOut(d *money.Payment, value uint64) {
	for left := uint64(t.fewOrMany()); value > 0; left-- {
		share := max(1, value/left)
		d.Outputs = append(d.Outputs, money.Output{Owner: pick(t.Rand, t.wallets...), Value: share})
		value -= share
	}
}

func (t *traffic) expiryIn(least, most time.Duration) int64 {
	return t.wall().Add(t.Between(least, most)).Unix()
}

func (t *traffic) transfer(inputs ...*coin) *payment { return t.issue(t.draft(inputs, 0), inputs) }

// timedTransfer makes a transfer that expires between least and most from now.
func (t *traffic) timedTransfer(least, most time.Duration, inputs ...*coin) *payment {
	d := t.draft(inputs, 0)
	d.Expiry = t.expiryIn(least, most)
	return t.issue(d, inputs)
}

// handOn makes a transfer that adds no coin, which even a full shard takes.
func (t *traffic) handOn(input *coin) *payment {
	d := t.draft([]*coin{input}, 0)
	d.Outputs = []money.Output{input.Output}
	return t.issue(d, []*coin{input})
}

func (t *traffic) mint(authority *coin) *payment {
	d := t.draft([]*coin{authority}, 0)
	d.Kind, d.Amount = money.Mint, 1+t.Rand.Uint64N(genesisValue)
	d.Outputs = []money.Output{authority.Output}
	t.payOut(d, d.Amount)
	return t.issue(d, []*coin{authority})
}

func (t *traffic) redeem(inputs ...*coin) *payment {
	amount := pick(t.Rand, inputs[0].Value, 1+t.Rand.Uint64N(inputs[0].Value))
	d := t.draft(inputs, amount)
	d.Kind, d.Amount = money.Redeem, amount
	return t.issue(d, inputs)
}

// flaws are the ways of breaking one rule. Each spoils a valid draft, and signs it.
var flaws = []func(t *traffic, d *money.Payment){
	func(t *traffic, d *money.Payment) {
		d.Inputs, d.Outputs = append(d.Inputs, d.Inputs[0]), append(d.Outputs, d.Inputs[0].Output)
		t.sign(d)
	},
	func(t *traffic, d *money.Payment) { d.Outputs[0].Value++; t.sign(d) },
	func(t *traffic, d *money.Payment) { d.Network[0]++; t.sign(d) },
	func(t *traffic, d *money.Payment) { t.sign(d); d.Signatures[0].Bytes[40]++ },
	func(t *traffic, d *money.Payment) { t.sign(d); d.Signatures = d.Signatures[1:] },
	func(t *traffic, d *money.Payment) { // a redeem with one forgery among its several signatures
		redeemAll(d)
		t.sign(d)
		d.Signatures[t.Rand.IntN(len(d.Signatures))].Bytes[40]++
	},
	func(t *traffic, d *money.Payment) { // a redeem that too few of the issuer's keys sign
		redeemAll(d)
		d.Sign(slices.Concat(t.signers[d.Inputs[0].Owner], t.signers[t.issuer][:t.Rand.IntN(t.issuer.Threshold())])...)
	},
	func(t *traffic, d *money.Payment) { // a mint that spends an ordinary coin for its authority
		d.Kind, d.Amount, d.Outputs = money.Mint, d.Inputs[0].Value, slices.Insert(d.Outputs, 0, t.authorities[0].Output)
		d.Sign(slices.Concat(t.signers[d.Inputs[0].Owner], t.signers[t.issuer])...)
	},
	func(t *traffic, d *money.Payment) { // further outputs that add up to 2^64
		const value = 1 << 55
		d.Outputs = append(d.Outputs, slices.Repeat([]money.Output{{Owner: d.Inputs[0].Owner, Value: value}}, 1<<64/value)...)
		t.sign(d)
	},
}

func redeemAll(d *money.Payment) { d.Kind, d.Amount, d.Outputs = money.Redeem, d.Inputs[0].Value, nil }

// invalid makes a payment that breaks one rule, and would otherwise be confirmed.
func (t *traffic) invalid(input *coin) *payment {
	d := t.draft([]*coin{input}, 0)
	pick(t.Rand, flaws...)(t, d)
	p := &payment{kind: check.Bad, swap: t.validate(d)}
	p.id = t.history.Declare(check.Payment{Kind: check.Bad, Expiry: d.Expiry})
	return p
}

func (t *traffic) sign(d *money.Payment) money.ID {
	var owners []money.Owner
	if d.Kind == money.Redeem {
		owners = append(owners, t.issuer)
	}
	for _, in := range d.Inputs {
		if !slices.Contains(owners, in.Owner) {
			owners = append(owners, in.Owner)
		}
	}
	var keys []money.PrivateKey
	for _, owner := range owners {
		keys = append(keys, t.signers[owner]...)
	}
	return d.Sign(keys...)
}

// validate does what any validator would with a payment's bytes. The result
// depends on nothing else, so once is enough for all of its copies.
func (t *traffic) validate(d *money.Payment) *protocol.Swap {
	if _, err := t.validator.Add(d.Encode(), nil); err != nil {
		return nil
	}
	if swaps, _ := t.validator.Verify(1); len(swaps) > 0 {
		return &swaps[0]
	}
	return nil
}

// issue signs a valid draft and declares it to the checker.
func (t *traffic) issue(d *money.Payment, inputs []*coin) *payment {
	kinds := [...]check.Kind{money.Transfer: check.Transfer, money.Mint: check.Mint, money.Redeem: check.Redeem}
	id := t.sign(d)
	p := &payment{kind: kinds[d.Kind], inputs: inputs, swap: t.validate(d)}
	declared := check.Payment{Kind: p.kind, Expiry: d.Expiry, Amount: d.Amount, Outputs: len(d.Outputs)}
	for _, c := range inputs {
		declared.Inputs = append(declared.Inputs, c.name)
	}
	p.id = t.history.Declare(declared)
	for i := range d.Outputs {
		p.outputs = append(p.outputs, t.newCoin(d.Coin(id, i), check.Coin{Payment: p.id, Index: uint32(i)}))
	}
	if t.Trace != nil && p.swap != nil {
		t.tracef("payment %d is %v %+v, tag %x at coordinator %d", p.id, d.Kind, declared, p.swap.Tag[:4], t.plan.layout.HomeOf(&p.swap.Tag))
	}
	return p
}
