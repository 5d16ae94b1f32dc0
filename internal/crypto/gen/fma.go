package main

import (
	"math"
	"math/big"
)

// AVX2 has no wide multiplier of integers, but that of floating point takes 53 bits by 53, and rounds only once if
// it also adds. Two such steps give both halves of a product, exactly. The method is that of Emmart, Zheng and Weems.

// A factor is a word in floating point, in units of factorUnit. Its bounds and shadow are still the word's.
type factor struct{ value *word }

// The units are so small that the exponents in the results' bits can be added up without wrapping, yet no number is subnormal.
const (
	factorUnit  = 0x1p-536
	productUnit = factorUnit * factorUnit
	// From highBias to twice that, numbers are 2^51 units apart. Within 2^51 units of lowBias, they are one apart.
	highBias = 0x1p103 * productUnit
	lowBias  = 0x1.8p52 * productUnit
)

func bitsOf(f float64) *big.Int { return new(big.Int).SetUint64(math.Float64bits(f)) }

func float(f float64) *word { return constant(bitsOf(f)) }

func (a *word) factor() factor {
	require(a.max.BitLen() <= 52, "the factor %#x must fit in 52 bits", a.max)
	top := float(0x1p52 * factorUnit)
	return factor{emit(newWord(number(0), a.max, a.shadow), "VSUBPD", top, a.add(top))}
}

// times returns the bits of highBias plus q, and those of lowBias plus r, where x*y = 2^51 q + r.
//
// The first step rounds x*y to a multiple of 2^51. Whichever way it rounds, r is less than 2^51 from zero.
// The other two steps then have results that floating point can hold, and so do not round.
func (x factor) times(y factor) (high, low *word) {
	most := plus(above(times(x.value.max, y.value.max), 51), number(1))
	require(most.BitLen() <= 52, "the product of %#x and %#x must be below 2^103", x.value.max, y.value.max)
	q, r := split(times(x.value.shadow, y.value.shadow), 51)
	h, l := bitsOf(highBias), bitsOf(lowBias)
	high = emitInPlace(newWord(h, plus(h, most), plus(h, q)), "VFMADD231PD", y.value, x.value, float(highBias))
	rest := unchecked("VSUBPD", high, float(highBias+lowBias))
	return high, emitInPlace(newWord(minus(l, ones(51)), plus(l, ones(51)), plus(l, r)), "VFMADD231PD", y.value, x.value, rest)
}

func (a *word) times19() *word { return a.shiftLeft(4).add(a).add(a.add(a)) }

// biasedColumns are a product's columns, each of which is too large by a known bias.
type biasedColumns struct {
	columns
	bias *big.Int // of them all together
}

func (c *biasedColumns) add(k int, x, y *word) {
	high, low := x.factor().times(y.factor())
	c.columns[k+1] = c.columns[k+1].add(high)
	c.columns[k] = c.columns[k].add(low)
	c.bias = plus(c.bias, times(plus(bitsOf(lowBias), times(bitsOf(highBias), power(51))), power(51*uint(k))))
}

// fold removes the bias, modulo p. It takes no more from a limb than that is sure to hold.
func (c *biasedColumns) fold() element {
	for _, k := range []uint{5, 6} { // which would wrap if they were multiplied as they are
		least := c.columns[k].min
		c.columns[k], c.bias = c.columns[k].sub(constant(least)), minus(c.bias, times(least, power(51*k)))
	}
	e := each(func(i int) *word { return c.columns[i].add(c.columns[i+5].times19()) })
	left := new(big.Int).Neg(c.bias)
	for i, limb := range e {
		left = plus(left, times(limb.min, power(51*uint(i))))
	}
	left.Mod(left, p)
	return each(func(i int) *word { return e[i].sub(constant(minus(e[i].min, limbOf(left, i, 51)))) })
}

func (e element) mulByFMA(f element) element {
	c := biasedColumns{newColumns(), number(0)}
	for i := range e {
		for j := range f {
			c.add(i+j, e[i], f[j])
		}
	}
	return c.fold().proved("product", times(e.shadow(), f.shadow()))
}

func (e element) squareByFMA() element {
	c := biasedColumns{newColumns(), number(0)}
	for i := range e {
		for j := range i {
			c.add(i+j, e[i], e[j])
		}
	}
	c.double()
	c.bias = plus(c.bias, c.bias)
	for i := range e {
		c.add(2*i, e[i], e[i])
	}
	return c.fold().proved("square", times(e.shadow(), e.shadow()))
}
