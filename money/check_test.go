package money_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
)

var (
	network           = money.Network{0xc0, 0x1d}
	alice, bob, carol = key(1), key(2), key(3)
	holders           = []money.PrivateKey{key(11), key(12), key(13)}
	issuer            = shared(2, holders...)
)

func key(n byte) money.PrivateKey { return money.KeyFromSeed(money.Seed(slices.Repeat([]byte{n}, 32))) }

func shared(m int, keys ...money.PrivateKey) money.Owner {
	var public []money.PublicKey
	for _, k := range keys {
		public = append(public, k.Public())
	}
	owner, err := money.NewOwner(m, public...)
	if err != nil {
		panic(err)
	}
	return owner
}

func output(owner money.Owner, value uint64) money.Output {
	return money.Output{Owner: owner, Value: value}
}

func coin(index int, owner money.Owner, value uint64) money.Coin {
	return money.Coin{Payment: money.ID{9}, Index: uint16(index), Output: output(owner, value)}
}

func transfer() *money.Payment {
	return &money.Payment{
		Network: network, Expiry: 1_800_000_000, Nonce: 5,
		Inputs:  []money.Coin{coin(0, alice.Owner(), 70), coin(1, alice.Owner(), 30)},
		Outputs: []money.Output{output(bob.Owner(), 60), output(alice.Owner(), 40)},
	}
}

func mint() *money.Payment {
	return &money.Payment{
		Network: network, Expiry: 1_800_000_000, Kind: money.Mint, Amount: 1000,
		Inputs:  []money.Coin{money.GenesisAuthority(network, issuer)},
		Outputs: []money.Output{output(issuer, 0), output(alice.Owner(), 1000)},
	}
}

func redeem() *money.Payment {
	p := transfer()
	p.Kind, p.Amount, p.Outputs = money.Redeem, 100, nil
	return p
}

// judge takes a payment through its bytes, as a validator would.
func judge(raw []byte) money.Reason {
	var p money.Payment
	if _, err := p.Decode(raw); err != nil {
		return money.ReasonOf(err)
	}
	return money.ReasonOf(p.Verify(network, issuer))
}

type rule struct {
	name    string
	base    func() *money.Payment
	change  func(p *money.Payment) // before signing
	signers []money.PrivateKey
	want    money.Reason
}

func (r rule) payment() *money.Payment {
	p := r.base()
	if r.change != nil {
		r.change(p)
	}
	p.Sign(r.signers...)
	return p
}

func by(keys ...money.PrivateKey) []money.PrivateKey { return keys }

func manyInputs(n int, value uint64) func(*money.Payment) {
	return func(p *money.Payment) {
		p.Inputs = nil
		for i := range n {
			p.Inputs = append(p.Inputs, coin(i, alice.Owner(), value))
		}
		p.Outputs = []money.Output{output(bob.Owner(), uint64(n)*value)} // wraps as a careless sum would
	}
}

