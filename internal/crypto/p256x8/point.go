package p256x8

import (
	"crypto/ecdh"
	"crypto/rand"
	"math/big"
	"sync"
)

// A point is a point of the curve in each lane, whose coordinates are x/z² and y/z³.
type point struct{ x, y, z residue }

// A row is one lane of a point. Only saveRows writes one.
type row [16]uint64

// The lengths of the digits by which the key and the base point are multiplied. Each divides numberBits.
const keyBits, baseBits = 5, 10

// digits is a scalar in which a bit counts +1 if it is set, and -1 if not. However the
// bits are grouped, each digit is then odd. So no lane ever has to add the point at infinity.
type digits number

// digitsOf returns digits that are k or -k modulo n.
func digitsOf(k number, negate bool) (d digits) {
	if !k.odd() {
		k = k.plus(order)
	}
	// The bits of d stand for 2d - (2^260 - 1). So d is k with a one put before it, and its last bit dropped.
	above := uint64(1)
	for i := len(k) - 1; i >= 0; i-- {
		d[i], above = k[i]>>1|above<<(limbBits-1), k[i]&1
		if negate {
			d[i] ^= limbMask
		}
	}
	return d
}

// at returns the digit that begins at some bit: it is 2*index + 1, or the negative of that.
func (d *digits) at(place, bits uint) (index uint64, negative bool) {
	limb, shift := place/limbBits, place%limbBits
	word := d[limb] >> shift
	if shift+bits > limbBits {
		word |= d[limb+1] << (limbBits - shift)
	}
	flip := word>>(bits-1)&1 - 1
	return (word ^ flip) & (1<<(bits-1) - 1), flip != 0
}

// combine replaces v.sum, which is the key, with the sum of a multiple of the base point and one of the key.
func (v *Verifier) combine(ofBase, ofKey *[Lanes]digits) {
	v.sum.tabulate(v.multiples[:])
	table := baseMultiples()
	base, rows := &table.rows, inEveryLane(&table.start)
	v.sum.setRows(&rows)
	for place := uint(numberBits - keyBits); ; place -= keyBits {
		var negate mask
		for lane := range rows {
			index, negative := ofKey[lane].at(place, keyBits)
			rows[lane], negate = &v.multiples[index][lane], negate|maskIf(negative, lane)
		}
		addRows(&v.sum, &rows, negate)
		if negate = 0; place%baseBits == 0 {
			for lane := range rows {
				index, negative := ofBase[lane].at(place, baseBits)
				rows[lane], negate = &base[index], negate|maskIf(negative, lane)
			}
			addAffineRows(&v.sum, &rows, negate)
		}
		if place == 0 {
			addAffineRows(&v.sum, new(inEveryLane(&table.end)), allLanes)
			return
		}
		for range keyBits {
			double(&v.sum)
		}
	}
}

// equals returns the lanes in which two points are finite, and the same.
func (p *point) equals(q *point) mask {
	var x, y [2]residue
	for i, of := range [...][2]*point{{p, q}, {q, p}} {
		square(&y[i], &of[1].z)
		mul(&x[i], &y[i], &of[0].x)
		mul(&y[i], &y[i], &of[1].z)
		mul(&y[i], &y[i], &of[0].y)
	}
	return x[0].equals(&x[1]) & y[0].equals(&y[1]) &^ p.z.equals(zero) &^ q.z.equals(zero)
}

// setRows sets each lane of p to a row.
func (p *point) setRows(rows *[Lanes]*row) {
	for lane, r := range rows {
		p.x.set(lane, number(r[:]))
		p.y.set(lane, number(r[5:]))
		p.z.set(lane, number(r[10:]))
	}
}

func inEveryLane(r *row) [Lanes]*row { return [Lanes]*row{r, r, r, r, r, r, r, r} }

// tabulate sets row j of each lane to 2j+1 times p. It spoils p.
func (p *point) tabulate(table [][Lanes]row) {
	var saved [Lanes]row
	step, twice := rowsOf(&table[0]), rowsOf(&saved)
	saveRows(p, &step)
	double(p)
	saveRows(p, &twice)
	for j := 1; j < len(table); j, step = j+1, twice {
		addRows(p, &step, 0)
		saveRows(p, new(rowsOf(&table[j])))
	}
}

func rowsOf(lanes *[Lanes]row) (rows [Lanes]*row) {
	for lane := range rows {
		rows[lane] = &lanes[lane]
	}
	return rows
}

// A baseTable holds points whose z is 1.
type baseTable struct {
	rows [1 << (baseBits - 1)]row // G, 3G, 5G and so on
	// Every sum begins at start, which no signer knows, so none can bring about an exception on the way. The doublings make it end.
	start, end row
	sum        uint32
}

var baseMultiples = sync.OnceValue(func() *baseTable {
	start, _ := ecdh.P256().GenerateKey(rand.Reader) // the system's reader does not fail
	return newBaseTable(start.PublicKey())
})

func newBaseTable(start *ecdh.PublicKey) *baseTable {
	table, g := new(baseTable), point{*coordinate(curve.Gx), *coordinate(curve.Gy), *one}
	lanes := make([][Lanes]row, len(table.rows))
	g.tabulate(lanes)
	groups, to := make([]group, len(lanes)), []*row{}
	for j := range lanes {
		groups[j].sum.setRows(new(rowsOf(&lanes[j])))
		to = append(to, &table.rows[j])
	}
	xy := start.Bytes()[1:]
	begin := point{*coordinate(new(big.Int).SetBytes(xy[:32])), *coordinate(new(big.Int).SetBytes(xy[32:])), *one}
	end := begin
	for range numberBits - keyBits {
		double(&end)
	}
	groups, to = append(groups, group{sum: begin}, group{sum: end}), append(to, &table.start, &table.end)
	divide(groups)
	for j := range groups {
		var saved [Lanes]row
		saveRows(&groups[j].sum, new(rowsOf(&saved)))
		*to[j] = saved[0]
		stopUnless(saved[0] == saved[Lanes-1])
	}
	table.sum = table.freshSum()
	return table
}
