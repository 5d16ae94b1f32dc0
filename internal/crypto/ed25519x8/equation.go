package ed25519x8

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
)

const (
	// MinEquationClaims is the number below which a [Verifier] is quicker than an [Equation].
	MinEquationClaims = 48
	// MaxEquationClaims keeps an equation's points in the second-level cache.
	MaxEquationClaims = 2048

	// AddClaims is how many claims [Equation.Add] decodes side by side.
	AddClaims = 2 * Lanes

	maxDigit = 128
	// coefficientBytes is the length of each claim's random coefficient.
	coefficientBytes = 16
	// maxTerms allows for the A and R of each claim, and as many again as eight claims have for the base point.
	maxTerms = 2 * (MaxEquationClaims + Lanes)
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
	// The fields down to rows are each a whole number of cache lines, and the allocator aligns the first.
	readers        [2]reader
	running, total point
	atLeast        [maxDigit + 1]point // see addWindows
	scalars        [MaxEquationClaims / Lanes]struct{ k, s wides }

	// The sum has a term for each point: -A and -R of the first claim, then those of the second, and so on.
	rows   [maxTerms]row
	digits [maxWords][maxTerms]uint64 // of its scalar; see layout
	order  [Lanes][maxTerms]uint16    // see sort
	random [MaxEquationClaims * coefficientBytes]byte

	claims    int  // counting empty lanes
	malformed bool // a claim has a point off the curve, or an s that is too large
	uses      uint
}

// Len returns how many of the [MaxEquationClaims] are taken up.
func (e *Equation) Len() int { return e.claims }

// Add decodes claims, which is two fifths of the work. Each call takes up a multiple of eight of the [MaxEquationClaims].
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
	var odd [len(e.readers)][2]mask
	var sound [len(e.readers)]mask
	var ladders [len(e.readers)]*ladder
	for i := range readers {
		r := &readers[i]
		r.load(claims[i*Lanes:])
		hash(&r.digest, &r.hashed)
		odd[i], sound[i] = r.split()
		r.decoder.begin()
		ladders[i] = &r.decoder.ladder
	}
	raise(ladders[:len(readers)]...)
	for i := range readers {
		r := &readers[i]
		sound[i] &= r.decoder.finish(&r.points, [2]mask{^odd[i][0], ^odd[i][1]})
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
	l := layoutFor(claims)
	e.sum(l, e.weigh(l, claims))
	return e.total.hasSmallOrder() == allLanes
}

