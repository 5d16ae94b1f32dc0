package p256x8

import (
	"math/big"
	"slices"
	"testing"
)

// The names of these tests have "Equation", so that they also run with AVX2.

// tinyClaim is true, and its key and its R are small multiples of G. Sums of such points meet one another, and G, all the time.
func (s source) tinyClaim() Claim {
	small := func() *big.Int { return times(integer(1+s.IntN(3)), integer(2*s.IntN(2)-1)) }
	secret, nonce, b := small(), small(), small()
	return withScalars(secret, scalar(minus(nonce, times(b, secret))), b)
}

func TestAnEquationHoldsForPointsThatAreEqualOrOpposite(t *testing.T) {
	s, v := start(t), new(Verifier)
	var claims []Claim
	for range 64 {
		claims = append(claims, s.tinyClaim())
	}
	verdicts(v, claims...)
	claims = slices.Repeat(claims, maxClaims/len(claims))
	for _, size := range []int{minEquationClaims, 199, 200, 399, 400, maxClaims} { // around each change of layout
		some := slices.Clone(claims[:size])
		if !v.holds(some) {
			t.Errorf("%d true claims do not hold", size)
		}
		if some[s.IntN(size)].Digest[31] ^= 1; v.holds(some) {
			t.Errorf("%d claims hold, though one is forged", size)
		}
	}
}

// The last claim fills the lanes that are left, and a long list is cut into several equations.
func TestNoForgeryPassesAtTheEdgeOfAnEquation(t *testing.T) {
	s, v := start(t), new(Verifier)
	sound := slices.Repeat(s.hinted(v, minEquationClaims), maxClaims/minEquationClaims+3)
	for _, size := range []int{minEquationClaims + 1, maxClaims + 1, maxClaims + minEquationClaims + 1} {
		for _, place := range []int{0, min(maxClaims, size) - 1, size - 1} {
			claims := slices.Clone(sound[:size])
			claims[place].Digest[31] ^= 1
			for i, valid := range verdicts(v, claims...) {
				if valid != (i != place) {
					t.Fatalf("of %d claims, %d is forged, and the verdict on %d is %t", size, place, i, valid)
				}
			}
		}
	}
}

// Each kind of claim is alone in its equation, with hints that are on the curve, and with each sign of each.
func TestAnEquationHoldsOnlyForWhatTheLibraryAccepts(t *testing.T) {
	s, v := start(t), new(Verifier)
	for _, kind := range kinds {
		c := kind.make(s)
		c.Hint = s.bestHint(c)
		for _, at := range []int{0, 32, 0, 32} {
			if c.Hint.negate(at); v.holds([]Claim{c}) && !c.Valid() {
				t.Errorf("%s: %x holds", kind.name, c)
			}
		}
	}
}
