package p256x8

import (
	"compress/gzip"
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/lab/portable"
	"kestrel.example/kestrel/internal/lab/seed"
)

var cases = flag.Int("cases", 2000, "how many signatures TestVerdictsMatchTheLibrary tries")

func TestTheSameWithoutTheVectorUnit(t *testing.T) { portable.Run(t, "Wycheproof|Fuzz|TheSame") }

func TestTheSameWithAVX2(t *testing.T) {
	portable.RunWithAVX2(t, "Wycheproof|Extremes|Equation|Flipped")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A source makes test inputs.
type source struct{ *rand.Rand }

func start(t testing.TB) source {
	if !Supported() {
		t.Skip("this processor has no AVX2")
	}
	n := seed.Next()
	t.Logf("%s=%d", seed.Variable, n)
	return source{rand.New(rand.NewPCG(n, 0))}
}

func integer(n int) *big.Int       { return big.NewInt(int64(n)) }
func power(n int) *big.Int         { return new(big.Int).Lsh(integer(1), uint(n)) }
func plus(a, b *big.Int) *big.Int  { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func scalar(a *big.Int) *big.Int   { return new(big.Int).Mod(a, curve.N) }
func times(a, b *big.Int) *big.Int { return scalar(new(big.Int).Mul(a, b)) }
func over(a, b *big.Int) *big.Int  { return times(a, new(big.Int).ModInverse(scalar(b), curve.N)) }

func (s source) scalar() *big.Int {
	return scalar(numberOfWords(s.Uint64(), s.Uint64(), s.Uint64(), s.Uint64()).big())
}

// awkwardScalar is not zero, but is near zero, or near a power of two or its negative.
func (s source) awkwardScalar() *big.Int {
	k := times(plus(times(power(s.IntN(261)), integer(s.IntN(2))), integer(s.IntN(65)-32)), integer(2*s.IntN(2)-1))
	if k.Sign() == 0 {
		return s.awkwardScalar()
	}
	return k
}

// combination returns aG + b(x, y).
func combination(a, b, x, y *big.Int) (*big.Int, *big.Int) {
	// The library has no other arithmetic on points than these, which it has deprecated.
	var c interface {
		ScalarMult(x, y *big.Int, k []byte) (*big.Int, *big.Int)
		Add(x1, y1, x2, y2 *big.Int) (*big.Int, *big.Int)
	} = elliptic.P256()
	u, v := c.ScalarMult(curve.Gx, curve.Gy, bytesOf(a))
	if b.Sign() == 0 {
		return u, v
	}
	x, y = c.ScalarMult(x, y, bytesOf(b))
	return c.Add(u, v, x, y)
}

func multiple(k *big.Int) (x, y *big.Int) { return combination(k, integer(0), nil, nil) }

func claimOf(x, y, r, s, e *big.Int) Claim {
	return claimFrom(slices.Concat([]byte{2 + byte(y.Bit(0))}, bytesOf(x), bytesOf(r), bytesOf(s), bytesOf(e)))
}

func claimFrom(b []byte) Claim { return Claim{[33]byte(b), [64]byte(b[33:]), [32]byte(b[97:]), Hint{}} }

func (c Claim) bytes() []byte { return slices.Concat(c.Key[:], c.Signature[:], c.Digest[:]) }

// The places of a claim's numbers among its bytes.
const atX, atR, atS, atE = 1, 33, 65, 97

func (c Claim) number(at int) *big.Int { return new(big.Int).SetBytes(c.bytes()[at:][:32]) }

func (c Claim) with(at int, n *big.Int) Claim {
	b := c.bytes()
	copy(b[at:], bytesOf(n))
	return claimFrom(b)
}

func (c Claim) plus(at int, n *big.Int) Claim { return c.with(at, plus(c.number(at), n)) }

// withScalars returns a claim by a secret key whose sum is aG + bQ. It is true unless that is the point at infinity.
func withScalars(secret, a, b *big.Int) Claim {
	x, y := multiple(secret)
	r, _ := multiple(scalar(plus(a, times(b, secret))))
	if r = scalar(r); r.Sign() == 0 {
		r = integer(1)
	}
	return claimOf(x, y, r, over(r, b), times(a, over(r, b)))
}

// pointNear returns the first point from some x on, in one direction.
func pointNear(x *big.Int, step int) (*big.Int, *big.Int) {
	for ; ; x = plus(x, integer(step)) {
		if x, y := elliptic.UnmarshalCompressed(elliptic.P256(), append([]byte{2}, bytesOf(x)...)); x != nil {
			return x, y
		}
	}
}

// withSum works out the key for which a signature's sum is (x, y).
func withSum(x, y, r, s, e *big.Int) Claim {
	x, y = combination(over(minus(curve.N, e), r), over(s, r), x, y)
	return claimOf(x, y, r, s, e)
}

// sumNear returns a claim whose sum has an x near some number, and whose r is that plus an offset.
func (s source) sumNear(near *big.Int, step int, offset *big.Int) Claim {
	x, y := pointNear(plus(near, integer(step*(1+s.IntN(99)))), step)
	return withSum(x, y, plus(x, offset), s.scalar(), s.scalar())
}

func (s source) withResponse(response, digest *big.Int) Claim {
	x, y := multiple(s.scalar())
	return withSum(x, y, scalar(x), response, digest)
}

// smallKey returns a true claim whose key has an x below 100. One in three is 0.
func (s source) smallKey() Claim {
	x, y := pointNear(integer(max(s.IntN(90)-30, 0)), 1)
	a, b := s.scalar(), s.scalar()
	r, _ := combination(a, b, x, y)
	return claimOf(x, y, scalar(r), over(r, b), times(a, over(r, b)))
}

func (s source) honest() Claim { return withScalars(s.scalar(), s.scalar(), s.scalar()) }

var minusN = new(big.Int).Neg(curve.N)

var kinds = []struct {
	name  string
	valid bool
	make  func(s source) Claim
}{
	{"honest", true, source.honest},
	{"s is negated", true, func(s source) Claim { c := s.honest(); return c.with(atS, minus(curve.N, c.number(atS))) }},
	{"a bit is flipped", false, func(s source) Claim {
		b := s.honest().bytes()
		b[s.IntN(len(b))] ^= 1 << s.IntN(8)
		return claimFrom(b)
	}},
	{"the key has another first byte", false, func(s source) Claim { c := s.honest(); c.Key[0] ^= 1 << s.IntN(8); return c }},
	{"the key's x is small", true, source.smallKey},
	{"the key's x is not reduced", false, func(s source) Claim { return s.smallKey().plus(atX, curve.P) }},
	{"the sum's x is small", true, func(s source) Claim { return s.sumNear(integer(0), 1, integer(0)) }},
	{"the sum's x is just below n", true, func(s source) Claim { return s.sumNear(curve.N, -1, integer(0)) }},
	{"the sum's x is just above n", true, func(s source) Claim { return s.sumNear(curve.N, 1, minusN) }},
	{"the sum's x is just below p", true, func(s source) Claim { return s.sumNear(curve.P, -1, minusN) }},
	{"r is not reduced", false, func(s source) Claim { return s.sumNear(curve.N, 1, integer(0)) }},
	{"r+n is the sum's x only modulo p", false, func(s source) Claim { return s.sumNear(integer(0), 1, minus(curve.P, curve.N)) }},
	{"s is awkward", true, func(s source) Claim { return s.withResponse(s.awkwardScalar(), s.scalar()) }},
	{"s is not reduced", false, func(s source) Claim { return s.withResponse(integer(1+s.IntN(99)), s.scalar()).plus(atS, curve.N) }},
	{"the digest is 0 or 1", true, func(s source) Claim { return s.withResponse(s.scalar(), integer(s.IntN(2))) }},
	{"the digest is n or n+1", true, func(s source) Claim { return s.withResponse(s.scalar(), integer(s.IntN(2))).plus(atE, curve.N) }},
	{"r or s is out of range", false, func(s source) Claim {
		edges := []*big.Int{integer(0), curve.N, curve.P, minus(power(256), integer(1))}
		return s.honest().with(atR+32*s.IntN(2), edges[s.IntN(4)]).with(atR+32*s.IntN(3), edges[s.IntN(4)])
	}},
	{"the key and both scalars are awkward", true, func(s source) Claim {
		for {
			if secret, a, b := s.awkwardScalar(), s.awkwardScalar(), s.awkwardScalar(); scalar(plus(a, times(b, secret))).Sign() != 0 {
				return withScalars(secret, a, b)
			}
		}
	}},
	{"the two terms are equal", true, func(s source) Claim { a, b := s.scalar(), s.scalar(); return withScalars(over(a, b), a, b) }},
	{"the two terms cancel", false, func(s source) Claim {
		a, b := s.scalar(), s.scalar()
		return withScalars(over(a, b), minus(curve.N, a), b)
	}},
}

func verdicts(v *Verifier, claims ...Claim) []bool {
	valid := make([]bool, len(claims))
	v.Verify(claims, valid)
	return valid
}

func TestVerdictsMatchTheLibrary(t *testing.T) {
	s, v := start(t), new(Verifier)
	for done := 0; done < *cases; {
		var claims []Claim
		var kindOf []int
		for range s.IntN(4 * Lanes) {
			kind := s.IntN(len(kinds))
			claims, kindOf, done = append(claims, kinds[kind].make(s)), append(kindOf, kind), done+1
		}
		for i, got := range verdicts(v, claims...) {
			if kind, library := kinds[kindOf[i]], claims[i].Valid(); got != kind.valid || got != library {
				t.Fatalf("%s: %x: %t here, and %t in the library", kind.name, claims[i], got, library)
			}
		}
	}
}

func TestTheLanesJudgeHonestSignaturesThemselves(t *testing.T) {
	s, v := start(t), new(Verifier)
	for range 50 {
		var claims [Lanes]Claim
		want := mask(s.Uint32())
		for lane := range claims {
			claims[lane] = s.honest()
			claims[lane].Digest[0] ^= byte(^want >> lane & 1)
		}
		if passed, undecided := v.verify(claims[:]); passed != want || undecided != 0 {
			t.Fatalf("%x: %08b passed and %08b are undecided, want %08b", claims, passed, undecided, want)
		}
	}
}

// value returns what some of the bits stand for, in units of the lowest.
func (d digits) value(from, to int) *big.Int {
	bits := new(big.Int).Rsh(number(d).big(), uint(from))
	bits.Mod(bits, power(to-from))
	return minus(plus(bits, bits), minus(power(to-from), integer(1)))
}

// For each addition in turn, and with the sums' beginning known, a key is chosen that makes the two points equal in one lane, and opposite in the next.
func TestEveryExceptionalAdditionIsNoticedAndJudgedRightly(t *testing.T) {
	s, v := start(t), new(Verifier)
	handedOver, beginning, unknown := 0, s.scalar(), baseMultiples
	known := newBaseTable(must(ecdh.P256().NewPrivateKey(bytesOf(beginning))).PublicKey())
	defer func() { baseMultiples = unknown }()
	for place := 0; place < numberBits; place += keyBits {
		for _, bits := range []int{keyBits, baseBits} {
			baseMultiples = func() *baseTable { return known }
			baseFrom := min((place/baseBits+1)*baseBits, numberBits)
			if place%bits != 0 {
				continue
			}
			// Before the addition the sum is gG + qQ, and then it gains dG or dQ.
			a, b := s.scalar(), s.scalar()
			ofBase, ofKey := digitsOf(numberOf(bytesOf(a)), false), digitsOf(numberOf(bytesOf(b)), false)
			var claims []Claim
			for lane, sign := range []*big.Int{integer(-1), integer(1)} {
				g, q := times(ofBase.value(baseFrom, numberBits), power(baseFrom-place)), ofKey.value(place, numberBits)
				g = plus(g, times(beginning, power(numberBits-keyBits-place)))
				if d := ofKey.value(place, place+bits); bits == keyBits {
					q = plus(minus(q, d), times(sign, d))
				} else {
					g = plus(g, times(sign, ofBase.value(place, place+bits)))
				}
				secret := over(minus(curve.N, g), q)
				x, y := multiple(secret)
				v.sum.x.set(lane, coordinate(x).get(0))
				v.sum.y.set(lane, coordinate(y).get(0))
				claims = append(claims, withScalars(secret, a, b))
			}
			v.sum.z = *one
			if v.combine(&[Lanes]digits{ofBase, ofBase}, &[Lanes]digits{ofKey, ofKey}); v.sum.z.equals(zero)&3 != 3 {
				t.Fatalf("an exception at the digit of %d bits at %d went unnoticed", bits, place)
			}
			if got := verdicts(v, claims...); !got[0] || !got[1] {
				t.Fatalf("%x: the verdicts are %v", claims, got)
			}
			if _, undecided := v.verify(claims); undecided == 3 {
				handedOver++
			}
			baseMultiples = unknown
			if passed, _ := v.verify(claims); passed != 3 {
				t.Fatalf("%x: a signer who does not know where sums begin has brought about an exception", claims)
			}
		}
	}
	// The lanes may come to a scalar that is n more, and so to other digits.
	if t.Logf("%d pairs were left to the library", handedOver); handedOver < 60 {
		t.Fail()
	}
}

// Nonces this small made the last addition an exception, when sums began at no random point. Each such signature cost the library's time.
func TestNoGoodSignatureIsLeftToTheLibrary(t *testing.T) {
	s, v := start(t), new(Verifier)
	for range 20 {
		a, b := s.scalar(), s.scalar()
		last := digitsOf(numberOf(bytesOf(a)), false).value(0, baseBits)
		claim := withScalars(over(minus(plus(last, last), a), b), a, b)
		if passed, _ := v.verify([]Claim{claim}); passed != 1 {
			t.Fatalf("%x did not pass in the lanes", claim)
		}
	}
}

// If x³ - 3x + b has no root, the lanes find one of its negative. That point is on a curve with another b, which
// the formulas do not use. So they work out some sum for it, and a forger can take r from that.
func TestAKeyOffTheCurveIsRefusedThoughTheSumMatches(t *testing.T) {
	s, v := start(t), new(Verifier)
	a, b := s.scalar(), s.scalar()
	withR := func(r *big.Int) []Claim {
		return []Claim{claimOf(integer(1), integer(0), r, over(r, b), times(a, over(r, b)))}
	}
	v.verify(withR(s.scalar()))
	x := new(big.Int).Exp(v.sum.z.get(0).big(), integer(-2), curve.P)
	x.Mod(x.Lsh(x.Mul(x, v.sum.x.get(0).big()), numberBits), curve.P)
	if passed, _ := v.verify(withR(scalar(x))); passed != 0 || !v.matches(&v.groups[0].r).has(0) {
		t.Errorf("the lanes that passed are %08b, and those that match %08b", passed, v.matches(&v.groups[0].r))
	}
}

// The vectors are Project Wycheproof's; see testdata/README.md.
func TestWycheproofsVectorsInEveryLane(t *testing.T) {
	var vectors struct {
		TestGroups []struct {
			PublicKey struct{ Uncompressed string }
			Tests     []struct{ Msg, Sig, Result string }
		}
	}
	file := must(os.Open("testdata/ecdsa_secp256r1_sha256_p1363_test.json.gz"))
	defer file.Close()
	if err := json.NewDecoder(must(gzip.NewReader(file))).Decode(&vectors); err != nil {
		t.Fatal(err)
	}
	var claims []Claim
	var want []bool
	for _, group := range vectors.TestGroups {
		key := must(hex.DecodeString(group.PublicKey.Uncompressed))
		key[0] = 2 + key[64]&1
		for _, test := range group.Tests {
			if signature := must(hex.DecodeString(test.Sig)); len(signature) == 64 {
				claims = append(claims, Claim{[33]byte(key), [64]byte(signature), sha256.Sum256(must(hex.DecodeString(test.Msg))), Hint{}})
				want = append(want, test.Result == "valid")
			}
		}
	}
	if t.Logf("%d vectors have the right length", len(claims)); len(claims) < 200 {
		t.Fail()
	}
	for shift := range Lanes {
		for i, got := range verdicts(new(Verifier), append(make([]Claim, shift), claims...)...)[shift:] {
			if got != want[i] {
				t.Errorf("%x: the verdict is %t", claims[i], got)
			}
		}
	}
}

// The fuzzer's bytes change one claim of some kind, whose neighbours must not be affected.
func FuzzVerdictsMatchTheLibrary(f *testing.F) {
	for kind := range kinds {
		f.Add(uint64(kind), []byte{})
	}
	v, honest := new(Verifier), withScalars(power(200), power(100), power(150))
	f.Fuzz(func(t *testing.T, seed uint64, change []byte) {
		s := source{rand.New(rand.NewPCG(seed, 0))}
		raw, place := kinds[seed%uint64(len(kinds))].make(s).bytes(), s.IntN(Lanes)
		for i, b := range change {
			raw[i%len(raw)] ^= b
		}
		claims := slices.Insert(slices.Repeat([]Claim{honest}, Lanes-1), place, claimFrom(raw))
		for i, got := range verdicts(v, claims...) {
			if got != (i != place || claims[i].Valid()) {
				t.Fatalf("%x in lane %d: the verdict of lane %d is %t", raw, place, i, got)
			}
		}
	})
}

func TestArithmeticAtTheExtremes(t *testing.T) {
	s, unit := start(t), new(big.Int).ModInverse(power(numberBits), curve.P)
	for range 1000 {
		var in [2]residue
		for i := range 2 * Lanes {
			n := []number{{}, prime, order, prime.plus(prime), {limbMask, limbMask, limbMask, limbMask, limbMask}}[s.IntN(5)]
			for range s.IntN(4) {
				n[s.IntN(5)] = []uint64{0, 1, limbMask - 1, limbMask, s.Uint64N(limbMask)}[s.IntN(5)]
			}
			n[4] &= 1<<49 - 1
			in[i/Lanes].set(i%Lanes, n)
		}
		for i, kernel := range []func(out, a, b *residue){add, sub, mul, mulScalars} {
			var out residue
			kernel(&out, &in[0], &in[1])
			for lane := range Lanes {
				a, b, got, m := in[0].get(lane).big(), in[1].get(lane).big(), out.get(lane), []number{prime, order}[i/3]
				want := []*big.Int{plus(a, b), minus(a, b), new(big.Int).Mul(a, new(big.Int).Mul(b, unit)), times(a, b)}[i]
				if slices.Max(got[:]) > limbMask || got.big().BitLen() > 257 || got.modulo(m).big().Cmp(want.Mod(want, m.big())) != 0 {
					t.Fatalf("kernel %d makes %x of %x and %x", i, got, a, b)
				}
			}
		}
	}
}

func TestAFlippedBitInAConstantOrTheTableFailsNoSignature(t *testing.T) {
	s := start(t)
	for i, limb := range []*uint64{&baseMultiples().rows[77][3], &baseMultiples().start[1], &baseMultiples().end[6], &curveB[2][0], &toMontgomery[1][Lanes-1]} {
		func() {
			*limb ^= 1
			defer func() {
				if *limb ^= 1; recover() != ed25519x8.ErrFaulty {
					t.Errorf("the verifier carried on with fault %d", i)
				}
			}()
			for v := new(Verifier); v.calls < selfTestCalls && verdicts(v, slices.Repeat([]Claim{s.honest()}, leastWithAVX2)...)[0]; {
			}
		}()
	}
}

// BenchmarkVerify reports the time for each signature. Every key is another.
func BenchmarkVerify(b *testing.B) {
	s, v := start(b), &make([]Verifier, 4)[0] // on the heap, which is aligned
	good, forged, valid := make([]Claim, 512), make([]Claim, 512), make([]bool, 512)
	for i := range good {
		good[i] = s.honest()
		forged[i] = good[i].with(atE, s.scalar())
	}
	run := func(name string, claims []Claim, size int) {
		b.Run(name, func(b *testing.B) {
			some := make([]Claim, size)
			for i := 0; i < b.N; i += size {
				copy(some, claims[i%len(claims):]) // or they would have hints
				v.Verify(some, valid)
			}
		})
	}
	run("good", good, Lanes)
	run("forged", forged, Lanes)
	run("alone", good, 1)
	run("256", good, 256)
	hinted := slices.Clone(good)
	v.Verify(hinted, valid)
	for _, size := range []int{16, 32, 128, 512} {
		run(fmt.Sprint("hinted ", size), hinted, size)
	}
	b.Run("library", func(b *testing.B) {
		for i := range b.N {
			good[i%len(good)].Valid()
		}
	})
}
