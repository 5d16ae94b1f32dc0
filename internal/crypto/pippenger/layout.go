package pippenger

// A Layout cuts scalars into words of eight digits, one for each lane. A digit of n bits goes
// from -2^(n-1) to 2^(n-1)-1. Longer digits need fewer additions for each term, but more for each sum.
type Layout struct {
	Bits       []uint // of each word's digits, which is also the word's length in bytes
	ShortWords int    // that make up a coefficient
	Bias       Number // once this is added to a number, each digit's bits are 2^(n-1) more than the digit
}

// A Number has 256 bits, the lowest word first.
type Number struct{ W0, W1, W2, W3 uint64 }

// MaxWords is the most words that a layout has.
const MaxWords = 6

// Layouts are all that [LayoutFor] returns.
var Layouts = [...]*Layout{newLayout(6, 5, 5, 6, 5, 5), newLayout(8, 8, 6, 5, 5), newLayout(8, 8, 8, 8)}

// longDigitTerms is how many terms make digits of eight bits pay. The lower words have two for each claim.
const longDigitTerms = 400

// LayoutFor returns the quickest layout for so many claims.
func LayoutFor(claims int) *Layout { return Layouts[min(2*claims/longDigitTerms, 2)] }

func newLayout(words ...uint) *Layout {
	l := &Layout{Bits: words}
	var bias [4]uint64
	var end uint
	for word, bits := range words {
		for range Lanes {
			end += bits
			bias[(end-1)/64] |= 1 << ((end - 1) % 64)
		}
		if end == 8*CoefficientBytes {
			l.ShortWords = word + 1
		}
	}
	if l.Bias = (Number{bias[0], bias[1], bias[2], bias[3]}); end != 256 || l.ShortWords == 0 {
		panic("a layout must hold just a coefficient, and then just a scalar")
	}
	return l
}