var rules = []rule{
	{"transfer", transfer, nil, by(alice), 0},
	{"mint", mint, nil, holders[:2], 0},
	{"mint by every holder", mint, nil, holders, 0},
	{"redeem", redeem, nil, by(alice, holders[0], holders[2]), 0},
	{"two owners", transfer, func(p *money.Payment) { p.Inputs[1].Owner = carol.Owner() }, by(alice, carol), 0},
	{"one key in two owners", transfer, func(p *money.Payment) { p.Inputs[1].Owner = shared(2, alice, bob, carol) }, by(alice, carol), 0},
	{"the most inputs", transfer, manyInputs(money.MaxInputs, 1), by(alice), 0},

	{"another network", transfer, func(p *money.Payment) { p.Network[31]++ }, by(alice), money.WrongNetwork},
	{"unknown kind", transfer, func(p *money.Payment) { p.Kind = 3 }, by(alice), money.Malformed},
	{"negative expiry", transfer, func(p *money.Payment) { p.Expiry = -1 }, by(alice), money.Malformed},
	{"output with no owner", transfer, func(p *money.Payment) { p.Outputs[0].Owner = money.Owner{} }, by(alice), money.Malformed},
	{"too many inputs", transfer, manyInputs(money.MaxInputs+1, 1), by(alice), money.TooLarge},
	{"no inputs", transfer, func(p *money.Payment) { p.Inputs, p.Outputs = nil, nil }, nil, money.NoInputs},
	{"one coin twice", transfer, func(p *money.Payment) { p.Inputs[1], p.Outputs[0].Value = p.Inputs[0], 100 }, by(alice), money.RepeatedInput},
	{"one coin twice among many", transfer, func(p *money.Payment) { manyInputs(500, 1)(p); p.Inputs[499] = p.Inputs[17] }, by(alice), money.RepeatedInput},
	{"more out than in", transfer, func(p *money.Payment) { p.Outputs[0].Value++ }, by(alice), money.Unbalanced},
	{"less out than in", transfer, func(p *money.Payment) { p.Outputs[0].Value-- }, by(alice), money.Unbalanced},
	{"zero output", transfer, func(p *money.Payment) { p.Outputs = append(p.Outputs, output(issuer, 0)) }, by(alice), money.BadValue},
	{"value of 2^56", transfer, manyInputs(1, money.MaxValue+1), by(alice), money.BadValue},
	{"outputs that wrap to the inputs", transfer, func(p *money.Payment) {
		p.Outputs = append(p.Outputs, slices.Repeat([]money.Output{output(bob.Owner(), 1<<55)}, 512)...)
	}, by(alice), money.BadValue},
	{"transfer with an amount", transfer, func(p *money.Payment) { p.Amount = 1 }, by(alice), money.BadValue},
	{"transfer of the authority coin", mint, func(p *money.Payment) { p.Kind, p.Amount, p.Outputs = money.Transfer, 0, p.Outputs[:1] }, holders, money.BadValue},
	{"redeem whose amount wraps", transfer, func(p *money.Payment) { p.Kind, p.Amount, p.Outputs[0].Value = money.Redeem, 1<<64-1, 61 }, by(alice, holders[0], holders[1]), money.BadValue},
	{"mint of nothing", mint, func(p *money.Payment) { p.Amount, p.Outputs = 0, p.Outputs[:1] }, holders, money.BadValue},
	{"mint of two authority coins", mint, func(p *money.Payment) { p.Outputs = append(p.Outputs, output(issuer, 0)) }, holders, money.BadValue},
	{"mint of more than it states", mint, func(p *money.Payment) { p.Outputs[1].Value++ }, holders, money.Unbalanced},
	{"mint from a stranger's coin", mint, func(p *money.Payment) { p.Inputs[0].Owner = alice.Owner() }, by(alice), money.BadAuthority},
	{"mint that gives the authority away", mint, func(p *money.Payment) { p.Outputs[0].Owner = alice.Owner() }, holders, money.BadAuthority},
	{"mint that hides value in the authority coin", mint, func(p *money.Payment) { p.Outputs[0].Value = 5 }, holders, money.BadAuthority},
	{"mint with no outputs", mint, func(p *money.Payment) { p.Outputs = nil }, holders, money.BadAuthority},

	{"unsigned", transfer, nil, nil, money.MissingSignature},
	{"signed by the payee", transfer, nil, by(bob), money.MissingSignature},
	{"one of two owners", transfer, func(p *money.Payment) { p.Inputs[1].Owner = carol.Owner() }, by(alice), money.MissingSignature},
	{"mint by too few holders", mint, nil, holders[:1], money.MissingSignature},
	{"redeem without the issuer", redeem, nil, by(alice), money.MissingSignature},
	{"redeem without the owner", redeem, nil, holders, money.MissingSignature},
	{"a stranger signs too", transfer, nil, by(alice, bob), money.UnneededSignature},
}

func TestRules(t *testing.T) {
	for _, r := range rules {
		if got := judge(r.payment().Encode()); got != r.want {
			t.Errorf("%s: got %v, want %v", r.name, got, r.want)
		}
	}
}

func TestOneHolderCannotSignTwice(t *testing.T) {
	p := mint()
	p.Sign(holders[0])
	p.Signatures = append(p.Signatures, p.Signatures[0])
	if got := judge(p.Encode()); got != money.Malformed {
		t.Errorf("got %v", got)
	}
}

func TestSignersDoNotChangeTheID(t *testing.T) {
	first, second := mint(), mint()
	first.Sign(holders[0], holders[1])
	second.Sign(holders[1], holders[2])
	if first.ID() != second.ID() || slices.Equal(first.Encode(), second.Encode()) {
		t.Error("two signed copies should have different bytes and one id")
	}
}

