package main

var p256Kernels = []kernel{
	{"add", "out, a, b *residue", "sets out to a+b modulo p.", func() { loadResidue(second, 0).add(loadResidue(third, 0)).store(0, nistP) }},
	{"sub", "out, a, b *residue", "sets out to a-b modulo p.", func() { loadResidue(second, 0).sub(loadResidue(third, 0)).store(0, nistP) }},
	{"mul", "out, a, b *residue", "sets out to a*b/2^260 modulo p.", func() { loadResidue(second, 0).mul(loadResidue(third, 0)).store(0, nistP) }},
	{"square", "out, a *residue", "sets out to a*a/2^260 modulo p.", func() { loadResidue(second, 0).square().store(0, nistP) }},
	{"mulScalars", "out, a, b *residue", "sets out to a*b modulo n.", func() { loadResidue(second, 0).mulScalar(loadResidue(third, 0)).store(0, nistOrder) }},
	{"double", "p *point", "doubles p. If its Z is zero, it stays so.", doubleJacobian},
	{"addRows", "p *point, rows *[Lanes]*row, negate mask", "adds a row to each lane of p, or subtracts it. Z becomes zero if either's is, or if they have the same x.", addJacobianRows},
	{"addAffineRows", "p *point, rows *[Lanes]*row, negate mask", "is addRows for rows whose Z is 1.", addJacobianAffineRows},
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

func (r *rowReader) residue() residue {
	return residue(each(func(i int) *word { return r.limb(maxResidueLimb(i)) }))
}

// negateSome negates the lanes of the kernel's mask.
func (r residue) negateSome() residue {
	negative := r.negate()
	return residue(each(func(i int) *word { return choose(negative[i], r[i]) }))
}

func addJacobianRows() {
	var row rowReader
	x1, y1, z1 := loadJacobian()
	zz1 := z1.square().carry()
	x2, y2, z2 := row.residue(), row.residue(), row.residue()
	zz2, yz2, yz1 := z2.square().carry(), y2.mul(z1), y1.mul(z2).carry()
	yz2 = yz2.negateSome().carry()
	u := x1.mul(zz2).carry()
	run := x2.mul(zz1).sub(u).carry()
	s := yz1.mul(zz2).carry()
	rise := yz2.mul(zz1).sub(s).carry()
	storeChord(u, s, run, rise, z1.mul(z2).carry())
}

func addJacobianAffineRows() {
	var row rowReader
	x1, y1, z1 := loadJacobian()
	zz1 := z1.square().carry()
	x2, y2 := row.residue(), row.residue()
	yz2 := y2.mul(z1).negateSome().carry()
	run := x2.mul(zz1).sub(x1).carry()
	storeChord(x1, y1, run, yz2.mul(zz1).sub(y1).carry(), z1)
}

// storeChord stores the sum of the points (u, s, z) and (u+run, s+rise, z).
func storeChord(u, s, run, rise, z residue) {
	run2 := run.square().carry()
	z = z.mul(run)
	run3, v := run.mul(run2).carry(), u.mul(run2)
	x := rise.square().sub(run3.add(v.shiftLeft(1)))
	z.store(2, nistP)
	v = v.sub(x).carry()
	s = s.mul(run3)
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
