package main

import "math/big"

var ed25519Kernels = []kernel{
	{"add", "out, a, b *element", "sets out to a+b.", func() { loadElement(second, 0).add(loadElement(third, 0)).store(first, 0) }},
	{"sub", "out, a, b *element", "sets out to a-b.", func() { loadElement(second, 0).sub(loadElement(third, 0)).store(first, 0) }},
	{"mul", "out, a, b *element", "sets out to a*b.", func() { loadElement(second, 0).mul(loadElement(third, 0)).store(first, 0) }},
	{"squareBoth", "out, a *pair", "squares two elements, which keeps the multipliers busier than one would.", func() {
		a, b := loadElement(second, 0).square(), loadElement(second, 1).square()
		a.store(first, 0)
		b.store(first, 1)
	}},
	{"choose", "out, a, b *element, lanes mask", "sets out to a in some lanes, and to b in the others.", func() {
		chooseElement(loadElement(second, 0), loadElement(third, 0)).store(first, 0)
	}},
	{"double", "p *point", "doubles p.", double},
	{"addRows", "p *point, rows *[Lanes]*row, negate mask", "adds a row to each lane of p, or subtracts it.", func() { addRows(false) }},
	{"addAffineRows", "p *point, rows *[Lanes]*row, negate mask", "is addRows for rows whose Z is 1.", func() { addRows(true) }},
	{"saveRows", "p *point, rows *[Lanes]*row", "writes each lane of p to a row.", saveRows},
	{"hash", "out *[2]wides, in *[3]wides", "sets out to the SHA-512 of 96 bytes.", hash},
	{"mulAddScalars", "out, a, b, c *wides", "sets out to a*b+c modulo L. The result is below 2^254, and zero comes out as L.", mulAddScalars},
	{"euclid", "r, t *[2]wides", "takes up to ten steps of Euclid's algorithm on r, and does the same to t.", euclid},
}

// A point is kept as two fractions, x = e/g and y = h/f. Its extended coordinates are X = ef, Y = gh, Z = fg
// and T = eh, and each formula works out only those that it needs. The formulas are those of Hisil, Wong, Carter and
// Dawson, "Twisted Edwards Curves Revisited". On this curve they have no exceptions, not even for points of small order.
func loadPoint() (e, f, g, h element) {
	return loadElement(first, 0), loadElement(first, 1), loadElement(first, 2), loadElement(first, 3)
}

func double() {
	e, f, g, h := loadPoint()
	x, y, z := e.mul(f), g.mul(h), f.mul(g)
	sum := x.add(y).carry()
	x, y = x.carry(), y.carry()
	xx := x.square()
	z = z.carry()
	yy := y.square()
	zz := z.square()
	g, h = yy.sub(xx), yy.add(xx)
	g.store(first, 2)
	h.store(first, 3)
	ss := sum.square()
	zz.add(zz).sub(g).store(first, 1)
	ss.sub(h).store(first, 0)
}

// A row holds Y+X, Y-X, 2dT and 2Z. Negating it exchanges the first two, and negates the product with the third.
func addRows(affine bool) {
	var row rowReader
	e, f, g, h := loadPoint()
	sum2, difference2 := row.next(), row.next()
	sum2, difference2 = chooseElement(difference2, sum2), chooseElement(sum2, difference2)
	z := f.mul(g)
	x, y := e.mul(f), g.mul(h)
	t2 := row.next()
	t := e.mul(h)
	t = chooseElement(t.negate(), t)
	sum, difference := y.add(x).carry(), y.sub(x).carry()
	d := z.add(z)
	if !affine {
		d = z.carry().mul(row.next())
	}
	c := t.carry().mul(t2)
	b := sum.mul(sum2)
	d.sub(c).store(first, 1)
	a := difference.mul(difference2)
	d.add(c).store(first, 2)
	b.sub(a).store(first, 0)
	b.add(a).store(first, 3)
}

func saveRows() {
	d := times(number(-121665), new(big.Int).ModInverse(number(121666), p))
	twiceD := each(func(i int) *word { return constant(limbOf(new(big.Int).Mod(plus(d, d), p), i, 51)) })
	var row rowWriter
	e, f, g, h := loadPoint()
	t, x, y := e.mul(h), e.mul(f), g.mul(h)
	t = t.carry().mul(twiceD)
	row.put(y.add(x))
	row.put(y.sub(x))
	z := f.mul(g)
	row.put(t)
	row.put(z.add(z))
}
