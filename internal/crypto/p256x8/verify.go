// Package p256x8 verifies ECDSA signatures on the curve P-256. With AVX-512 IFMA it takes eight side by side, one in
// each lane of the vector registers. Elsewhere it uses the standard library, whose verdicts it always gives.
//
// A signature (r, s) of the digest e by the key Q is valid if Q is on the curve, r and s are from 1 to n-1, and
// (e/s)G + (r/s)Q is a finite point whose x is r modulo n. G is the base point, and n the number of points, which is prime.
//
// The lanes' formulas are right for all finite points, except when they add two that have the same x. That makes Z zero,
// and no later step makes it anything else. So a lane whose last Z is not zero has met no exception, and any
// other is left to the library. An honest signer all but never causes that, but a dishonest one always can.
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
func Supported() bool { return haveKernels && ed25519x8.UsesIFMA() }

// A Claim says that a key has signed a digest. Its numbers have their most significant byte first.
type Claim struct {
	Key       [33]byte // 2 if y is even or 3 if it is odd, and then x
	Signature [64]byte // r and then s, which may be in either half of its range
	Digest    [32]byte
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

// A Verifier is the memory in which one goroutine verifies. Its zero value is ready, and no call depends on what an earlier one left there.
type Verifier struct {
	// Every field but the last is a whole number of cache lines, and the allocator aligns the first.
	r, s, e, t, u residue
	root, inverse ladder
	sum           point
	multiples     [1 << (keyBits - 1)][Lanes]row // Q, 3Q, 5Q and so on

	calls uint
}

// Verify sets valid[i] to whether claims[i] is true.
func (v *Verifier) Verify(claims []Claim, valid []bool) {
	failed := false
	for first := 0; first < len(claims); first += Lanes {
		some := claims[first:min(first+Lanes, len(claims))]
		passed, undecided := mask(0), allLanes
		if Supported() {
			if v.calls++; v.calls%selfTestCalls == 1 {
				v.SelfTest()
			}
			passed, undecided = v.verify(some)
		}
		for lane := range some {
			valid[first+lane] = passed.has(lane) || undecided.has(lane) && some[lane].Valid()
			failed = failed || !(passed | undecided).has(lane)
		}
	}
	if failed {
		baseMultiples().check() // a flipped bit there fails some good signatures, but perhaps not the self-test's
	}
}

// verify returns the lanes whose claims are true, and those that it cannot judge.
func (v *Verifier) verify(claims []Claim) (passed, undecided mask) {
	sound, odd := v.load(claims)

	// y² = x³ - 3x + b. If that has a root, one is its power (p+1)/4. The inverse of s is its power n-2.
	q, yy := &v.sum, &v.u
	mul(&q.x, &q.x, toMontgomery)
	mul(yy, &q.x, &q.x)
	sub(yy, yy, three)
	mul(yy, yy, &q.x)
	add(yy, yy, curveB)
	raise(&v.root, &v.inverse, yy, &v.s)
	q.y, q.z = v.root.raised, *one
	mul(&v.t, &q.y, &q.y)
	sound &= v.t.equals(yy)
	mul(&v.t, &q.y, plainOne)

	mulScalars(&v.e, &v.e, &v.inverse.raised)
	mulScalars(&v.u, &v.r, &v.inverse.raised)
	var ofBase, ofKey [Lanes]digits
	for lane := range Lanes {
		otherRoot := v.t.get(lane).modulo(prime).odd() != odd.has(lane)
		ofBase[lane], ofKey[lane] = digitsOf(v.e.get(lane), false), digitsOf(v.u.get(lane), otherRoot)
	}
	v.combine(&ofBase, &ofKey)
	undecided = sound & v.sum.z.equals(zero)
	return sound &^ undecided & v.matches(), undecided
}

// load returns the lanes whose numbers are all in range, and those whose key's y is odd.
func (v *Verifier) load(claims []Claim) (sound, odd mask) {
	for lane := range Lanes {
		c := &Claim{}
		if lane < len(claims) {
			c = &claims[lane]
		}
		x, r, s := numberOf(c.Key[1:]), numberOf(c.Signature[:32]), numberOf(c.Signature[32:])
		v.sum.x.set(lane, x)
		v.r.set(lane, r)
		v.s.set(lane, s)
		v.e.set(lane, numberOf(c.Digest[:]))
		sound |= maskIf(c.Key[0]|1 == 3 && x.below(prime), lane) & maskIf(r.isScalar() && s.isScalar(), lane)
		odd |= maskIf(c.Key[0] == 3, lane)
	}
	return sound, odd
}

// matches returns the lanes in which the sum's x is r modulo n. It is below p, and so must be r or r+n.
func (v *Verifier) matches() (lanes mask) {
	zz := &v.u
	mul(zz, &v.sum.z, &v.sum.z)
	mul(zz, zz, toMontgomery)
	for _, extra := range [...]number{{}, order} {
		var possible mask
		for lane := range Lanes {
			x := v.r.get(lane).plus(extra)
			v.t.set(lane, x)
			possible |= maskIf(x.below(prime), lane)
		}
		mul(&v.t, &v.t, zz)
		lanes |= possible & v.t.equals(&v.sum.x)
	}
	return lanes
}
