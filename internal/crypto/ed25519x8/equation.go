package ed25519x8

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"kestrel.example/kestrel/internal/crypto/pippenger"
)

const (
	// MinEquationClaims is the number below which a [Verifier] is quicker than an [Equation].
	MinEquationClaims = 48
	// MaxEquationClaims is the most that an equation holds.
	MaxEquationClaims = pippenger.MaxClaims

	// AddClaims is how many claims [Equation.Add] decodes side by side.
	AddClaims = 2 * Lanes

	coefficientBytes = pippenger.CoefficientBytes
)

// An Equation checks many claims at once. It multiplies each one's equation by a random z of 128 bits, and adds them up:
//
//	8((Σ zs)B - Σ zR - Σ (zk)A) = 0
//
// That holds for any z if all the claims are true. The factor 8 puts each claim's error in a group of
// prime order, so if one is false it holds for at most one of that claim's 2^128 values of z.
// They are drawn when the claims can no longer change, and used once, so it does no harm if timing reveals them.
//
// Its zero value is empty, and is for one goroutine at a time. It takes a megabyte.
type Equation struct {
	// The fields down to sums are each a whole number of cache lines, and the allocator aligns the first.
	readers [2]reader
	scalars [MaxEquationClaims / Lanes]struct{ k, s wides }
	sums
	digits pippenger.Scalars
	random [MaxEquationClaims * coefficientBytes]byte

	claims    int  // counting empty lanes
	malformed bool // a claim has a point off the curve, or an s that is too large
	uses      uint
}

// Len returns how many of the [MaxEquationClaims] are taken up.
func (e *Equation) Len() int { return e.claims }

// Add decodes claims, which is two fifths of the work unless they have hints, and leaves them theirs.
// Each call takes up a multiple of eight of the [MaxEquationClaims].
func (e *Equation) Add(claims []Claim) {
	if e.claims == 0 && len(claims) > 0 {
		if e.uses++; e.uses%selfTestEquations == 1 {
			e.selfTest()
		}
	}
	for some := range slices.Chunk(claims, AddClaims) {
		e.add(some)
	}
}

func (e *Equation) add(claims []Claim) {
	readers := e.readers[:(len(claims)+Lanes-1)/Lanes]
	var sound [len(e.readers)]mask
	decoders := make([]*decoder, 0, len(e.readers))
	for i := range readers {
		r := &readers[i]
		r.load(claims[i*Lanes:])
		hash(&r.digest, &r.hashed)
		sound[i], decoders = r.reduce(), append(decoders, &r.decoder)
	}
	findRoots(claims, decoders...)
	for i := range readers {
		r := &readers[i]
		sound[i] &= r.decoder.place(&r.points, [2]mask{^r.odd[0], ^r.odd[1]})
		e.malformed = e.malformed || sound[i] != allLanes
		e.keep(r)
	}
}

func (e *Equation) keep(r *reader) {
	kept := &e.scalars[e.claims/Lanes]
	kept.k, kept.s = r.k, r.s
	for i := range r.points {
		var rows [Lanes]*row
		for lane := range rows {
			rows[lane] = &e.rows[2*(e.claims+lane)+i]
		}
		saveRows(&r.points[i], &rows)
	}
	e.claims += Lanes
}

// Holds reports whether all the claims that have been added are true, and empties the equation.
func (e *Equation) Holds() bool {
	claims, malformed := e.claims, e.malformed
	e.claims, e.malformed = 0, false
	if malformed {
		return false
	}
	rand.Read(e.random[:claims*coefficientBytes])
	l := pippenger.LayoutFor(claims)
	e.sum(l, e.weigh(l, claims))
	return e.total.hasSmallOrder() == allLanes
}

// weigh sets the digits of all terms from the random bytes, adds the terms of the base point, and returns the number of terms.
func (e *Equation) weigh(l *pippenger.Layout, claims int) (terms int) {
	// The random bytes are the digits of z as they stand, so z is their number less the bias.
	offset := order.add(wide{w0: l.Bias.W0, w1: l.Bias.W1}.negate())
	var z, zk, zs wides
	for first := 0; first < claims; first += Lanes {
		for lane := range Lanes {
			random := e.random[(first+lane)*coefficientBytes:]
			biased := wide{w0: binary.LittleEndian.Uint64(random), w1: binary.LittleEndian.Uint64(random[8:])}
			z.set(lane, biased.add(offset))
			e.digits.Set(l, 2*(first+lane)+1, biased.number())
		}
		kept := &e.scalars[first/Lanes]
		mulAddScalars(&zk, &z, &kept.k, zeros)
		mulAddScalars(&zs, &z, &kept.s, &zs)
		e.setDigits(l, first, &zk)
	}
	// Each lane has its own part of Σ zs. So B takes the place of A in eight more claims, whose R counts no times.
	e.setDigits(l, claims, &zs)
	for a := 2 * claims; a < 2*(claims+Lanes); a += 2 {
		e.rows[a], e.rows[a+1] = baseMultiples().rows[0][1], baseMultiples().rows[0][0]
		e.digits.Set(l, a+1, l.Bias)
	}
	return 2 * (claims + Lanes)
}

// setDigits takes the scalars of eight claims' A, which must be below 2^254.
func (e *Equation) setDigits(l *pippenger.Layout, first int, scalars *wides) {
	for lane := range Lanes {
		e.digits.Set(l, 2*(first+lane), scalars.get(lane).add(biasOf(l)).number())
	}
}

func biasOf(l *pippenger.Layout) wide { return wide{l.Bias.W0, l.Bias.W1, l.Bias.W2, l.Bias.W3} }

func (a wide) number() pippenger.Number {
	return pippenger.Number{W0: a.w0, W1: a.w1, W2: a.w2, W3: a.w3}
}

// sum sets every lane of e.total to the sum of the terms.
func (e *Equation) sum(l *pippenger.Layout, terms int) { e.digits.Sum(&e.sums, l, terms) }

// sums is a [pippenger.Curve].
type sums struct {
	running, total point
	atLeast        [pippenger.MaxDigit + 1]point
	windows        [pippenger.MaxWords][Lanes]row
	rows           [pippenger.MaxTerms]row // -A and -R of the first claim, then those of the second, and so on
}

func (s *sums) Restart() {
	s.running.setIdentity()
	s.total.setIdentity()
}

func (s *sums) AddTerms(order *pippenger.Order, from, to int) {
	var rows [Lanes]*row
	for step := from; step < to; step++ {
		negate := pippenger.Rows(&rows, &s.rows, order, step)
		addAffineRows(&s.running, &rows, mask(negate))
	}
}

func (s *sums) Note(digit, lane int) {
	lane &= Lanes - 1 // which spares the checks of bounds
	p, from := &s.atLeast[digit], &s.running
	for i := range p.e {
		p.e[i][lane], p.f[i][lane], p.g[i][lane], p.h[i][lane] = from.e[i][lane], from.f[i][lane], from.g[i][lane], from.h[i][lane]
	}
}

func (s *sums) KeepWindows(word, largest int) {
	rows := rowsOf(&s.windows[word])
	for d := 1; d <= largest; d++ {
		saveRows(&s.atLeast[d], &rows)
		addRows(&s.total, &rows, 0)
	}
	saveRows(&s.total, &rows)
}

func (s *sums) ShiftIn(bits uint, word, lane int) {
	for range bits {
		double(&s.total)
	}
	r := &s.windows[word][lane]
	addRows(&s.total, &[Lanes]*row{r, r, r, r, r, r, r, r}, 0)
}
