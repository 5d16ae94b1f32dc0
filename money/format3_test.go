package money_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"kestrel.example/kestrel/money"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const expiry = 1_800_000_000

var (
	phoneKey = sure(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{7}, 32)))
	phone    = sure(money.P256Condition(money.Secret{1}, sure(money.P256KeyOf(phoneKey.Public()))))
	// Bob may spend up to the usual expiry, and Alice or her phone from then on.
	escrow = clauses(money.Clause{Owner: bob.Owner(), MaxExpiry: expiry}, money.Clause{Owner: alice.Owner(), MinExpiry: expiry}, money.Clause{Owner: phone.Owner()})
	nested = clauses(money.Clause{Owner: escrow.Owner()})

	heirs = []money.PrivateKey{key(21), key(22), key(23)}
	heir  = shared(2, heirs...)
	both  = slices.Concat(holders[:2], heirs[:2])
)

func clauses(all ...money.Clause) money.Condition {
	return sure(money.ClausesCondition(money.Secret{2}, all...))
}

func inFormat3(p *money.Payment) *money.Payment {
	p.Format, p.Secret = money.Format3, money.Secret{0x5e, 15: 0xc2}
	return p
}

func transfer3() *money.Payment { return inFormat3(transfer()) }
func mint3() *money.Payment     { return inFormat3(mint()) }

// passing returns an order that gives an authority coin to an owner.
func passing(a money.Authority, kind money.Kind, to money.Owner) *money.Payment {
	return inFormat3(&money.Payment{Network: network, Expiry: expiry, Kind: kind, Lineage: a.Lineage, Inputs: []money.Coin{a.Coin}, Outputs: []money.Output{output(to, 0)}})
}

func succession() *money.Payment {
	return passing(money.Authority{Coin: money.GenesisAuthority(network, issuer)}, money.Succession, heir)
}

func after(p *money.Payment, signers ...money.PrivateKey) money.Authority {
	a, _ := p.Leaves(p.Sign(signers...))
	return a
}

func mintBy(a money.Authority) *money.Payment {
	p := passing(a, money.Mint, a.Coin.Owner)
	p.Amount, p.Outputs = 50, append(p.Outputs, output(bob.Owner(), 50))
	return p
}

func heirsMint() *money.Payment { return mintBy(after(succession(), both...)) }

func heirsRedeem() *money.Payment {
	p := passing(after(succession(), both...), money.Redeem, heir)
	p.Amount, p.Inputs = 70, append(p.Inputs, coin(0, alice.Owner(), 70))
	return p
}

// from gives the first input an owner, and then makes some changes.
func from(owner money.Owner, changes ...func(*money.Payment)) func(*money.Payment) {
	return func(p *money.Payment) {
		p.Inputs[0].Owner = owner
		for _, change := range changes {
			change(p)
		}
	}
}

// byPhone signs as RFC 6979 says, so that the vectors stay the same.
func byPhone(p *money.Payment) {
	id := p.ID()
	digest := sha256.Sum256(id[:])
	p.AddConsent(money.Consent{Condition: phone, Signature: sure(money.P256SignatureOf(sure(phoneKey.Sign(nil, digest[:], crypto.SHA256))))})
}

func byClause(c money.Condition, n uint8) func(*money.Payment) {
	return func(p *money.Payment) { p.AddConsent(money.Consent{Condition: c, Clause: n}) }
}

func later(seconds int64) func(*money.Payment) { return func(p *money.Payment) { p.Expiry += seconds } }

func otherS(p *money.Payment) {
	s := p.Consents[0].Signature[32:]
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(s)).FillBytes(s)
}

