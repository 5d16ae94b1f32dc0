package ed25519x8

import "slices"

// A Hint is the x of a claim's A and then of its R, each with either sign and its lowest byte first.
//
// To find an x takes 254 squares, and to check one takes two products. So hints may come from anyone, and no
// verdict depends on one. If any of eight neighbours' is missing or wrong, all their x are found, and left as their hints.
type Hint [64]byte

func (h *Hint) x(point int) *[32]byte { return (*[32]byte)(h[32*point:]) }

// noClaim fills an empty lane. It is all zeros, which is true, and a y of zero has a root of -1 for its x.
var noClaim = func() (c Claim) {
	for point := range 2 {
		rootOfMinusOne.get(0).put(c.Hint.x(point))
	}
	return c
}()

func inLane(claims []Claim, lane int) *Claim {
	if lane < len(claims) {
		return &claims[lane]
	}
	return &noClaim
}

// takeHints follows [decoder.begin]. It reports whether they are the x of both points in every lane.
func (d *decoder) takeHints(claims []Claim) bool {
	for i := range claims {
		if claims[i].Hint == (Hint{}) {
			return false
		}
	}
	roots, vxx := &d.ladder[raised], &d.ladder[tempS]
	for lane := range Lanes {
		for i := range roots {
			roots[i].set(lane, wideOf(inLane(claims, lane).Hint.x(i)))
		}
	}
	squareBoth(vxx, roots)
	vxx.mul(vxx, &d.v)
	sub(&vxx[0], &vxx[0], &d.u[0])
	sub(&vxx[1], &vxx[1], &d.u[1])
	return vxx[0].isZero()&vxx[1].isZero() == allLanes
}

// findRoots gives a decoder for each eight claims the x of their points, and leaves those as the claims' hints.
func findRoots(claims []Claim, decoders ...*decoder) {
	var lacking [AddClaims / Lanes]bool
	ladders := make([]*ladder, 0, len(lacking))
	some := func(i int) []Claim { return claims[min(i*Lanes, len(claims)):min((i+1)*Lanes, len(claims))] }
	for i, d := range decoders {
		d.begin()
		if d.exist, lacking[i] = allLanes, !d.takeHints(some(i)); lacking[i] {
			ladders = append(ladders, &d.ladder)
		}
	}
	if len(ladders) > 0 {
		raise(ladders...)
	}
	for i, d := range decoders {
		if claims := some(i); lacking[i] {
			d.finish()
			for lane := range claims {
				d.ladder[raised][0].get(lane).put(claims[lane].Hint.x(0))
				d.ladder[raised][1].get(lane).put(claims[lane].Hint.x(1))
			}
		}
	}
}

// FindHints gives claims their hints, and judges none. Whoever then verifies them is spared as long as this takes.
func (v *Verifier) FindHints(claims []Claim) {
	for some := range slices.Chunk(claims, Lanes) {
		v.load(some)
		findRoots(some, &v.decoder)
	}
}
