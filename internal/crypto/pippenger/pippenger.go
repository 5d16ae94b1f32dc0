// Package pippenger adds up multiples of many points, in eight lanes, for the equations of both curves.
//
// Each claim brings two terms: its key, with a scalar of 256 bits, and then its R, with a coefficient of 128.
// A window is one place of all the scalars' digits. Each lane takes every eighth window, and adds up the points in
// order of their digits' size, the largest first. On the way it notes, for each d, the sum of those whose digit is
// at least d. A point with digit d is in d of those sums, so together they are the window's. Then the windows are added up.
package pippenger

import "slices"

const (
	// Lanes is how many windows are summed side by side.
	Lanes = 8
	// MaxClaims keeps a sum's points in the second-level cache.
	MaxClaims = 2048
	// MaxTerms allows for as many again as eight claims have, for the base point.
	MaxTerms = 2 * (MaxClaims + Lanes)
	// MaxDigit is the largest size of a digit.
	MaxDigit = 128
	// CoefficientBytes is the length of each claim's random coefficient.
	CoefficientBytes = 16
)

// A Curve has the terms' points, and two more in each lane: the running sum and the total.
type Curve interface {
	// Restart empties the running sum and the total.
	Restart()
	// AddTerms adds some steps of an order to the running sum.
	AddTerms(order *Order, from, to int)
	// Note keeps one lane's running sum as its sum for a digit.
	Note(digit, lane int)
	// KeepWindows adds the sums for the digits from 1 to largest to the total, and keeps that as a word's eight windows.
	KeepWindows(word, largest int)
	// ShiftIn doubles the total so many times, and adds one window to all its lanes.
	ShiftIn(bits uint, word, lane int)
}

// An Order lists the terms for each lane. An entry is twice the term's number, and one more if it is to be subtracted.
type Order [Lanes][MaxTerms]uint16

// Rows points each lane at its term of one step, and returns a bit for each lane that subtracts.
func Rows[R any](rows *[Lanes]*R, of *[MaxTerms]R, order *Order, step int) (negate uint8) {
	for lane := range rows {
		term := order[lane][step]
		rows[lane] = &of[term>>1]
		negate |= uint8(term&1) << lane
	}
	return negate
}

// Scalars are those of all the terms.
type Scalars struct {
	digits [MaxWords][MaxTerms]uint64
	order  Order
}

// Set cuts a term's scalar into words, once the bias has been added. What a word has above its eight digits is never read.
func (s *Scalars) Set(l *Layout, term int, biased Number) {
	words, n := l.Bits, biased
	if term%2 == 1 {
		words = words[:l.ShortWords]
	}
	for word, bits := range words {
		s.digits[word][term] = n.W0
		down, up := Lanes*bits, 64-Lanes*bits
		n = Number{n.W0>>down | n.W1<<up, n.W1>>down | n.W2<<up, n.W2>>down | n.W3<<up, n.W3 >> down}
	}
}

// Sum sets every lane of the curve's total to the sum of the first so many terms.
func (s *Scalars) Sum(c Curve, l *Layout, terms int) {
	for word, bits := range l.Bits {
		stride := 1
		if word >= l.ShortWords { // no R has these digits
			stride = 2
		}
		c.Restart()
		s.noteWindows(c, s.digits[word][:terms], stride, bits)
		c.KeepWindows(word, 1<<(bits-1))
	}
	c.Restart()
	for word, bits := range slices.Backward(l.Bits) {
		for lane := Lanes - 1; lane >= 0; lane-- {
			c.ShiftIn(bits, word, lane)
		}
	}
}

func (s *Scalars) noteWindows(c Curve, digits []uint64, stride int, bits uint) {
	var ends [Lanes][MaxDigit + 1]uint16
	var digit [Lanes]int // the size whose end comes next
	for lane := range ends {
		sort(&s.order[lane], &ends[lane], digits, stride, bits, bits*uint(lane))
		digit[lane] = 1 << (bits - 1)
	}
	for step := 0; ; {
		pause := MaxTerms
		for lane := range digit {
			for ; digit[lane] > 0 && int(ends[lane][digit[lane]]) == step; digit[lane]-- {
				c.Note(digit[lane], lane)
			}
			if digit[lane] > 0 {
				pause = min(pause, int(ends[lane][digit[lane]]))
			}
		}
		if pause == MaxTerms {
			return
		}
		c.AddTerms(&s.order, step, pause)
		step = pause
	}
}

// sort lists one window's terms from the largest digit to the smallest. It sets each ends[d] to how many have a digit of size d or more.
func sort(order *[MaxTerms]uint16, ends *[MaxDigit + 1]uint16, digits []uint64, stride int, bits, shift uint) {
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
