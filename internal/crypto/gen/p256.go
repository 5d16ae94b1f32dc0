package main

var p256Kernels = []kernel{
	{"add", "out, a, b *residue", "sets out to a+b modulo p.", func() { loadResidue(second, 0).add(loadResidue(third, 0)).store(0, nistP) }},
	{"sub", "out, a, b *residue", "sets out to a-b modulo p.", func() { loadResidue(second, 0).sub(loadResidue(third, 0)).store(0, nistP) }},
	{"mul", "out, a, b *residue", "sets out to a*b/2^260 modulo p.", func() { loadResidue(second, 0).mul(loadResidue(third, 0)).store(0, nistP) }},
	{"mulScalars", "out, a, b *residue", "sets out to a*b modulo n.", func() { loadResidue(second, 0).mulScalar(loadResidue(third, 0)).store(0, nistOrder) }},
	{"double", "p *point", "doubles p. If its Z is zero, it stays so.", doubleJacobian},
	{"addRows", "p *point, rows *[Lanes]*row, negate mask", "adds a row to each lane of p, or subtracts it. Z becomes zero if either's is, or if they have the same x.", addJacobianRows},
	{"saveRows", "p *point, rows *[Lanes]*row", "writes each lane of p to a row.", saveJacobianRows},
}

// A point of P-256 has x = X/Z² and y = Y/Z³.
func loadJacobian() (x, y, z residue) {
	return loadResidue(first, 0), loadResidue(first, 1), loadResidue(first, 2)
}

// Neighbouring products in these formulas do not depend on each other, where that is possible, so that the processor can overlap them.

func doubleJacobian() {
	x, y, z := loadJacobian()
	zz, yy := z.square(), y.square()
	difference, sum := x.sub(zz).carry(), x.add(zz).carry()
	yy = yy.carry()
	slope := difference.mul(sum)
	xyy := x.mul(yy).shiftLeft(2)
	slope = slope.shiftLeft(1).add(slope).carry()
	yz := y.mul(z)
	x = slope.square().sub(xyy.shiftLeft(1))
	yz.shiftLeft(1).store(2, nistP)
	run := xyy.sub(x).carry()
	yyyy := yy.square()
	y = slope.mul(run).sub(yyyy.shiftLeft(3))
	x.store(0, nistP)
	y.store(1, nistP)
}

func addJacobianRows() {
	var row rowReader
	next := func() residue { return residue(each(func(i int) *word { return row.limb(maxResidueLimb(i)) })) }
	x1, y1, z1 := loadJacobian()
	zz1 := z1.square().carry()
	x2, y2, z2 := next(), next(), next()
	zz2, yz2, yz1 := z2.square().carry(), y2.mul(z1), y1.mul(z2).carry()
	negative := yz2.negate()
	yz2 = residue(each(func(i int) *word { return choose(negative[i], yz2[i]) })).carry()
	u := x1.mul(zz2).carry()
	run := x2.mul(zz1).sub(u).carry()
	s := yz1.mul(zz2).carry()
	rise := yz2.mul(zz1).sub(s).carry()
	run2, zz := run.square().carry(), z1.mul(z2).carry()
	run3, v := run.mul(run2).carry(), u.mul(run2)
	x := rise.square().sub(run3.add(v.shiftLeft(1)))
	z := zz.mul(run)
	v = v.sub(x).carry()
	s = s.mul(run3)
	z.store(2, nistP)
	y := rise.mul(v).sub(s)
	x.store(0, nistP)
	y.store(1, nistP)
}

func saveJacobianRows() {
	var row rowWriter
	for i := range 15 {
		row.limb(load(first, i, maxResidueLimb(i%5)), maxResidueLimb(i%5))
	}
	row.limb(constant(number(0)), number(0))
}
