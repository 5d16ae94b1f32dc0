package ed25519x8

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"flag"
	"math/big"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var cases = flag.Int("cases", 8000, "how many signatures TestVerdictsMatchThreeLibraries tries")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func claimOf(key, r, s, message [32]byte) Claim {
	return Claim{key, [64]byte(append(r[:], s[:]...)), message, Hint{}}
}

func scalarOf(n *big.Int) *edwards25519.Scalar {
	b := littleEndian(modulo(n, bigL))
	return must(new(edwards25519.Scalar).SetCanonicalBytes(b[:]))
}

var orderEight = must(new(edwards25519.Point).SetBytes(must(hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))

// The kinds of point that a key or an R can be.
const (
	primeOrder = iota
	mixedOrder
	smallOrder // in any of its encodings
)

func (s source) point(kind int) (secret *edwards25519.Scalar, encoded [32]byte) {
	if secret = scalarOf(s.wide().big()); kind == smallOrder {
		secret = edwards25519.NewScalar()
	}
	p := new(edwards25519.Point).ScalarBaseMult(secret)
	for n := s.IntN(8); kind != primeOrder && n > 0; n-- {
		p.Add(p, orderEight)
	}
	encoded = [32]byte(p.Bytes())
	if kind == smallOrder {
		if y := modulo(wideOf(&encoded).big(), power(255)); y.BitLen() <= 1 && s.IntN(2) == 0 {
			encoded = littleEndian(plus(y, bigP))
		}
		encoded[31] ^= byte(s.IntN(2) << 7)
	}
	return secret, encoded
}

// signed returns a valid claim. If k is not nil, the claim is valid as though that were its hash.
func (s source) signed(keyKind, rKind int, k *edwards25519.Scalar) Claim {
	secret, key := s.point(keyKind)
	nonce, r := s.point(rKind)
	message := s.bytes()
	if digest := sha512.Sum512(slices.Concat(r[:], key[:], message[:])); k == nil {
		k = must(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
	}
	return claimOf(key, r, [32]byte(secret.MultiplyAdd(k, secret, nonce).Bytes()), message)
}

func (s source) honest() Claim  { return s.signed(primeOrder, primeOrder, nil) }
func (s source) unusual() Claim { return s.signed(s.IntN(3), s.IntN(3), nil) }

func (s source) flipped(c Claim) Claim {
	(*[unsafe.Sizeof(c)]byte)(unsafe.Pointer(&c))[s.IntN(int(unsafe.Offsetof(c.Hint)))] ^= 1 << s.IntN(8)
	return c
}

func (c Claim) withS(change func(*big.Int) *big.Int) Claim {
	s := (*[32]byte)(c.Signature[32:])
	wideOfBig(change(wideOf(s).big())).put(s)
	return c
}

// edgeEncoding has a y close to 0 or to p, and may or may not be on the curve.
func (s source) edgeEncoding() [32]byte {
	return littleEndian(plus(modulo(big.NewInt(s.Int64N(60)-40), power(255)), times(power(255), big.NewInt(s.Int64N(2)))))
}

var kinds = []struct {
	name     string
	ordinary bool // the standard library, whose rules are stricter, must agree too
	make     func(s source) Claim
}{
	{"honest", true, source.honest},
	{"honest, with a bit flipped", true, func(s source) Claim { return s.flipped(s.honest()) }},
	{"mixed order", false, func(s source) Claim { return s.signed(mixedOrder, mixedOrder, nil) }},
	{"any orders and encodings", false, source.unusual},
	{"the same, with a bit flipped", false, func(s source) Claim { return s.flipped(s.unusual()) }},
	{"a point is negated", false, func(s source) Claim {
		c := s.unusual()
		[][]byte{c.Key[:], c.Signature[:]}[s.IntN(2)][31] ^= 0x80
		return c
	}},
	{"s is negated", false, func(s source) Claim {
		return s.unusual().withS(func(n *big.Int) *big.Int { return minus(bigL, n) })
	}},
	{"s is not reduced", true, func(s source) Claim {
		return s.unusual().withS(func(n *big.Int) *big.Int { return plus(n, times(bigL, big.NewInt(max(1, s.Int64N(28)-13)))) })
	}},
	{"s is 0, and each y is near 0 or p", false, func(s source) Claim {
		return claimOf(s.edgeEncoding(), s.edgeEncoding(), [32]byte{}, s.bytes())
	}},
	{"random bytes", true, func(s source) Claim {
		return claimOf(s.bytes(), s.bytes(), littleEndian(modulo(s.extremeWide().big(), bigL)), s.bytes())
	}},
}

func libraryVerdict(c *Claim) bool {
	return voi.VerifyWithOptions(c.Key[:], c.Message[:], c.Signature[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

func TestVerdictsMatchThreeLibraries(t *testing.T) {
	s, v := start(t), new(Verifier)
	counts := make([]struct{ tried, valid, standard int }, len(kinds))
	for done := 0; done < *cases; {
		var claims []Claim
		var kindOf []int
		for range min(1+s.IntN(4*Lanes), Lanes) {
			kind := s.IntN(len(kinds))
			claims, kindOf, done = append(claims, kinds[kind].make(s)), append(kindOf, kind), done+1
		}
		verdicts := v.Verify(claims)
		if slices.Contains(verdicts[len(claims):], true) {
			t.Fatal("an empty lane is valid")
		}
		for lane, c := range claims {
			got, kind, count := verdicts[lane], kinds[kindOf[lane]], &counts[kindOf[lane]]
			library, second := libraryVerdict(&c), ed25519consensus.Verify(c.Key[:], c.Message[:], c.Signature[:])
			standard := ed25519.Verify(c.Key[:], c.Message[:], c.Signature[:])
			if got != library || got != second || got != standard && (standard || kind.ordinary) {
				t.Fatalf("%s: %x: %v here, %v in voi, %v in ed25519consensus, %v in crypto/ed25519", kind.name, c, got, library, second, standard)
			}
			count.tried++
			count.valid += int(maskIf(got, 0))
			count.standard += int(maskIf(standard, 0))
		}
	}
	for i, count := range counts {
		t.Logf("%s: %+v", kinds[i].name, count)
	}
}

// Most encodings can be in no valid signature, so verdicts alone would not show that they are decoded rightly.
func TestPointsAreDecodedAsZIP215Says(t *testing.T) {
	s := start(t)
	for range 300 {
		var d decoder
		var points [2]point
		var odd [2]mask
		var want [2][Lanes]*edwards25519.Point
		for i := range want {
			for lane := range Lanes {
				encoded := [][32]byte{s.edgeEncoding(), s.bytes()}[s.IntN(2)]
				d.y[i].set(lane, wideOf(&encoded))
				odd[i] |= maskIf(encoded[31] >= 0x80, lane)
				want[i][lane], _ = new(edwards25519.Point).SetBytes(encoded[:])
			}
		}
		exist := d.decode(&points, odd)
		for lane := range Lanes {
			if both := want[0][lane] != nil && want[1][lane] != nil; both != (exist>>lane&1 == 1) {
				t.Fatalf("y = %x and %x: both are on the curve: %v", d.y[0].big(lane), d.y[1].big(lane), both)
			} else if !both {
				continue
			}
			for i := range want {
				x, y, _, _ := want[i][lane].ExtendedCoordinates()
				expect(t, "x", &points[i].e, lane, wideOf((*[32]byte)(x.Bytes())).big())
				expect(t, "y", &points[i].h, lane, wideOf((*[32]byte)(y.Bytes())).big())
			}
		}
	}
}

func TestVerdictsAreRightForAnyHash(t *testing.T) {
	s, v := start(t), new(Verifier)
	for range *cases / 20 {
		var claims [Lanes]Claim
		want := mask(s.Uint32())
		for lane := range claims {
			k := s.awkwardScalar()
			if claims[lane] = s.signed(s.IntN(3), s.IntN(3), scalarOf(k)); want>>lane&1 == 0 {
				claims[lane].Signature[32+s.IntN(32)] ^= 1 << s.IntN(8)
			}
			digest := plus(k, times(bigL, s.extremeWide().big()))
			v.digest[0].set(lane, wideOfBig(digest))
			v.digest[1].set(lane, wideOfBig(digest.Rsh(digest, 256)))
		}
		if v.load(claims[:]); v.decide(claims[:]) != want {
			t.Fatalf("%x with the hashes %x: want %08b", claims, v.digest, want)
		}
	}
}

// With a hash of zero the key drops out of the equation, so only its decoding can refuse it.
func TestAKeyOffTheCurveIsRefusedThoughTheEquationHolds(t *testing.T) {
	s, v := start(t), new(Verifier)
	onCurve := s.signed(primeOrder, primeOrder, edwards25519.NewScalar())
	offCurve := onCurve
	offCurve.Key = [32]byte{2}
	v.load([]Claim{onCurve, offCurve})
	if passed := v.decide(nil) & 0b11; passed != 0b01 {
		t.Errorf("the verdicts are %02b", passed)
	}
}

func stops(f func()) (stopped bool) {
	defer func() { stopped = recover() == ErrFaulty }()
	f()
	return false
}

func TestAFlippedBitInTheBaseTableFailsNoSignature(t *testing.T) {
	s, v := start(t), new(Verifier)
	v.Verify(nil) // which is the self-test's turn
	limb := &baseMultiples().rows[1][77][3]
	*limb ^= 1
	defer func() { *limb ^= 1 }()
	if !stops(func() {
		for range selfTestCalls - 1 {
			if !v.Verify([]Claim{s.honest()})[0] {
				return
			}
		}
	}) {
		t.Error("the verifier carried on")
	}
}

func TestAFlippedBitInAConstantStopsTheFirstCall(t *testing.T) {
	start(t)
	baseMultiples()
	for lane := range Lanes {
		curveD[2][lane] ^= 1
		if !stops(func() { new(Verifier).Verify(nil) }) {
			t.Errorf("a fault in lane %d went unnoticed", lane)
		}
		curveD[2][lane] ^= 1
	}
}

// BenchmarkVerify reports the time for each signature. Every key is another.
func BenchmarkVerify(b *testing.B) {
	s, v := start(b), &make([]Verifier, 4)[0] // on the heap, which is aligned
	good, forged := make([]Claim, 4096), make([]Claim, 4096)
	for i := range good {
		good[i], forged[i] = s.honest(), s.honest()
		forged[i].Message[0]++
	}
	for i, claims := range [][]Claim{good, forged} {
		b.Run([]string{"good", "forged"}[i], func(b *testing.B) {
			for i := 0; i < b.N; i += Lanes {
				v.Verify(claims[i%len(claims):][:Lanes])
			}
		})
	}
	b.Run("slowest hash", func(b *testing.B) {
		v.digest = [2]wides{*widesOf(wide{w3: 1}), *zeros}
		for i := 0; i < b.N; i += Lanes {
			v.load(good[i%len(good):][:Lanes])
			v.decide(nil)
		}
	})
}
