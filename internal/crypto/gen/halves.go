package main

import "math/big"

// productByHalves returns what IFMA would: the bits of x*y above the 52nd, and the others.
// AVX2 multiplies integers only 32 bits by 32. This serves for scalars, which have few products.
func productByHalves(x, y *word) (high, low *word) {
	if max(x.max.BitLen(), y.max.BitLen()) <= 32 && times(x.max, y.max).BitLen() <= 52 {
		return constant(number(0)), x.mul32(y)
	}
	xLow, xHigh, yLow, yHigh := x.low(halfBits), x.high(halfBits), y.low(halfBits), y.high(halfBits)
	bottom := xLow.mul32(yLow)
	middle := xLow.mul32(yHigh).add(xHigh.mul32(yLow)).add(bottom.high(halfBits))
	return xHigh.mul32(yHigh).add(middle.high(halfBits)), bottom.low(halfBits).add(middle.low(halfBits).shiftLeft(halfBits))
}

// For P-256, AVX2 cuts each limb in two, and works out a whole product in columns that weigh 2^halfBits times more each.
const halfBits = 26

func (r residue) halves() (halves []*word) {
	for _, limb := range r {
		halves = append(halves, limb.low(halfBits), limb.high(halfBits))
	}
	return halves
}

// montgomeryByHalves divides a product by 2^260, as [montgomery] does. It asks for each column only when it needs it, to spare registers.
func montgomeryByHalves(column func(k int) *word, product *big.Int) residue {
	const halves = 2 * len(residue{})
	var dropped, kept []*word
	carry := constant(number(0))
	for k := range 2*halves - 1 {
		sum := carry.add(column(k))
		for i, multiple := range dropped {
			if c := limbOf(plus(nistP, number(1)), k-i, halfBits); c.Sign() != 0 {
				sum = sum.add(multiple.mul32(constant(c)))
			}
		}
		switch carry = constant(number(0)); {
		case k < halves:
			dropped, carry = append(dropped, sum.low(halfBits)), sum.high(halfBits)
		case k%2 == 0:
			kept = append(kept, sum)
		default:
			kept[len(kept)-1], carry = kept[len(kept)-1].add(sum.low(halfBits).shiftLeft(halfBits)), sum.high(halfBits)
		}
	}
	return residue(kept).provedProduct(product)
}

// columnOf adds up the products of a[i] and b[k-i], for each i below some end.
func columnOf(a, b []*word, k, end int) *word {
	sum := constant(number(0))
	for i := max(k-len(b)+1, 0); i < min(end, len(a)); i++ {
		sum = sum.add(a[i].mul32(b[k-i]))
	}
	return sum
}

func (r residue) mulByHalves(s residue) residue {
	a, b := r.halves(), s.halves()
	return montgomeryByHalves(func(k int) *word { return columnOf(a, b, k, k+1) }, times(r.shadow(), s.shadow()))
}

func (r residue) squareByHalves() residue {
	a := r.halves()
	return montgomeryByHalves(func(k int) *word {
		sum := columnOf(a, a, k, (k+1)/2)
		if sum = sum.add(sum); k%2 == 0 {
			sum = sum.add(a[k/2].mul32(a[k/2]))
		}
		return sum
	}, times(r.shadow(), r.shadow()))
}

// addSmallMultiple adds x times a number to some limbs, each of which must have room for its whole product.
func addSmallMultiple(limbs []*word, x *word, n *big.Int) {
	for i := 0; halfBits*i < n.BitLen(); i++ {
		if c := limbOf(n, i, halfBits); c.Sign() != 0 && i%2 == 0 {
			limbs[i/2] = limbs[i/2].add(x.mul32(constant(c)))
		} else if c.Sign() != 0 {
			limbs[i/2] = limbs[i/2].add(x.mul32(constant(c)).shiftLeft(halfBits))
		}
	}
}