var rules3 = []rule{
	{"transfer", transfer3, nil, by(alice), 0},
	{"P-256", transfer3, from(phone.Owner(), byPhone), by(alice), 0},
	{"a clause of a P-256 key", transfer3, from(escrow.Owner(), byClause(escrow, 2), byPhone), by(alice), 0},
	{"succession", succession, nil, both, 0},
	{"a successor's mint", heirsMint, nil, heirs[1:], 0},
	{"a successor's redeem", heirsRedeem, nil, by(alice, heirs[0], heirs[2]), 0},
	{"mint", mint3, nil, holders[:2], 0},
	{"five outputs", transfer3, func(p *money.Payment) { p.Outputs = slices.Repeat([]money.Output{output(bob.Owner(), 20)}, 5) }, by(alice), 0},
	{"the other form of a P-256 signature", transfer3, from(phone.Owner(), byPhone, otherS), by(alice), 0},
	{"a P-256 key in a shared owner", transfer3, from(sure(money.NewOwner(2, phone.Key(), carol.Public())), byPhone), by(alice, carol), 0},
	{"a clause's latest expiry", transfer3, from(escrow.Owner(), byClause(escrow, 0)), by(alice, bob), 0},
	{"a clause's earliest expiry", transfer3, from(escrow.Owner(), byClause(escrow, 1)), by(alice), 0},

	{"after a clause's latest expiry", transfer3, from(escrow.Owner(), later(1), byClause(escrow, 0)), by(alice, bob), money.BadExpiry},
	{"before a clause's earliest expiry", transfer3, from(escrow.Owner(), later(-1), byClause(escrow, 1)), by(alice), money.BadExpiry},
	{"no consent", transfer3, from(phone.Owner()), by(alice), money.MissingSignature},
	{"a clause whose owner has not signed", transfer3, from(escrow.Owner(), byClause(escrow, 0)), by(alice), money.MissingSignature},
	{"a clause that is not there", transfer3, from(escrow.Owner(), byClause(escrow, 3)), by(alice), money.Malformed},
	{"a clause of a clause", transfer3, from(nested.Owner(), byClause(nested, 0), byClause(escrow, 1)), by(alice), money.MissingSignature},
	{"a consent that has no say", transfer3, byPhone, by(alice), money.UnneededSignature},
	{"a clause that fails beside a key that is enough", transfer3, from(sure(money.NewOwner(1, escrow.Key(), alice.Public())), byClause(escrow, 0)), by(alice), money.UnneededSignature},
	{"a signature and a consent for one key", transfer3, from(phone.Owner(), byPhone, func(p *money.Payment) { p.AddSignature(money.Signature{Key: phone.Key()}) }), by(alice), money.UnneededSignature},
	{"one consent twice", transfer3, from(phone.Owner(), byPhone, func(p *money.Payment) { p.Consents = slices.Repeat(p.Consents, 2) }), by(alice), money.Malformed},
	{"a P-256 signature of another payment", transfer3, from(phone.Owner(), byPhone, later(1)), by(alice), money.BadSignature},
	{"a P-256 signature of zeros", transfer3, from(phone.Owner(), byClause(phone, 0)), by(alice), money.BadSignature},
	{"no outputs", transfer3, func(p *money.Payment) { p.Outputs = nil }, by(alice), money.Unbalanced},
	{"unknown kind", transfer3, func(p *money.Payment) { p.Kind = 4 }, by(alice), money.Malformed},

	{"redeem without the authority coin", redeem, func(p *money.Payment) { inFormat3(p) }, by(alice, holders[0], holders[1]), money.BadAuthority},
	{"succession without the successor", succession, nil, holders, money.MissingSignature},
	{"succession without the issuer", succession, nil, heirs, money.MissingSignature},
	{"succession to the same issuer", succession, func(p *money.Payment) { p.Outputs[0].Owner = issuer }, holders, money.BadAuthority},
	{"succession that makes two authority coins", succession, func(p *money.Payment) { p.Outputs = append(p.Outputs, output(issuer, 0)) }, both, money.Malformed},
	{"succession with an amount", succession, func(p *money.Payment) { p.Amount = 1 }, both, money.BadValue},
	{"a successor's mint with no lineage", heirsMint, func(p *money.Payment) { p.Lineage = nil }, heirs, money.BadAuthority},
	{"a successor's mint that the former issuer signs", heirsMint, nil, holders, money.MissingSignature},
	{"a lineage that leads to another", heirsMint, func(p *money.Payment) { p.Inputs[0].Owner, p.Outputs[0].Owner = bob.Owner(), bob.Owner() }, by(bob), money.BadAuthority},
	{"a lineage that too few have signed", func() *money.Payment { return mintBy(after(succession(), both[1:]...)) }, nil, heirs, money.BadAuthority},
	{"a lineage that begins with a stranger", func() *money.Payment {
		return mintBy(after(passing(money.Authority{Coin: coin(0, bob.Owner(), 0)}, money.Succession, heir), bob, heirs[0], heirs[1]))
	}, nil, heirs, money.BadAuthority},
	{"a forged lineage", func() *money.Payment {
		p := succession()
		p.AddSignature(holders[0].Sign(money.ID{}))
		return mintBy(after(p, both[1:]...))
	}, nil, heirs, money.BadSignature},
}

