package ed25519x8

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"kestrel.example/kestrel/internal/crypto/pippenger"
)

func holds(e *Equation, claims []Claim) bool {
	e.Add(claims)
	return e.Holds()
}

func (s source) claims(n int, make func(source) Claim) (claims []Claim) {
	for range n {
		claims = append(claims, make(s))
	}
	return claims
}

func TestAnEquationHoldsJustIfEveryClaimIsTrue(t *testing.T) {
	s, e := start(t), new(Equation)
	valid := s.claims(MaxEquationClaims, source.unusual)
	if !holds(e, valid) || !holds(e, nil) {
		t.Fatal("true claims do not hold")
	}
	for range *cases / 10 {
		claims := slices.Clone(valid[s.IntN(len(valid)/2):][:1+s.IntN(1<<s.IntN(9))])
		kind := kinds[s.IntN(len(kinds))]
		odd := &claims[s.IntN(len(claims))]
		*odd = kind.make(s)
		if got := holds(e, claims); got != libraryVerdict(odd) {
			t.Fatalf("%s: %x among %d true claims: the equation says %t", kind.name, *odd, len(claims), got)
		}
	}
}

func TestAForgerySpoilsAnEquationFromAnyPlace(t *testing.T) {
	s, e := start(t), new(Equation)
	all := s.claims(MaxEquationClaims, source.honest)
	for size, places := range map[int]int{3*Lanes + 1: 3*Lanes + 1, MaxEquationClaims: Lanes + 1} {
		for place := size - places; place < size; place++ {
			all[place].Message[0] ^= 1
			if holds(e, all[:size]) {
				t.Errorf("a forgery passed as claim %d of %d", place, size)
			}
			all[place].Message[0] ^= 1
		}
	}
}

// These would hold if two claims had the same coefficient, in one equation or in the next.
func TestErrorsDoNotCancelInAnEquation(t *testing.T) {
	s, e := start(t), new(Equation)
	by := func(n int64) func(*big.Int) *big.Int {
		return func(s *big.Int) *big.Int { return modulo(plus(s, big.NewInt(n)), bigL) }
	}
	valid := s.claims(2*Lanes+1, source.honest)
	for other := 1; other < len(valid); other++ {
		claims, before := slices.Clone(valid), e.random
		claims[0], claims[other] = claims[0].withS(by(1)), claims[other].withS(by(-1))
		if holds(e, claims) {
			t.Errorf("the errors of claims 0 and %d cancel", other)
		}
		if at := other * coefficientBytes; slices.Equal(before[at:at+coefficientBytes], e.random[at:at+coefficientBytes]) {
			t.Errorf("claim %d has its old coefficient", other)
		}
	}
}

// Random coefficients seldom have digits that are all alike, all zero, or all as large as they can be.
func TestTheSumIsRightForAnyDigits(t *testing.T) {
	s, e := start(t), new(Equation)
	for n := range 40 * len(pippenger.Layouts) {
		l, round := pippenger.Layouts[n/40], n%40
		claims := s.claims(Lanes*(1+s.IntN(3)), func(s source) Claim { return s.flipped(s.unusual()) })
		claims = slices.DeleteFunc(claims, func(c Claim) bool { e.Add([]Claim{c}); malformed := e.malformed; e.Holds(); return malformed })
		e.Add(claims)
		want := edwards25519.NewIdentityPoint()
		for i, c := range claims {
			z, biased := new(big.Int), new(big.Int)
			for _, bits := range slices.Backward(l.Bits[:l.ShortWords]) {
				zero := int64(1) << (bits - 1)
				digits := []int64{0, 1, zero - 1, zero, zero + 1, 2*zero - 1}
				for range Lanes {
					digit := digits[[]int{round % len(digits), s.IntN(len(digits))}[min(round/len(digits), 1)]]
					z, biased = plus(z.Lsh(z, bits), big.NewInt(digit-zero)), plus(biased.Lsh(biased, bits), big.NewInt(digit))
				}
			}
			slices.Reverse(biased.FillBytes(e.random[i*coefficientBytes:][:coefficientBytes]))
			kept := &e.scalars[i/Lanes]
			k, response := scalarOf(kept.k.get(i%Lanes).big()), scalarOf(kept.s.get(i%Lanes).big())
			p := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k.Negate(k), must(new(edwards25519.Point).SetBytes(c.Key[:])), response)
			p.Subtract(p, must(new(edwards25519.Point).SetBytes(c.Signature[:32])))
			want.Add(want, p.ScalarMult(scalarOf(z), p))
		}
		e.sum(l, e.weigh(l, e.claims))
		e.claims = 0
		for range 3 {
			double(&e.total)
		}
		e.total.divide()
		affine := must(new(edwards25519.Point).SetBytes(want.MultByCofactor(want).Bytes()))
		x, y, _, _ := affine.ExtendedCoordinates()
		for lane := range Lanes {
			expect(t, "x", &e.total.e, lane, wideOf((*[32]byte)(x.Bytes())).big())
			expect(t, "y", &e.total.h, lane, wideOf((*[32]byte)(y.Bytes())).big())
		}
	}
}

// A point off the curve obeys no law, so nothing is known of a sum that has one.
func TestAPointOffTheCurveIsRefusedBeforeItIsAddedUp(t *testing.T) {
	s, e := start(t), new(Equation)
	for _, spoil := range []func(*Claim){func(c *Claim) { c.Key = [32]byte{2} }, func(c *Claim) { c.Signature = [64]byte{2} }} {
		claims := s.claims(2*Lanes, source.honest)
		spoil(&claims[s.IntN(Lanes)])
		if e.Add(claims); !e.malformed || e.Holds() {
			t.Error("it was not refused")
		}
	}
}

func TestAFlippedBitInAConstantStopsTheFirstEquation(t *testing.T) {
	s := start(t)
	baseMultiples()
	curveD[2][5] ^= 1
	defer func() { curveD[2][5] ^= 1 }()
	if !stops(func() { new(Equation).Add([]Claim{s.honest()}) }) {
		t.Error("it went unnoticed")
	}
}

// BenchmarkEquation reports the time for each signature. Every key is another.
func BenchmarkEquation(b *testing.B) {
	claims, e := start(b).claims(MaxEquationClaims, source.honest), new(Equation)
	for _, size := range []int{32, MinEquationClaims, 64, 128, 256, 512, 1024, MaxEquationClaims} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			some := make([]Claim, size)
			for i := 0; i < b.N; i += size {
				if copy(some, claims[i%len(claims):]); !holds(e, some) { // a copy, or they would have hints
					b.Fatal("it does not hold")
				}
			}
		})
	}
}
