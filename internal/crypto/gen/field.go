package main

import "math/big"

// An element is a number modulo p = 2^255 - 19, in five limbs that weigh 2^51 times more each.
//
// Products, sums and differences are left with wide limbs, and carried only when they are
// to be multiplied or stored. So a formula has one carry for each factor, whatever it adds up.
type element [5]*word

// maxLimb bounds every limb in memory. Each kernel assumes it of what it loads, and proves
// it of what it stores, so Go code may call the kernels in any order.
var maxLimb = plus(power(51), power(17))

func (e element) shadow() *big.Int { return shadowOf(e[:], 51) }

// proved returns e, having shown that for all inputs it is what it should be.
func (e element) proved(what string, want *big.Int) element {
	prove(what, e.shadow(), want, p)
	return e
}

func each(limb func(i int) *word) (e element) {
	for i := range e {
		e[i] = limb(i)
	}
	return e
}

func limbOf(n *big.Int, i int, bits uint) *big.Int {
	return new(big.Int).And(above(n, bits*uint(i)), ones(bits))
}

func (e element) add(f element) element {
	return each(func(i int) *word { return e[i].add(f[i]) }).proved("sum", plus(e.shadow(), f.shadow()))
}

// negate subtracts from the least multiple of p that keeps every limb from going negative.
func (e element) negate() element {
	multiple := number(1)
	for i := range e {
		for times(multiple, limbOf(p, i, 51)).Cmp(e[i].max) < 0 {
			multiple = plus(multiple, multiple)
		}
	}
	negative := each(func(i int) *word { return constant(times(multiple, limbOf(p, i, 51))).sub(e[i]) })
	return negative.proved("negative", minus(p, e.shadow()))
}

func (e element) sub(f element) element { return e.add(f.negate()) }

// carry moves each limb's excess to the next, all at once. 2^255 is 19.
func (e element) carry() element {
	return each(func(i int) *word {
		if i == 0 {
			return e[0].low(51).addLow(e[4].high(51), constant(number(19)))
		}
		return e[i].low(51).add(e[i-1].high(51))
	}).proved("carry", e.shadow())
}

// The columns of a product weigh 2^51 times more each. The processor splits a product
// at bit 52, so a high half counts twice in the next column.
type columns [10]*word

func newColumns() (c columns) {
	for k := range c {
		c[k] = constant(number(0))
	}
	return c
}

func (c *columns) double() {
	for k, w := range c {
		if !w.constant {
			c[k] = w.shiftLeft(1)
		}
	}
}

func (c *columns) fold() element {
	return each(func(i int) *word { return c[i].add(c[i+5].times(19)) })
}

func (e element) mul(f element) element {
	if target == avx2 {
		return e.mulByFMA(f)
	}
	c := newColumns()
	for i := range e {
		for j := range f {
			c[i+j+1] = c[i+j+1].addHigh(e[i], f[j])
		}
	}
	c.double()
	for i := range e {
		for j := range f {
			c[i+j] = c[i+j].addLow(e[i], f[j])
		}
	}
	return c.fold().proved("product", times(e.shadow(), f.shadow()))
}

// square takes each product of two different limbs once, and doubles it.
func (e element) square() element {
	if target == avx2 {
		return e.squareByFMA()
	}
	c := newColumns()
	for i := range e {
		for j := range i {
			c[i+j+1] = c[i+j+1].addHigh(e[i], e[j])
		}
	}
	c.double()
	for i := range e {
		c[2*i+1] = c[2*i+1].addHigh(e[i], e[i])
		for j := range i {
			c[i+j] = c[i+j].addLow(e[i], e[j])
		}
	}
	c.double()
	for i := range e {
		c[2*i] = c[2*i].addLow(e[i], e[i])
	}
	return c.fold().proved("square", times(e.shadow(), e.shadow()))
}

func chooseElement(e, f element) element {
	return each(func(i int) *word { return choose(e[i], f[i]) })
}

// loadElement returns the n'th element at a pointer.
func loadElement(pointer string, n int) element {
	return each(func(i int) *word { return load(pointer, 5*n+i, maxLimb) })
}

func (e element) store(pointer string, n int) {
	for i, limb := range e.carry() {
		store(pointer, 5*n+i, limb, maxLimb)
	}
}
