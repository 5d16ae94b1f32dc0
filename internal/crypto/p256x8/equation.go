package p256x8

import (
	"crypto/rand"
	"encoding/binary"

	"kestrel.example/kestrel/internal/crypto/pippenger"
)

// minEquationClaims is the number below which separate verdicts are quicker than an equation.
const minEquationClaims = 3 * Lanes

// An equation checks many claims whose hints give their R. It multiplies each one's equation by a random z of 128 bits, and adds them up:
//
//	Σ zR - Σ (zr/s)Q - (Σ ze/s)G = 0
//
// Every R and Q is first shown to be on the curve, whose order is prime. So if R is not (e/s)G + (r/s)Q for some claim, this
// holds for at most one of that claim's 2^128 values of z. If it does hold, the claims are true, since the x of each R is r.
//
// The formulas have no point at infinity, so each sum begins at a point that no signer knows. An exception is then as
// unlikely as a guess of a key. If one comes all the same, the last Z is zero, and the equation does not hold.
type equation struct {
	// The fields down to rows are each a whole number of cache lines, and the allocator aligns the first.
	running, total, runningStart, totalStart point
	atLeast                                  [pippenger.MaxDigit + 1]point
	windows                                  [pippenger.MaxWords][Lanes]row
	rows                                     [pippenger.MaxTerms]row // Q and R of the first claim, then those of the second, and so on

	digits pippenger.Scalars
	random [maxClaims * pippenger.CoefficientBytes]byte
	zeros  map[*pippenger.Layout]*point // the sum of no terms
	uses   uint
}

func newEquation() *equation {
	e := &equation{zeros: map[*pippenger.Layout]*point{}}
	e.runningStart.setRows(new(inEveryLane(&baseMultiples().start)))
	e.totalStart.setRows(new(inEveryLane(&baseMultiples().end)))
	return e
}

// holds reports whether the groups' claims are all true, and their hints right. It spoils the groups.
func (e *equation) holds(groups []group) bool {
	l := pippenger.LayoutFor(len(groups) * Lanes)
	if !e.takePoints(groups) {
		return false
	}
	rand.Read(e.random[:len(groups)*Lanes*pippenger.CoefficientBytes])
	if e.zeros[l] == nil {
		e.digits.Sum(e, l, 0)
		e.zeros[l] = new(e.total)
	}
	e.digits.Sum(e, l, e.weigh(l, groups))
	return e.total.equals(e.zeros[l]) == allLanes
}

// takePoints reports whether all are sound.
func (e *equation) takePoints(groups []group) bool {
	for i := range groups {
		g := &groups[i]
		mul(&g.sum.x, &g.r, toMontgomery)
		mul(&g.sum.y, &g.sum.y, toMontgomery)
		if g.sum.z = *one; g.sound&g.onCurve(&g.sum) != allLanes {
			return false
		}
		for term, p := range [...]*point{&g.key, &g.sum} {
			var rows [Lanes]*row
			for lane := range rows {
				rows[lane] = &e.rows[2*(i*Lanes+lane)+term]
			}
			saveRows(p, &rows)
		}
	}
	return true
}

// weigh sets the digits of all terms from the random bytes, adds the term of the base point, and returns the number of terms.
func (e *equation) weigh(l *pippenger.Layout, groups []group) (terms int) {
	// The random bytes are the digits of z as they stand, so -z is the bias less their number.
	offset := order.plus(numberOfWords(l.Bias.W0, l.Bias.W1, 0, 0))
	var ofBase number
	for i := range groups {
		g := &groups[i]
		for lane := range Lanes {
			random := e.random[(i*Lanes+lane)*pippenger.CoefficientBytes:]
			biased := pippenger.Number{W0: binary.LittleEndian.Uint64(random), W1: binary.LittleEndian.Uint64(random[8:])}
			e.digits.Set(l, 2*(i*Lanes+lane)+1, biased)
			negative, _ := offset.minus(numberOfWords(biased.W0, biased.W1, 0, 0))
			g.t.set(lane, negative)
		}
		mulScalars(&g.t, &g.t, &g.s)
		mulScalars(&g.r, &g.r, &g.t)
		mulScalars(&g.e, &g.e, &g.t)
		for lane := range Lanes {
			ofKey := g.r.get(lane).modulo(order)
			if g.otherRoot.has(lane) {
				ofKey, _ = order.minus(ofKey)
			}
			e.setDigits(l, 2*(i*Lanes+lane), ofKey)
			ofBase = ofBase.plus(g.e.get(lane)).modulo(order)
		}
	}
	// G takes the place of the key in one more claim, whose R counts no times.
	base := 2 * len(groups) * Lanes
	e.rows[base], e.rows[base+1] = baseMultiples().rows[0], baseMultiples().rows[0]
	e.setDigits(l, base, ofBase)
	e.digits.Set(l, base+1, l.Bias)
	return base + 2
}

// setDigits takes a scalar that is at most n. The digits reach only about 2^255 on either side of zero, so it may take n less.
func (e *equation) setDigits(l *pippenger.Layout, term int, k number) {
	k = k.plus(numberOfWords(l.Bias.W0, l.Bias.W1, l.Bias.W2, l.Bias.W3))
	if less, negative := k.minus(order); !negative {
		k = less
	}
	w0, w1, w2, w3 := k.words()
	e.digits.Set(l, term, pippenger.Number{W0: w0, W1: w1, W2: w2, W3: w3})
}

// The other methods make an equation a [pippenger.Curve].

func (e *equation) Restart() { e.running, e.total = e.runningStart, e.totalStart }

func (e *equation) AddTerms(order *pippenger.Order, from, to int) {
	var rows [Lanes]*row
	for step := from; step < to; step++ {
		negate := pippenger.Rows(&rows, &e.rows, order, step)
		addAffineRows(&e.running, &rows, mask(negate))
	}
}

func (e *equation) Note(digit, lane int) {
	lane &= Lanes - 1 // which spares the checks of bounds
	p, from := &e.atLeast[digit], &e.running
	for i := range p.x {
		p.x[i][lane], p.y[i][lane], p.z[i][lane] = from.x[i][lane], from.y[i][lane], from.z[i][lane]
	}
}

func (e *equation) KeepWindows(word, largest int) {
	rows := rowsOf(&e.windows[word])
	for d := 1; d <= largest; d++ {
		saveRows(&e.atLeast[d], &rows)
		addRows(&e.total, &rows, 0)
	}
	saveRows(&e.total, &rows)
}

func (e *equation) ShiftIn(bits uint, word, lane int) {
	for range bits {
		double(&e.total)
	}
	addRows(&e.total, new(inEveryLane(&e.windows[word][lane])), 0)
}
