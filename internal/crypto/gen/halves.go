package main

// AVX2 multiplies only 32 bits by 32. So each limb is cut into two halves for a product, and the product's
// columns are joined into whole limbs again. Sums, carries and the formulas of the curve know nothing of this.

// lowBits is the size of a limb's lower half.
const lowBits = 26

func (e element) halves() (low, high element) {
	return each(func(i int) *word { return e[i].low(lowBits) }), each(func(i int) *word { return e[i].high(lowBits) })
}

func times19(w *word) *word {
	if w.max.BitLen() > 32 {
		return w.shiftLeft(4).add(w).add(w.add(w))
	}
	return w.mul32(constant(number(19)))
}

// turned returns e times 2^51. 2^255 is 19.
func (e element) turned() element { return element{times19(e[4]), e[0], e[1], e[2], e[3]} }

// addNarrowProduct returns e + a*b, for factors whose limbs are halves. It keeps twelve words in use.
func (e element) addNarrowProduct(a func(i int) *word, b element) element {
	for i := range e {
		limb := a(i)
		e = each(func(j int) *word { return e[j].add(limb.mul32(b[j])) })
		if i < len(e)-1 {
			b = b.turned()
		}
	}
	return e
}

// join returns even + odd*2^lowBits + next*2^51. It asks for each of even's limbs when it needs it.
func join(even func(i int) *word, odd, next element) element {
	over := each(func(i int) *word { return next[i].add(odd[i].high(51 - lowBits)) }).turned()
	rest := each(func(i int) *word { return odd[i].low(51 - lowBits).shiftLeft(lowBits).add(over[i]) })
	return each(func(i int) *word { return even(i).add(rest[i]) })
}

// mulByHalves takes 75 products, by Karatsuba's method. Two upper halves weigh 2^52 together, and so count twice in the next limb.
func (e element) mulByHalves(f element) element {
	low, high := func(i int) *word { return e[i].low(lowBits) }, func(i int) *word { return e[i].high(lowBits) }
	none := element(zeros(5))
	lows := none.addNarrowProduct(low, each(func(i int) *word { return f[i].low(lowBits) }))
	highs := none.addNarrowProduct(high, each(func(i int) *word { return f[i].high(lowBits) }))
	middle := lows.add(highs).negate()
	fLow, fHigh := f.halves()
	middle = middle.addNarrowProduct(func(i int) *word { return low(i).add(high(i)) }, fLow.add(fHigh))
	return join(func(i int) *word { return lows[i] }, middle, highs.add(highs)).proved("product", times(e.shadow(), f.shadow()))
}

// squareByHalves takes 55 products. Half 2i is the lower one of limb i.
func (e element) squareByHalves() element {
	half := func(i int, factor int64) *word {
		w := e[i/2].low(lowBits)
		if i%2 == 1 {
			w = e[i/2].high(lowBits)
		}
		switch factor {
		case 1:
			return w
		case 2:
			return w.add(w)
		}
		return w.mul32(constant(number(factor)))
	}
	column := func(k int) *word {
		sum := constant(number(0))
		for i := range 10 {
			j := (k + 10 - i) % 10
			if j < i {
				continue
			}
			// The factors are shared out so that few multiples of the halves are needed.
			twos := int64(min(j-i+1, 2) * (1 + i&j&1))
			if i+j < 10 {
				sum = sum.add(half(i, min(twos, 2)).mul32(half(j, max(twos/2, 1))))
			} else {
				sum = sum.add(half(i, twos>>(j%2)).mul32(half(j, 19<<(j%2))))
			}
		}
		return sum
	}
	odd := each(func(i int) *word { return column(2*i + 1) })
	return join(func(i int) *word { return column(2 * i) }, odd, element(zeros(5))).proved("square", times(e.shadow(), e.shadow()))
}

// productByHalves returns what IFMA would: the bits of x*y above the 52nd, and the others.
func productByHalves(x, y *word) (high, low *word) {
	if max(x.max.BitLen(), y.max.BitLen()) <= 32 && times(x.max, y.max).BitLen() <= 52 {
		return constant(number(0)), x.mul32(y)
	}
	xLow, xHigh, yLow, yHigh := x.low(lowBits), x.high(lowBits), y.low(lowBits), y.high(lowBits)
	bottom := xLow.mul32(yLow)
	middle := xLow.mul32(yHigh).add(xHigh.mul32(yLow)).add(bottom.high(lowBits))
	return xHigh.mul32(yHigh).add(middle.high(lowBits)), bottom.low(lowBits).add(middle.low(lowBits).shiftLeft(lowBits))
}
