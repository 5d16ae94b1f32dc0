package ed25519x8

// A point is a point of the curve -x² + y² = 1 + dx²y² in each lane, with x = e/g and y = h/f.
type point struct{ e, f, g, h element }

// A row is one lane of a point, in the form in which it is quickest to add. Only saveRows writes one.
type row [20]uint64

func (p *point) setIdentity() { p.e, p.f, p.g, p.h = *zero, *one, *one, *one }

// isIdentity spoils p. No point has a denominator of zero, but memory that was wiped does.
func (p *point) isIdentity() mask {
	sub(&p.h, &p.h, &p.f)
	return p.e.isZero() & p.h.isZero() &^ p.f.isZero() &^ p.g.isZero()
}

// A decoder finds two points in each lane from their encodings. As ZIP-215 requires,
// it takes a y that is not below p, and an x of zero with either sign.
type decoder struct {
	y, u, v pair
	ladder  ladder
	exist   mask // the lanes in which both points do
	_       [cacheLine - 1]byte
}

// decode returns the lanes in which both points exist. It takes their y from d.y,
// and odd says in which lanes each x is to be odd. The points have denominators of 1.
func (d *decoder) decode(points *[2]point, odd [2]mask) mask {
	d.begin()
	raise(&d.ladder)
	d.finish()
	return d.place(points, odd)
}

// begin is the part of decode before the power. x² = u/v. If that has a root, then u(uv)^((p-5)/8) is a root of either it or its negative.
func (d *decoder) begin() {
	squareBoth(&d.u, &d.y)
	for i := range d.u {
		mul(&d.v[i], &d.u[i], curveD)
		add(&d.v[i], &d.v[i], one)
		sub(&d.u[i], &d.u[i], one)
	}
	d.ladder[base].mul(&d.u, &d.v)
}

// finish follows the power, and leaves a root for each point in its place.
func (d *decoder) finish() {
	roots, vxx, t := &d.ladder[raised], &d.ladder[tempS], &d.ladder[tempT][0]
	roots.mul(roots, &d.u)
	squareBoth(vxx, roots)
	vxx.mul(vxx, &d.v)

	d.exist = allLanes
	for i := range roots {
		x := &roots[i]
		sub(t, &vxx[i], &d.u[i])
		isRoot := t.isZero()
		add(t, &vxx[i], &d.u[i])
		d.exist &= isRoot | t.isZero()
		mul(t, x, rootOfMinusOne)
		choose(x, x, t, isRoot)
	}
}

// place is the end of decode, which gives each root its sign.
func (d *decoder) place(points *[2]point, odd [2]mask) mask {
	for i := range points {
		p, x, t := &points[i], &d.ladder[raised][i], &d.ladder[tempT][0]
		_, isOdd := x.inspect()
		sub(t, zero, x)
		choose(&p.e, t, x, isOdd^odd[i])
		p.f, p.g, p.h = *one, *one, d.y[i]
	}
	return d.exist
}

// tabulate sets row j of each lane to j times p, whose denominators must be 1. It spoils p, and leaves row 0 alone.
func (p *point) tabulate(table [][Lanes]row) {
	once := rowsOf(&table[1])
	saveRows(p, &once)
	for j := 2; j < len(table); j++ {
		addAffineRows(p, &once, 0)
		rows := rowsOf(&table[j])
		saveRows(p, &rows)
	}
}

func rowsOf(lanes *[Lanes]row) (rows [Lanes]*row) {
	for lane := range rows {
		rows[lane] = &lanes[lane]
	}
	return rows
}

// divide makes p's denominators 1. The inverse of a is a^(p-2), and p-2 is 8(p-5)/8 + 3.
func (p *point) divide() {
	w := ladder{base: {p.g, p.f}}
	raise(&w)
	inverse := &w[raised]
	squareBoth(inverse, inverse)
	for range 2 {
		squareBoth(inverse, inverse)
		inverse.mul(inverse, &w[base])
	}
	mul(&p.e, &p.e, &inverse[0])
	mul(&p.h, &p.h, &inverse[1])
	p.f, p.g = *one, *one
}