// Traps F1, F6, F8, F10 and F12.
func TestRulesOfFormat3(t *testing.T) {
	for _, r := range rules3 {
		if got := judge(r.payment().Encode()); got != r.want {
			t.Errorf("%s: got %v, want %v", r.name, got, r.want)
		}
	}
	for _, r := range rules {
		if p := r.payment(); p.Kind < money.Redeem {
			if inFormat3(p).Sign(r.signers...); judge(p.Encode()) != r.want {
				t.Errorf("%s: got %v, and %v in format 1", r.name, judge(p.Encode()), r.want)
			}
		}
	}
}

func TestEveryByteOfFormat3IsSignedAndNoneCanBeCut(t *testing.T) {
	for _, r := range rules3[:6] {
		raw := r.payment().Encode()
		for i := range raw {
			changed := slices.Clone(raw)
			if changed[i] ^= 1; judge(changed) == 0 || judge(raw[:i]) == 0 {
				t.Fatalf("%s is still valid when changed or cut at byte %d", r.name, i)
			}
		}
		if got := judge(append(raw, 0)); got != money.Malformed {
			t.Errorf("%s with a byte added: got %v", r.name, got)
		}
	}
}

func TestASignatureCountsInOneFormat(t *testing.T) {
	first, third := transfer(), transfer()
	third.Format = money.Format3
	first.Signatures, third.Signatures = []money.Signature{alice.Sign(third.ID())}, []money.Signature{alice.Sign(first.ID())}
	if judge(first.Encode()) != money.BadSignature || judge(third.Encode()) != money.BadSignature {
		t.Error("it was replayed in the other")
	}
}

func TestTrapF5AConditionsAddressPassesAPayersCheck(t *testing.T) {
	for n := range byte(40) {
		c := sure(money.ClausesCondition(money.Secret{n}, money.Clause{Owner: bob.Owner()}))
		if err := c.Key().Check(); err != nil || c != sure(money.ClausesCondition(c.Salt(), c.Clauses()...)) {
			t.Fatalf("salt %d: %v", n, err)
		}
	}
	if _, err := money.P256Condition(money.Secret{}, money.P256Key{2, 32: 1}); err == nil {
		t.Error("a key that is off the curve has an address")
	}
}

func TestTrapF11APaymentWeighsWhatItsP256SignaturesCost(t *testing.T) {
	plain, signed := rules3[0].payment().Encode(), rules3[1].payment().Encode()
	if money.Weight(plain) != len(plain) || money.Weight(signed) != len(signed)+256 {
		t.Errorf("they weigh %d and %d", money.Weight(plain), money.Weight(signed))
	}
	if signed[1] = 0; judge(signed) != money.Malformed {
		t.Errorf("one that hides its signature is %v", judge(signed))
	}
	p := rules3[1].payment()
	if p.Consents = slices.Repeat(p.Consents, money.MaxConsents+1); judge(p.Encode()) != money.TooLarge {
		t.Errorf("one with too many is %v", judge(p.Encode()))
	}
}

