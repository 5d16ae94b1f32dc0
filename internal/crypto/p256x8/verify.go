// Package p256x8 verifies ECDSA signatures on the curve P-256. With AVX2, or much sooner with AVX-512 IFMA, it takes eight side by side, one in
// each lane of the vector registers. Elsewhere it uses the standard library, whose verdicts it always gives.
//
// A signature (r, s) of the digest e by the key Q is valid if Q is on the curve, r and s are from 1 to n-1, and
// (e/s)G + (r/s)Q is a finite point whose x is r modulo n. G is the base point, and n the number of points, which is prime.
//
// The lanes' formulas are right for all finite points, except when they add two that have the same x. That makes Z zero,
// and no later step makes it anything else. So a lane whose last Z is not zero has met no exception, and any
// other is left to the library. Sums begin at a random point, so a signer can cause that only with a bad signature.
//
// Claims that come with hints take about a quarter of the time, since one equation then checks them all.
//
// The time that this package takes depends on its inputs, so it must never be given a secret.
package p256x8

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
	"slices"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

// Lanes is how many signatures are verified at once. Fewer take just as long.
const Lanes = 8

// Supported reports whether a [Verifier] uses the lanes on this processor.
func Supported() bool { return haveKernels && ed25519x8.Supported() }

// hasIFMA chooses the kernels.
var hasIFMA = ed25519x8.UsesIFMA()

// A Claim says that a key has signed a digest. Its numbers have their most significant byte first.
type Claim struct {
	Key       [33]byte // 2 if y is even or 3 if it is odd, and then x
	Signature [64]byte // r and then s, which may be in either half of its range
	Digest    [32]byte
	Hint      Hint
}

// Valid reports whether the standard library finds the claim true.
func (c *Claim) Valid() bool {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), c.Key[:])
	if x == nil {
		return false
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, c.Key[1:], y.FillBytes(make([]byte, 32))))
	return err == nil && ecdsa.Verify(key, c.Digest[:], new(big.Int).SetBytes(c.Signature[:32]), new(big.Int).SetBytes(c.Signature[32:]))
}

// maxClaims is how many are taken at a time.
const maxClaims = 1024

// leastWithAVX2 is the number below which the library is quicker than those lanes.
const leastWithAVX2 = 4

// A Verifier is the memory in which one goroutine verifies. Its zero value is ready, and no verdict depends on what an earlier call left there.
type Verifier struct {
	// These are each a whole number of cache lines, and the allocator aligns the first.
	t, u      residue
	sum       point
	multiples [1 << (keyBits - 1)][Lanes]row // Q, 3Q, 5Q and so on

	groups   []group
	equation *equation // nil until it is needed
	some     []Claim
	calls    uint // for eight claims each
}

// Verify sets valid[i] to whether claims[i] is true. It leaves hints in nearly all that are, if it is [Supported].
func (v *Verifier) Verify(claims []Claim, valid []bool) {
	clear(valid[:len(claims)])
	for first := 0; first < len(claims); first += maxClaims {
		some, valid := claims[first:min(first+maxClaims, len(claims))], valid[first:]
		if !Supported() {
			for i := range some {
				valid[i] = some[i].Valid()
			}
			continue
		}
		v.passHinted(some, valid)
		v.judgeTheRest(some, valid)
	}
}

// passHinted passes the claims that have hints, if they are enough for an equation and it holds.
func (v *Verifier) passHinted(claims []Claim, valid []bool) {
	v.some = v.some[:0]
	for i := range claims {
		if valid[i] = claims[i].Hint != (Hint{}); valid[i] {
			v.some = append(v.some, claims[i])
		}
	}
	if len(v.some) < minEquationClaims || !v.holds(v.some) {
		clear(valid[:len(claims)])
	}
}

func (v *Verifier) holds(claims []Claim) bool {
	if v.equation == nil {
		v.equation = newEquation()
	}
	if v.equation.uses++; v.equation.uses%selfTestEquations == 1 {
		v.testEquation()
	}
	v.groups = loadAll(v.groups, claims)
	return v.equation.holds(v.groups)
}

// judgeTheRest gives each claim that has not passed its own verdict.
func (v *Verifier) judgeTheRest(claims []Claim, valid []bool) {
	v.some = v.some[:0]
	for i := range claims {
		if !valid[i] {
			v.some = append(v.some, claims[i])
		}
	}
	if len(v.some) == 0 || !hasIFMA && len(v.some) < leastWithAVX2 {
		for i := range claims {
			valid[i] = valid[i] || claims[i].Valid()
		}
		return
	}
	for range slices.Chunk(v.some, Lanes) {
		if v.calls++; v.calls%selfTestCalls == 1 {
			v.SelfTest()
		}
	}
	v.verify(v.some)
	next, failed := 0, false
	for i := range claims {
		if !valid[i] {
			g, lane := &v.groups[next/Lanes], next%Lanes
			valid[i] = g.passed.has(lane) || g.undecided.has(lane) && claims[i].Valid()
			failed = failed || !(g.passed | g.undecided).has(lane)
			claims[i].Hint, next = v.some[next].Hint, next+1
		}
	}
	if stopUnless(next == len(v.some)); failed {
		baseMultiples().check() // a flipped bit there fails some good signatures, but perhaps not the self-test's
	}
}

// verify notes in each group the lanes whose claims are true, and those that it cannot judge. It returns the first group's.
func (v *Verifier) verify(claims []Claim) (passed, undecided mask) {
	v.groups = loadAll(v.groups, claims)
	for i := range v.groups {
		g := &v.groups[i]
		mulScalars(&v.t, &g.e, &g.s)
		mulScalars(&v.u, &g.r, &g.s)
		var ofBase, ofKey [Lanes]digits
		for lane := range Lanes {
			ofBase[lane], ofKey[lane] = digitsOf(v.t.get(lane), false), digitsOf(v.u.get(lane), g.otherRoot.has(lane))
		}
		v.sum = g.key
		v.combine(&ofBase, &ofKey)
		g.undecided = g.sound & v.sum.z.equals(zero)
		g.passed, g.sum = g.sound&^g.undecided&v.matches(&g.r), v.sum
	}
	leaveHints(v.groups, claims)
	used := allLanes >> max(Lanes-len(claims), 0)
	return v.groups[0].passed & used, v.groups[0].undecided & used
}

// matches returns the lanes in which the sum's x is r modulo n. It is below p, and so must be r or r+n.
func (v *Verifier) matches(r *residue) (lanes mask) {
	zz := &v.u
	square(zz, &v.sum.z)
	mul(zz, zz, toMontgomery)
	for _, extra := range [...]number{{}, order} {
		var possible mask
		for lane := range Lanes {
			x := r.get(lane).plus(extra)
			v.t.set(lane, x)
			possible |= maskIf(x.below(prime), lane)
		}
		mul(&v.t, &v.t, zz)
		lanes |= possible & v.t.equals(&v.sum.x)
	}
	return lanes
}
