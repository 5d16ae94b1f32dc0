package main

// productByHalves returns what IFMA would: the bits of x*y above the 52nd, and the others.
// AVX2 multiplies integers only 32 bits by 32. That serves for scalars, which have few products.
func productByHalves(x, y *word) (high, low *word) {
	const lowBits = 26
	if max(x.max.BitLen(), y.max.BitLen()) <= 32 && times(x.max, y.max).BitLen() <= 52 {
		return constant(number(0)), x.mul32(y)
	}
	xLow, xHigh, yLow, yHigh := x.low(lowBits), x.high(lowBits), y.low(lowBits), y.high(lowBits)
	bottom := xLow.mul32(yLow)
	middle := xLow.mul32(yHigh).add(xHigh.mul32(yLow)).add(bottom.high(lowBits))
	return xHigh.mul32(yHigh).add(middle.high(lowBits)), bottom.low(lowBits).add(middle.low(lowBits).shiftLeft(lowBits))
}
