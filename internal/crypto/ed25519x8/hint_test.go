package ed25519x8

import (
	"fmt"
	"slices"
	"testing"
)

// spoilHint gives a claim that has its hint one of the others that it might come with.
func (s source) spoilHint(c *Claim, other *Claim) {
	x := c.Hint.x(s.IntN(2))
	switch s.IntN(8) {
	case 0:
		c.Hint = Hint{}
	case 1:
		c.Hint = other.Hint
	case 2:
		x[s.IntN(32)] ^= 1 << s.IntN(8)
	case 3: // the other sign
		wideOfBig(modulo(minus(bigP, wideOf(x).big()), bigP)).put(x)
	case 4: // a root of the negative, which a y off the curve has
		wideOfBig(modulo(times(wideOf(x).big(), rootOfMinusOne.big(0)), bigP)).put(x)
	case 5:
		wideOfBig(plus(modulo(wideOf(x).big(), bigP), bigP)).put(x)
	case 6:
		*c.Hint.x(0), *c.Hint.x(1) = *c.Hint.x(1), *c.Hint.x(0)
	case 7:
		*x = [32]byte{}
	}
}

func TestNoVerdictDependsOnAHint(t *testing.T) {
	s, v, e := start(t), new(Verifier), new(Equation)
	for range *cases / 10 {
		claims := s.claims(1+s.IntN(3*Lanes), source.unusual)
		odd := s.IntN(len(claims))
		claims[odd] = kinds[s.IntN(len(kinds))].make(s)
		v.FindHints(claims)
		for range s.IntN(3) {
			s.spoilHint(&claims[[]int{odd, s.IntN(len(claims))}[s.IntN(2)]], &claims[s.IntN(len(claims))])
		}
		want, first := libraryVerdict(&claims[odd]), odd/Lanes*Lanes
		if holds(e, slices.Clone(claims)) != want {
			t.Fatalf("%x: the equation says %t", claims, !want)
		}
		some := slices.Clone(claims[first:min(first+Lanes, len(claims))])
		verdicts := v.Verify(some)
		for lane, got := range verdicts[:len(some)] {
			if got != (want || first+lane != odd) {
				t.Fatalf("%x: the verdict on %d is %t", claims, first+lane, got)
			}
		}
	}
}

// A point off the curve obeys no law, so a sum that has one might be anything.
func TestAHintPutsNoPointOffTheCurve(t *testing.T) {
	s, v := start(t), new(Verifier)
	for place := range 2 * Lanes {
		claims := s.claims(Lanes, source.honest)
		v.FindHints(claims)
		claims[place/2].Hint.x(place % 2)[0] ^= 2
		if v.decoder.takeHints(claims) {
			t.Errorf("the wrong x of point %d is taken", place)
		}
	}
}

func TestEveryWayOfDecodingLeavesHintsThatAreTaken(t *testing.T) {
	s, v := start(t), new(Verifier)
	for i, leave := range []func([]Claim){v.FindHints, func(c []Claim) { v.Verify(c) }, new(Equation).Add} {
		for _, size := range []int{1, Lanes} {
			claims := s.claims(size, source.honest)
			claims[0].Hint[0] = 1
			leave(claims)
			v.load(claims)
			if v.decoder.begin(); !v.decoder.takeHints(claims) {
				t.Errorf("way %d leaves no hints for %d claims", i, size)
			}
		}
	}
}

// BenchmarkHints reports the time for each signature in an equation.
func BenchmarkHints(b *testing.B) {
	bare, e := start(b).claims(MaxEquationClaims, source.honest), new(Equation)
	hinted, claims := slices.Clone(bare), slices.Clone(bare)
	new(Verifier).FindHints(hinted)
	for _, size := range []int{128, 512} {
		for i, from := range [][]Claim{bare, hinted} {
			b.Run(fmt.Sprint(size, []string{"/without", "/with"}[i]), func(b *testing.B) {
				for i := 0; i < b.N; i += size {
					if copy(claims[:size], from[i%len(from):]); !holds(e, claims[:size]) {
						b.Fatal("it does not hold")
					}
				}
			})
		}
	}
}
