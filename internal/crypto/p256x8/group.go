package p256x8

import (
	"math/big"
	"slices"
)

// A Hint is the y of a claim's key, with either sign, and then that of the point R whose x is r. Each has its most significant byte first.
// A [Verifier] checks all that a hint says before it relies on it, so hints may come from anyone, and no verdict depends on one.
type Hint [64]byte

// A group is eight claims on their way.
type group struct {
	key, sum      point // the key's z is 1
	r, s, e       residue
	yy, t, before residue

	sound             mask // the numbers are all in range, and the key is on the curve
	otherRoot         mask // the key is the negative of the point above
	passed, undecided mask
	_                 [60]byte // to fill a cache line
}

// load takes up to eight claims, and repeats them in any lanes that are left. It leaves in otherRoot those whose key's y is odd.
func (g *group) load(claims []Claim) {
	g.sound, g.otherRoot, g.key.z = 0, 0, *one
	for lane := range Lanes {
		c := &claims[lane%len(claims)]
		x, r, s := numberOf(c.Key[1:]), numberOf(c.Signature[:32]), numberOf(c.Signature[32:])
		g.sound |= maskIf(c.Key[0]|1 == 3 && x.below(prime), lane) & maskIf(r.isScalar() && s.isScalar(), lane)
		g.otherRoot |= maskIf(c.Key[0] == 3, lane)
		if !s.isScalar() { // its inverse is found together with its neighbours'
			s = number{1}
		}
		g.key.x.set(lane, x)
		g.r.set(lane, r)
		g.s.set(lane, s)
		g.e.set(lane, numberOf(c.Digest[:]))
		g.key.y.set(lane, numberOf(c.Hint[:32]))
		g.sum.y.set(lane, numberOf(c.Hint[32:]))
	}
	mul(&g.key.x, &g.key.x, toMontgomery)
	mul(&g.key.y, &g.key.y, toMontgomery)
}

// onCurve returns the lanes in which y² = x³ - 3x + b, and leaves the right side in g.yy. The point's z must be 1.
func (g *group) onCurve(p *point) mask {
	square(&g.yy, &p.x)
	sub(&g.yy, &g.yy, three)
	mul(&g.yy, &g.yy, &p.x)
	add(&g.yy, &g.yy, curveB)
	square(&g.t, &p.y)
	return g.t.equals(&g.yy)
}

// loadAll makes groups of some claims, finds each key's y, and replaces each s with its inverse.
func loadAll(groups []group, claims []Claim) []group {
	groups = slices.Grow(groups[:0], (len(claims)+Lanes-1)/Lanes)[:(len(claims)+Lanes-1)/Lanes]
	var lacking []*group
	for i := range groups {
		g := &groups[i]
		if g.load(claims[i*Lanes : min((i+1)*Lanes, len(claims))]); g.onCurve(&g.key) != allLanes {
			lacking = append(lacking, g)
		}
	}
	for some := range slices.Chunk(lacking, rootsAtOnce) {
		findRoots(some)
		for _, g := range some {
			g.sound &= g.onCurve(&g.key)
		}
	}
	for i := range groups {
		g := &groups[i]
		mul(&g.t, &g.key.y, plainOne)
		for lane := range Lanes {
			g.otherRoot ^= maskIf(g.t.get(lane).modulo(prime).odd(), lane)
		}
	}
	scalars.invert(groups, func(g *group) *residue { return &g.s })
	return groups
}

// rootsAtOnce is how many groups take turns in findRoots, where each square waits for the one before it.
const rootsAtOnce = 4

// findRoots sets each key's y to the power (p+1)/4 of yy, which is a root if there is any.
// In binary that exponent is 32 ones, 31 zeros, a one, 95 zeros, a one and 94 zeros.
func findRoots(groups []*group) {
	for _, g := range groups {
		g.key.y = g.yy
	}
	for _, squares := range [...]int{1, 2, 4, 8, 16, 32, 96, 94} {
		for _, g := range groups {
			g.t = g.key.y
		}
		for range squares {
			for _, g := range groups {
				square(&g.key.y, &g.key.y)
			}
		}
		for _, g := range groups {
			if squares <= 16 {
				mul(&g.key.y, &g.key.y, &g.t)
			} else if squares != 94 {
				mul(&g.key.y, &g.key.y, &g.yy)
			}
		}
	}
}

// A field is the arithmetic modulo p or n, in which a residue is 2^shift times what it stands for.
type field struct {
	mul     func(out, a, b *residue)
	modulus *big.Int
	shift   uint
}

var coordinates, scalars = field{mul, curve.P, numberBits}, field{mulScalars, curve.N, 0}

// invert replaces one residue of each group with its inverse. None may be zero in any lane.
// It inverts only the product of them all, as Montgomery did, and takes three products for each.
func (f field) invert(groups []group, of func(*group) *residue) {
	all := *everyLane(big.NewInt(1), f.shift, f.modulus)
	others := all
	for i := range groups {
		groups[i].before = all
		f.mul(&all, &all, of(&groups[i]))
	}
	for step := 1; step < Lanes; step *= 2 {
		var opposite residue
		for lane := range Lanes {
			opposite.set(lane, all.get(lane^step))
		}
		f.mul(&others, &others, &opposite)
		f.mul(&all, &all, &opposite)
	}
	inverse := new(big.Int).ModInverse(all.get(0).big(), f.modulus)
	stopUnless(inverse != nil)
	f.mul(&all, &others, everyLane(inverse, 2*f.shift, f.modulus))
	for i := range slices.Backward(groups) {
		g := &groups[i]
		f.mul(&g.before, &g.before, &all)
		f.mul(&all, &all, of(g))
		*of(g) = g.before
	}
}

// divide makes the z of each group's sum 1. None may be zero.
func divide(groups []group) {
	coordinates.invert(groups, func(g *group) *residue { return &g.sum.z })
	for i := range groups {
		p, zz := &groups[i].sum, &groups[i].t
		square(zz, &p.z)
		mul(&p.y, &p.y, &p.z)
		mul(&p.x, &p.x, zz)
		mul(&p.y, &p.y, zz)
		p.z = *one
	}
}

// leaveHints gives a hint to each claim that has passed, and takes it from the others, which would only spoil an equation.
func leaveHints(groups []group, claims []Claim) {
	for i := range groups {
		for lane := range Lanes {
			if g := &groups[i]; !g.passed.has(lane) {
				g.sum.z.set(lane, one.get(lane))
			}
		}
	}
	divide(groups)
	for i := range claims {
		g, lane, hint := &groups[i/Lanes], i%Lanes, &claims[i].Hint
		if lane == 0 {
			mul(&g.t, &g.key.y, plainOne)
			mul(&g.yy, &g.sum.y, plainOne)
		}
		if *hint = (Hint{}); g.passed.has(lane) {
			g.t.get(lane).modulo(prime).put(hint[:32])
			g.yy.get(lane).modulo(prime).put(hint[32:])
		}
	}
}