func TestEveryByteIsSignedAndNoneCanBeCut(t *testing.T) {
	for _, r := range rules[:4] {
		raw := r.payment().Encode()
		for i := range raw {
			changed := slices.Clone(raw)
			changed[i] ^= 1
			if judge(changed) == 0 || judge(raw[:i]) == 0 {
				t.Fatalf("%s is still valid when changed or cut at byte %d", r.name, i)
			}
		}
		if got := judge(append(raw, 0)); got != money.Malformed {
			t.Errorf("%s with a byte added: got %v", r.name, got)
		}
	}
}

func TestTheLimitsFitInMaxPaymentBytes(t *testing.T) {
	p := money.Payment{
		Inputs:     make([]money.Coin, money.MaxInputs),
		Outputs:    make([]money.Output, money.MaxOutputs),
		Signatures: make([]money.Signature, money.MaxSignatures),
	}
	if _, err := new(money.Payment).Decode(p.Encode()); err != nil {
		t.Error(err)
	}
}

func TestDecodingAndCheckingDoNotAllocate(t *testing.T) {
	raw := rules[0].payment().Encode()
	var p money.Payment
	if n := testing.AllocsPerRun(100, func() { decodeAndCheck(t, &p, raw) }); n > 0 {
		t.Errorf("%v allocations for each payment", n)
	}
}

func decodeAndCheck(t testing.TB, p *money.Payment, raw []byte) money.ID {
	ref, err := p.Decode(raw)
	if err == nil {
		err = p.Check(network, issuer)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ref.ID(network)
}

func TestAddressesCatchEverySlip(t *testing.T) {
	for _, owner := range []money.Owner{alice.Owner(), issuer} {
		address := owner.String()
		if got, err := money.ParseAddress(address); err != nil || got != owner {
			t.Fatalf("%s: got %v, %v", address, got, err)
		}
		for i := range address {
			for _, c := range "abcdefghijklmnopqrstuvwxyz234567" {
				slip := address[:i] + string(c) + address[i+1:]
				if _, err := money.ParseAddress(slip); err == nil && slip != address {
					t.Fatalf("%s passes for %s", slip, address)
				}
			}
		}
	}
}

func TestNewOwner(t *testing.T) {
	if shared(2, carol, alice, bob) != shared(2, alice, bob, carol) || shared(1, alice) != alice.Owner() {
		t.Error("one condition has two forms")
	}
	a, b := alice.Public(), bob.Public()
	for _, bad := range []struct {
		m    int
		keys []money.PublicKey
	}{{0, []money.PublicKey{a, b}}, {3, []money.PublicKey{a, b}}, {2, []money.PublicKey{a, a}}, {1, nil}} {
		if _, err := money.NewOwner(bad.m, bad.keys...); err == nil {
			t.Errorf("%d of %v was accepted", bad.m, bad.keys)
		}
	}
}

func TestPrivateKeysDoNotPrint(t *testing.T) {
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%d", "%s"} {
		if text := fmt.Sprintf(verb, alice); !strings.HasPrefix(text, "the private key of") {
			t.Errorf("%s prints %s", verb, text)
		}
	}
}

func BenchmarkDecodeAndCheck(b *testing.B) {
	raw := rules[0].payment().Encode()
	var p money.Payment
	for b.Loop() {
		decodeAndCheck(b, &p, raw)
	}
}

// Few inputs are compared in one way, and many in another.
func TestARepeatedInputIsFoundAmongAnyNumber(t *testing.T) {
	for n := 2; n < 40; n++ {
		p := money.Payment{Outputs: []money.Output{{Owner: alice.Owner(), Value: uint64(n)}}}
		for i := range n { // each shares its payment with some, and its index with others
			p.Inputs = append(p.Inputs, money.Coin{Payment: money.ID{31: byte(i % 5)}, Index: uint16(i / 5), Output: money.Output{Value: 1}})
		}
		if err := p.CheckUnsigned(p.Network, alice.Owner()); err != nil {
			t.Fatalf("%d different inputs: %v", n, err)
		}
		for i := range n {
			for j := range i {
				old := p.Inputs[i]
				p.Inputs[i].Payment, p.Inputs[i].Index, p.Inputs[i].KeyVersion = p.Inputs[j].Payment, p.Inputs[j].Index, 1
				if err := p.CheckUnsigned(p.Network, alice.Owner()); money.ReasonOf(err) != money.RepeatedInput {
					t.Fatalf("inputs %d and %d of %d are the same: %v", j, i, n, err)
				}
				p.Inputs[i] = old
			}
		}
	}
}
