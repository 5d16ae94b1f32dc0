package p256x8

import (
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/crypto/pippenger"
)

func (s source) hinted(v *Verifier, n int) []Claim {
	claims := make([]Claim, n)
	for i := range claims {
		if claims[i] = claims[max(i-1, 0)]; i%7 != 1 { // a payer may sign twice, or a payment come twice
			claims[i] = s.honest()
		}
	}
	verdicts(v, claims...)
	return claims
}

func (h *Hint) negate(at int) {
	copy(h[at:], bytesOf(minus(curve.P, numberOf(h[at:]).big())))
}

// bestHint is what a forger would send: the key's y, and that of either point whose x is r.
func (s source) bestHint(c Claim) (h Hint) {
	_, y := pointNear(c.number(atX).Mod(c.number(atX), curve.P), 1)
	copy(h[:], bytesOf(y))
	x := c.number(atR)
	_, y = pointNear(x.Mod(x, curve.P), 1)
	if copy(h[32:], bytesOf(y)); s.IntN(2) == 0 {
		h.negate(32)
	}
	return h
}

func TestAnEquationOfTrueClaimsHoldsInEveryLayout(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := s.hinted(v, 450)
	claims[3].Hint.negate(0)
	for _, size := range []int{1, Lanes + 1, 250, 450} {
		if !v.holds(claims[:size]) {
			t.Errorf("%d true claims do not hold", size)
		}
	}
	if len(v.equation.zeros) != len(pippenger.Layouts) {
		t.Error("a layout was not tried")
	}
}

func TestAForgeryOrAWrongHintSpoilsAnEquationFromAnyPlace(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := s.hinted(v, 2*Lanes+1)
	for place := range claims {
		for i, spoil := range []func(*Claim){
			func(c *Claim) { c.Digest[0] ^= 1 }, func(c *Claim) { c.Key[0] ^= 1 }, func(c *Claim) { c.Key[0] ^= 4 }, func(c *Claim) { c.Hint.negate(32) },
		} {
			spoiled := slices.Clone(claims)
			if spoil(&spoiled[place]); v.holds(spoiled) {
				t.Errorf("fault %d passes in claim %d", i, place)
			}
		}
	}
}

// These would hold if the two claims had the same coefficient.
func TestErrorsDoNotCancelInAnEquation(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := slices.Repeat(s.hinted(v, 1), Lanes)
	for i, by := range []int{1, -1} {
		hint := claims[i].Hint
		claims[i] = claims[i].plus(atE, integer(by))
		claims[i].Hint = hint
	}
	if v.holds(claims) {
		t.Error("they cancel")
	}
}

// A point off the curve obeys no law, so nothing is known of a sum that has one.
func TestAnROffTheCurveIsRefusedBeforeItIsAddedUp(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := s.hinted(v, Lanes)
	if claims[s.IntN(Lanes)].Hint[63] ^= 1; newEquation().takePoints(loadAll(nil, claims)) {
		t.Error("it was taken")
	}
}

// Here a signer knows where the sums begin, and so makes the last Z zero.
func TestAnExceptionSpoilsAnEquation(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := slices.Repeat(s.hinted(v, 1), Lanes)
	claims[0].Digest[0] ^= 1
	e, groups := newEquation(), loadAll(nil, claims)
	if e.runningStart = groups[0].key; e.holds(groups) || e.total.z.equals(zero) != allLanes {
		t.Error("the equation holds, or met no exception")
	}
}

func TestNoVerdictDependsOnAHint(t *testing.T) {
	s, v := start(t), new(Verifier)
	valid := s.hinted(v, minEquationClaims+Lanes)
	for round := range *cases / 10 {
		claims, kind := slices.Clone(valid[s.IntN(Lanes+2):]), kinds[round%len(kinds)]
		place := s.IntN(len(claims))
		odd := &claims[place]
		switch *odd = kind.make(s); s.IntN(5) {
		case 0:
			verdicts(v, claims[place:place+1]...)
		case 1:
			odd.Hint = valid[0].Hint
		case 2, 3:
			odd.Hint = s.bestHint(*odd)
		}
		if s.IntN(4) == 0 {
			claims[s.IntN(len(claims))].Hint[s.IntN(len(Hint{}))] ^= 1 << s.IntN(8)
		}
		given := slices.Clone(claims)
		for i, got := range verdicts(v, claims...) {
			if got != (i != place || kind.valid) {
				t.Fatalf("%s: the verdict on %d of %x is %t", kind.name, i, given, got)
			}
		}
		if claims = slices.Delete(claims, place, place+1); !v.holds(claims) {
			t.Fatalf("%s: the hints that are left do not serve", kind.name)
		}
	}
}

func TestAForgeryIsLeftNoHintAndCostsTheOthersNoEquation(t *testing.T) {
	s, v := start(t), new(Verifier)
	claims := s.hinted(v, minEquationClaims+1)
	claims[5].Digest[0] ^= 1
	verdicts(v, claims...)
	before := v.calls
	if valid := verdicts(v, claims...); slices.Index(valid, false) != 5 || v.calls > before+1 {
		t.Errorf("the verdicts are %v, and %d groups were judged apart", valid, v.calls-before)
	}
}