func TestTrapC10NobodyCanGiveAnOrderAnotherLineage(t *testing.T) {
	away := after(passing(money.Authority{Coin: coin(0, issuer, 0)}, money.Succession, bob.Owner()), bob, holders[0], holders[1])
	back := after(passing(away, money.Succession, issuer), bob, holders[0], holders[1])
	p := mint3()
	p.Sign(holders...)
	if p.Lineage = back.Lineage; judge(p.Encode()) != money.BadSignature {
		t.Errorf("with a cycle put in, it is %v", judge(p.Encode()))
	}
	if p.Sign(holders...); judge(p.Encode()) != 0 {
		t.Errorf("an issuer that has come back gets %v", judge(p.Encode()))
	}
}

func TestTrapC11TheLongestLineageLeavesRoomForTheLargestMint(t *testing.T) {
	a, keys := money.Authority{Coin: coin(0, alice.Owner(), 0)}, by(alice, bob)
	for i := 1; i < money.MaxLineageKeys; i++ { // single keys take the most room
		a = after(passing(a, money.Succession, keys[i%2].Owner()), keys...)
	}
	p := mintBy(a)
	p.Outputs, p.Amount = append(p.Outputs, slices.Repeat(p.Outputs[1:], money.MaxOutputs-2)...), 50*(money.MaxOutputs-1)
	p.Sign(bob)
	if _, err := p.Decode(p.Encode()); err != nil || p.Check(network, alice.Owner()) != nil {
		t.Errorf("the last issuer cannot mint: %v, %v", err, p.Check(network, alice.Owner()))
	}
	if err := passing(a, money.Succession, carol.Owner()).CheckUnsigned(network, alice.Owner()); money.ReasonOf(err) != money.TooLarge {
		t.Errorf("one succession more: %v", err)
	}
}

func TestTrapC12AHoldersClauseCountsForNothing(t *testing.T) {
	proxy := clauses(money.Clause{Owner: alice.Owner()})
	bank := sure(money.NewOwner(2, alice.Public(), proxy.Key()))
	p := mintBy(money.Authority{Coin: coin(0, bank, 0)})
	p.Sign(alice)
	if byClause(proxy, 0)(p); money.ReasonOf(p.Verify(network, bank)) != money.MissingSignature {
		t.Errorf("one holder of two mints: %v", p.Verify(network, bank))
	}
}

func hash(purpose string, parts ...[]byte) []byte {
	sum := sha256.Sum256(append([]byte("kestrel/1/"+purpose), slices.Concat(parts...)...))
	return sum[:]
}

// digestByTheManual hashes a transfer's bytes as docs/protocol.md says.
func digestByTheManual(p *money.Payment) money.Digest {
	var level [][]byte
	head := p.Encode()[58:]
	head = head[:len(head)-3]
	for i := range p.Outputs {
		index, out := binary.BigEndian.AppendUint16(nil, uint16(i)), new(p.Coin(money.ID{}, i)).Append(nil)[34:]
		level, head = append(level, hash("leaf", hash("salt", p.Secret[:], index), index, out)), head[:len(head)-len(out)]
	}
	for len(level) > 1 {
		var above [][]byte
		for pair := range slices.Chunk(level, 2) {
			if above = append(above, pair[0]); len(pair) == 2 {
				above[len(above)-1] = hash("node", pair...)
			}
		}
		level = above
	}
	return money.Digest(hash("tree", hash("head", p.Secret[:], head), append(level, make([]byte, 32))[0]))
}

