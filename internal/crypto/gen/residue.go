package main

import (
	"crypto/elliptic"
	"math/big"
)

// The primes of P-256: the size of its field, and the number of its points.
var nistP, nistOrder = elliptic.P256().Params().P, elliptic.P256().Params().N

// A residue is a number modulo one of those, in five limbs that weigh 2^52 times more each.
// Like an element, it is carried only when it is to be multiplied or stored.
type residue [5]*word

// maxResidueLimb bounds limb i in memory, so that a residue there is below 2^257.
func maxResidueLimb(i int) *big.Int { return ones(min(52, 257-52*uint(i))) }

func (r residue) shadow() *big.Int { return shadowOf(r[:], 52) }

func (r residue) proved(what string, want, modulus *big.Int) residue {
	prove(what, r.shadow(), want, modulus)
	return r
}

func (r residue) add(s residue) residue {
	return residue(each(func(i int) *word { return r[i].add(s[i]) })).proved("sum", plus(r.shadow(), s.shadow()), primes)
}

func (r residue) shiftLeft(n uint) residue {
	return residue(each(func(i int) *word { return r[i].shiftLeft(n) })).proved("multiple", times(r.shadow(), power(n)), primes)
}

// negate subtracts from a multiple of nistP, each of whose limbs borrows enough from the next not to go negative.
func (r residue) negate() residue {
	rest := times(nistP, plus(above(r[4].max, 48), number(2)))
	return residue(each(func(i int) *word {
		limb := rest
		if i < 4 {
			limb = plus(r[i].max, limbOf(minus(rest, r[i].max), 0, 52))
			rest = above(minus(rest, limb), 52)
		}
		return constant(limb).sub(r[i])
	})).proved("negative", minus(nistP, r.shadow()), nistP)
}

func (r residue) sub(s residue) residue { return r.add(s.negate()) }

// reduce leaves 52 bits in each limb, and at most so many in the last. If need be, it first replaces what is above 2^256.
func (r residue) reduce(lastBits int, modulus *big.Int) residue {
	limbs := append(r[:], constant(number(0)))
	if plus(r[4].max, power(64-52)).BitLen() > lastBits {
		limbs[4] = r[4].low(48)
		if top, weight := r[4].high(48), minus(power(256), modulus); target == avx2 && top.max.BitLen() < 64-52 {
			addSmallMultiple(limbs, top, weight)
		} else {
			addProduct(limbs, top, scalarConstant(weight))
		}
	}
	ripple(limbs[:5])
	return residue(limbs).proved("carry", r.shadow(), modulus)
}

func (r residue) carry() residue { return r.reduce(52, nistP) }

func (r residue) product(s residue) []*word {
	sum := zeros(10)
	for i, limb := range r {
		addProduct(sum[i:], limb, s[:])
	}
	return sum
}

// montgomery divides a product by 2^260. The low bits of nistP are all ones, so a limb's worth of 2^-52 is short.
func montgomery(sum []*word, product *big.Int) residue {
	for ; len(sum) > 5; sum = sum[1:] {
		sum[1] = sum[1].add(sum[0].high(52))
		addProduct(sum[1:], sum[0].low(52), scalarConstant(above(plus(nistP, number(1)), 52)))
	}
	return residue(sum).provedProduct(product)
}

func (r residue) provedProduct(product *big.Int) residue {
	return r.proved("product", times(product, new(big.Int).ModInverse(power(260), nistP)), nistP)
}

func (r residue) mul(s residue) residue {
	if target == avx2 {
		return r.mulByHalves(s)
	}
	return montgomery(r.product(s), times(r.shadow(), s.shadow()))
}

func (r residue) square() residue {
	if target == avx2 {
		return r.squareByHalves()
	}
	c := newColumns()
	for i, limb := range r {
		addProduct(c[i:], limb, r[:i])
	}
	c.double()
	for i, limb := range r {
		addProduct(c[2*i:], limb, r[i:i+1])
	}
	return montgomery(c[:], times(r.shadow(), r.shadow()))
}

// mulScalar is a plain product modulo nistOrder, with no factor of 2^-260.
func (r residue) mulScalar(s residue) residue {
	sum := r.product(s)
	for range 3 {
		sum = foldLimbs(sum, nistOrder)
	}
	return residue(sum).proved("scalar", times(r.shadow(), s.shadow()), nistOrder)
}

// loadResidue returns the n'th residue at a pointer.
func loadResidue(pointer string, n int) residue {
	return residue(each(func(i int) *word { return load(pointer, 5*n+i, maxResidueLimb(i)) }))
}

// store writes the n'th residue at a kernel's first pointer.
func (r residue) store(n int, modulus *big.Int) {
	for i, limb := range r.reduce(maxResidueLimb(4).BitLen(), modulus) {
		store(first, 5*n+i, limb, maxResidueLimb(i))
	}
}
