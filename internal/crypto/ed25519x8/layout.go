package ed25519x8

// A layout cuts an equation's scalars into words of eight digits, one for each lane. A digit of n bits goes
// from -2^(n-1) to 2^(n-1)-1. Longer digits need fewer additions for each term, but more for each equation.
type layout struct {
	bits       []uint // of each word's digits, which is also the word's length in bytes
	shortWords int    // that make up a coefficient
	bias       wide   // once this is added to a number, each digit's bits are 2^(n-1) more than the digit
}

const maxWords = 6

var layouts = [...]*layout{newLayout(6, 5, 5, 6, 5, 5), newLayout(8, 8, 6, 5, 5), newLayout(8, 8, 8, 8)}

// longDigitTerms is how many terms make digits of eight bits pay. The lower words have two for each claim.
const longDigitTerms = 400

func layoutFor(claims int) *layout { return layouts[min(2*claims/longDigitTerms, 2)] }

func newLayout(words ...uint) *layout {
	l := &layout{bits: words}
	var bias [32]byte
	var end uint
	for word, bits := range words {
		for range Lanes {
			end += bits
			bias[(end-1)/8] |= 1 << ((end - 1) % 8)
		}
		if end == 8*coefficientBytes {
			l.shortWords = word + 1
		}
	}
	if l.bias = wideOf(&bias); end != 256 || l.shortWords == 0 {
		panic("a layout must hold just a coefficient, and then just a scalar")
	}
	return l
}