func TestTrapF13EveryShapeOfTreeHasItsDigestAndItsExcerpts(t *testing.T) {
	var payments []*money.Payment
	var raws [][]byte
	for _, n := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 33, 100, 513, 1023, 1024} {
		for _, p := range []*money.Payment{transfer3(), transfer()} {
			if manyInputs(1+n%20, 1)(p); p.Format == money.Format1 && n > 5 {
				continue
			}
			for p.Outputs = nil; len(p.Outputs) < n; {
				p.Outputs = append(p.Outputs, output([]money.Owner{bob.Owner(), issuer}[len(p.Outputs)%2], 7))
			}
			payments, raws = append(payments, p), append(raws, p.Encode())
		}
	}
	for i, decoded := range new(money.Decoder).Decode(raws) {
		p, id := payments[i], payments[i].ID()
		if decoded.ID != id || p.Format == money.Format3 && p.Ref().Digest != digestByTheManual(p) {
			t.Fatalf("%d outputs: the digests differ (%v)", len(p.Outputs), decoded.Err)
		}
		for j, e := range p.Excerpts(0, len(p.Outputs)) {
			if read, rest, err := money.CutExcerpt(e.Append(nil)); read != e || len(rest) > 0 || e.Coin(network) != p.Coin(id, j) {
				t.Fatalf("output %d of %d: %v", j, len(p.Outputs), err)
			}
		}
		if ref := p.Steer(i % money.Sites); ref != p.Ref() || p.ID().Site() != i%money.Sites {
			t.Fatalf("%d outputs: it is steered to site %d", len(p.Outputs), p.ID().Site())
		}
	}
}

func TestTrapE1AnExcerptBindsItsOutputAndHidesTheRest(t *testing.T) {
	p := transfer3()
	p.Outputs = append(p.Outputs, output(carol.Owner(), 1))
	for _, e := range append(p.Excerpts(0, 3), transfer().Excerpts(0, 1)...) {
		raw := e.Append(nil)
		for bit := range 8 * len(raw) {
			changed := slices.Clone(raw)
			changed[bit/8] ^= 1 << (bit % 8)
			if other, _, err := money.CutExcerpt(changed); err == nil && other.Ref() == e.Ref() && other != transfer().Excerpts(1, 2)[0] {
				t.Fatalf("with bit %d flipped, it shows %+v of the same payment", bit, other.Coin(network))
			}
		}
	}
	shown := p.Excerpts(0, 1)[0].Append(nil)
	for _, hidden := range [][]byte{alice.Owner().Append(nil), carol.Owner().Append(nil), p.Secret[:], hash("salt", p.Secret[:], []byte{0, 1})} {
		if bytes.Contains(shown, hidden) {
			t.Errorf("it shows %x", hidden)
		}
	}
}

func TestADecoderAllocatesNothingForFormat3(t *testing.T) {
	raws, d := slices.Repeat([][]byte{rules3[0].payment().Encode()}, 64), new(money.Decoder)
	if n := testing.AllocsPerRun(10, func() { d.Decode(raws)[63].Payment.Check(network, issuer) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkDecoder(b *testing.B) {
	for name, r := range map[string]rule{"format1": rules[0], "format3": rules3[0], "p256": rules3[1], "clause": rules3[10]} {
		b.Run(name, func(b *testing.B) {
			raws, d := slices.Repeat([][]byte{r.payment().Encode()}, 64), new(money.Decoder)
			for i := 0; i < b.N; i += len(raws) {
				for decoded := d.Decode(raws); len(decoded) > 0; decoded = decoded[1:] {
					sure(0, decoded[0].Payment.Check(network, issuer))
				}
			}
		})
	}
}

func FuzzCutExcerpt(f *testing.F) {
	for _, p := range []*money.Payment{transfer(), transfer3(), rules3[7].payment()} {
		f.Add(p.Excerpts(1, 2)[0].Append(nil))
	}
	known := rules3[7].payment()
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, rest, err := money.CutExcerpt(raw)
		if err == nil && !bytes.Equal(append(e.Append(nil), rest...), raw) {
			t.Fatal("one excerpt has two encodings")
		}
		if e.Ref() == known.Ref() && !slices.Contains(known.Excerpts(0, len(known.Outputs)), e) {
			t.Fatal("it shows an output that its payment lacks")
		}
	})
}

func FuzzDecodeAuthority(f *testing.F) {
	f.Add(new(after(succession(), both...)).Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		a, err := money.DecodeAuthority(raw)
		if err == nil && !bytes.Equal(a.Append(nil), raw) {
			t.Fatal("one authority has two encodings")
		}
		if err == nil && a.Verify(network, issuer) == nil && a.Coin.Owner != heir && a.Coin.Owner != issuer {
			t.Fatal("a stranger is the issuer")
		}
	})
}