// weigh sets the digits of all terms from the random bytes, adds the terms of the base point, and returns the number of terms.
func (e *Equation) weigh(l *layout, claims int) (terms int) {
	// The random bytes are the digits of z as they stand, so z is their number less the bias.
	offset := order.add(wide{w0: l.bias.w0, w1: l.bias.w1}.negate())
	var z, zk, zs wides
	for first := 0; first < claims; first += Lanes {
		for lane := range Lanes {
			random := e.random[(first+lane)*coefficientBytes:]
			biased := wide{w0: binary.LittleEndian.Uint64(random), w1: binary.LittleEndian.Uint64(random[8:])}
			z.set(lane, biased.add(offset))
			e.setTerm(2*(first+lane)+1, biased, l.bits[:l.shortWords])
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
		e.setTerm(a+1, l.bias, l.bits[:l.shortWords])
	}
	return 2 * (claims + Lanes)
}

// setDigits takes the scalars of eight claims' A, which must be below 2^254.
func (e *Equation) setDigits(l *layout, first int, scalars *wides) {
	for lane := range Lanes {
		e.setTerm(2*(first+lane), scalars.get(lane).add(l.bias), l.bits)
	}
}

// setTerm cuts a term's scalar into words, once the bias has been added. What a word has above its eight digits is never read.
func (e *Equation) setTerm(term int, n wide, words []uint) {
	for word, bits := range words {
		e.digits[word][term] = n.w0
		down, up := Lanes*bits, 64-Lanes*bits
		n = wide{n.w0>>down | n.w1<<up, n.w1>>down | n.w2<<up, n.w2>>down | n.w3<<up, n.w3 >> down}
	}
}

// sum sets every lane of e.total to the sum of the terms, by Pippenger's method. A window is
// one place of all the scalars' digits. Each lane takes every eighth window, and then the windows are added up.
func (e *Equation) sum(l *layout, terms int) {
	var sums [maxWords][Lanes]row
	for word, bits := range l.bits {
		stride := 1
		if word >= l.shortWords { // no R has these digits
			stride = 2
		}
		e.total.setIdentity()
		e.addWindows(e.digits[word][:terms], stride, bits)
		saveRows(&e.total, new(rowsOf(&sums[word])))
	}
	e.total.setIdentity()
	for word, bits := range slices.Backward(l.bits) {
		for lane := Lanes - 1; lane >= 0; lane-- {
			for range bits {
				double(&e.total)
			}
			r := &sums[word][lane]
			addRows(&e.total, &[Lanes]*row{r, r, r, r, r, r, r, r}, 0)
		}
	}
}

// addWindows adds eight windows to e.total, one to each lane.
//
// A lane adds up the points in order of their digits' size, the largest first. On the way it notes, for each d, the sum
// of those whose digit is at least d. A point with digit d is in d of those sums, so together they are the window's.
func (e *Equation) addWindows(digits []uint64, stride int, bits uint) {
	largest := 1 << (bits - 1)
	var ends [Lanes][maxDigit + 1]uint16
	var digit [Lanes]int // the size whose end comes next
	for lane := range ends {
		sort(&e.order[lane], &ends[lane], digits, stride, bits, bits*uint(lane))
		digit[lane] = largest
	}
	e.running.setIdentity()
	var rows [Lanes]*row
	for step := 0; ; {
		pause := maxTerms
		for lane := range digit {
			for ; digit[lane] > 0 && int(ends[lane][digit[lane]]) == step; digit[lane]-- {
				e.atLeast[digit[lane]].copyLane(&e.running, lane)
			}
			if digit[lane] > 0 {
				pause = min(pause, int(ends[lane][digit[lane]]))
			}
		}
		if pause == maxTerms {
			break
		}
		for ; step < pause; step++ {
			var negate mask
			for lane := range rows {
				term := e.order[lane][step]
				rows[lane] = &e.rows[term>>1]
				negate |= mask(term&1) << lane
			}
			addAffineRows(&e.running, &rows, negate)
		}
	}
	var saved [Lanes]row
	rows = rowsOf(&saved)
	for d := 1; d <= largest; d++ {
		saveRows(&e.atLeast[d], &rows)
		addRows(&e.total, &rows, 0)
	}
}

// sort lists one window's terms in order, from the largest digit to the smallest. An entry is twice the term's
// number, and one more if its digit is negative. It sets each ends[d] to how many have a digit of size d or more.
func sort(order *[maxTerms]uint16, ends *[maxDigit + 1]uint16, digits []uint64, stride int, bits, shift uint) {
	shift, sign, all := shift&63, (bits-1)&7, uint8(1<<bits-1)
	var next [256]uint16 // for each digit, first how many terms have it, and then where the next of them goes
	for term := 0; term < len(digits); term += stride {
		next[uint8(digits[term]>>shift)&all]++
	}
	var end uint16
	for zero, d := 1<<sign, 1<<sign; d >= 0; d-- {
		next[zero-d], end = end, end+next[zero-d]
		if d > 0 && d < zero {
			next[zero+d], end = end, end+next[zero+d]
		}
		ends[d] = end
	}
	for term := 0; term < len(digits); term += stride {
		digit := uint8(digits[term]>>shift) & all
		order[next[digit]] = uint16(2*term) | uint16(digit>>sign^1)
		next[digit]++
	}
}

func (p *point) copyLane(from *point, lane int) {
	lane &= Lanes - 1 // which spares the checks of bounds
	for i := range p.e {
		p.e[i][lane], p.f[i][lane], p.g[i][lane], p.h[i][lane] = from.e[i][lane], from.f[i][lane], from.g[i][lane], from.h[i][lane]
	}
}
