package ed25519x8

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
)

const (
	// MinEquationClaims is the number below which a [Verifier] is quicker than an [Equation].
	MinEquationClaims = 128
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
	digits [32 / Lanes][maxTerms]uint64 // of its scalar, in base 256 and with 128 added to each
	order  [Lanes][maxTerms]uint16      // see sort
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
	e.sum(e.weigh(claims))
	return e.total.hasSmallOrder() == allLanes
}

// weigh sets the digits of all terms from the random bytes, adds the terms of the base point, and returns the number of terms.
func (e *Equation) weigh(claims int) (terms int) {
	// The random bytes are the digits of z as they stand, so z is their number less the 128 in each.
	offset := order.add(wide{w0: halves, w1: halves}.negate())
	var z, zk, zs wides
	for first := 0; first < claims; first += Lanes {
		for lane := range Lanes {
			random := e.random[(first+lane)*coefficientBytes:]
			low, high := binary.LittleEndian.Uint64(random), binary.LittleEndian.Uint64(random[8:])
			z.set(lane, wide{w0: low, w1: high}.add(offset))
			r := 2*(first+lane) + 1
			e.digits[0][r], e.digits[1][r] = low, high
		}
		kept := &e.scalars[first/Lanes]
		mulAddScalars(&zk, &z, &kept.k, zeros)
		mulAddScalars(&zs, &z, &kept.s, &zs)
		e.setDigits(first, &zk)
	}
	// Each lane has its own part of Σ zs. So B takes the place of A in eight more claims, whose R counts no times.
	e.setDigits(claims, &zs)
	for a := 2 * claims; a < 2*(claims+Lanes); a += 2 {
		e.rows[a], e.rows[a+1] = baseMultiples().rows[0][1], baseMultiples().rows[0][0]
		e.digits[0][a+1], e.digits[1][a+1] = halves, halves
	}
	return 2 * (claims + Lanes)
}

// setDigits takes the scalars of eight claims' A, which must be below 2^254.
func (e *Equation) setDigits(first int, scalars *wides) {
	for lane := range Lanes {
		n, a := scalars.get(lane).add(wide{halves, halves, halves, halves}), 2*(first+lane)
		e.digits[0][a], e.digits[1][a], e.digits[2][a], e.digits[3][a] = n.w0, n.w1, n.w2, n.w3
	}
}

// sum sets every lane of e.total to the sum of the terms, by Pippenger's method. A window is
// one place of all the scalars' digits. Each lane takes every eighth window, and then the lanes are added up.
func (e *Equation) sum(terms int) {
	e.total.setIdentity()
	for word := len(e.digits) - 1; word >= 0; word-- {
		stride := 1
		if word >= coefficientBytes/Lanes { // no R has these digits
			stride = 2
		}
		e.addWindows(e.digits[word][:terms], stride)
		for i := 0; i < 8*Lanes && word > 0; i++ {
			double(&e.total)
		}
	}
	var sums [Lanes]row
	rows := rowsOf(&sums)
	saveRows(&e.total, &rows)
	e.total.setIdentity()
	for lane := Lanes - 1; lane >= 0; lane-- {
		for range 8 {
			double(&e.total)
		}
		for i := range rows {
			rows[i] = &sums[lane]
		}
		addRows(&e.total, &rows, 0)
	}
}

// addWindows adds eight windows to e.total, one to each lane.
//
// A lane adds up the points in order of their digits' size, the largest first. On the way it notes, for each d, the sum
// of those whose digit is at least d. A point with digit d is in d of those sums, so together they are the window's.
func (e *Equation) addWindows(digits []uint64, stride int) {
	var ends [Lanes][maxDigit + 1]uint16
	var digit [Lanes]int // the size whose end comes next
	for lane := range ends {
		sort(&e.order[lane], &ends[lane], digits, stride, uint(8*lane))
		digit[lane] = maxDigit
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
	for d := 1; d <= maxDigit; d++ {
		saveRows(&e.atLeast[d], &rows)
		addRows(&e.total, &rows, 0)
	}
}

// sort lists one window's terms in order, from the largest digit to the smallest. An entry is twice the term's
// number, and one more if its digit is negative. It sets each ends[d] to how many have a digit of size d or more.
func sort(order *[maxTerms]uint16, ends *[maxDigit + 1]uint16, digits []uint64, stride int, shift uint) {
	shift &= 63
	var next [256]uint16 // for each digit, first how many terms have it, and then where the next of them goes
	for term := 0; term < len(digits); term += stride {
		next[uint8(digits[term]>>shift)]++
	}
	var end uint16
	for d := maxDigit; d >= 0; d-- {
		next[maxDigit-d], end = end, end+next[maxDigit-d]
		if d > 0 && d < maxDigit {
			next[maxDigit+d], end = end, end+next[maxDigit+d]
		}
		ends[d] = end
	}
	for term := 0; term < len(digits); term += stride {
		digit := uint8(digits[term] >> shift)
		order[next[digit]] = uint16(2*term) | uint16(^digit>>7)
		next[digit]++
	}
}

func (p *point) copyLane(from *point, lane int) {
	lane &= Lanes - 1 // which spares the checks of bounds
	for i := range p.e {
		p.e[i][lane], p.f[i][lane], p.g[i][lane], p.h[i][lane] = from.e[i][lane], from.f[i][lane], from.g[i][lane], from.h[i][lane]
	}
}
