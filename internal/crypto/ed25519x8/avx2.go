package ed25519x8

import (
	"crypto/sha512"
	"math"
	"math/bits"
)

// These stand in for the two kernels that need instructions which AVX2 lacks. They take one lane at a time.

func hashInGo(out *[2]wides, in *[3]wides) {
	var message [3 * 32]byte
	for lane := range Lanes {
		for i := range in {
			in[i].get(lane).put((*[32]byte)(message[32*i:]))
		}
		digest := sha512.Sum512(message[:])
		for i := range out {
			out[i].set(lane, wideOf((*[32]byte)(digest[32*i:])))
		}
	}
}

// euclidInGo is Lehmer's method, as the generator's euclid describes it. Here too the caller checks the result.
func euclidInGo(r, t *[2]wides) {
	var rows [2][Lanes]struct{ estimate, a, b float64 }
	var floor [Lanes]float64
	for lane := range Lanes {
		x, y := &rows[0][lane], &rows[1][lane]
		x.estimate, x.a, y.estimate, y.b = r[0].get(lane).float(), 1, r[1].get(lane).float(), 1
		floor[lane] = max(0x1p126, 0x1p-25*max(math.Abs(x.estimate), math.Abs(y.estimate)))
	}
	for step := range 10 {
		for lane := range Lanes { // within a step, so that the divisions overlap
			if x, y := &rows[step%2][lane], &rows[1-step%2][lane]; math.Abs(x.estimate) >= floor[lane] && math.Abs(y.estimate) >= floor[lane] {
				quotient := math.RoundToEven(x.estimate / y.estimate)
				x.estimate, x.a, x.b = x.estimate-quotient*y.estimate, x.a-quotient*y.a, x.b-quotient*y.b
			}
		}
	}
	for _, w := range [...]*[2]wides{r, t} {
		for lane := range Lanes {
			x, y := w[0].get(lane), w[1].get(lane)
			for i := range w {
				w[i].set(lane, x.times(int64(rows[i][lane].a)).add(y.times(int64(rows[i][lane].b))))
			}
		}
	}
}

// float is exact to 52 bits, or to 2^64 if that is coarser.
func (a wide) float() float64 {
	size := a.abs()
	return math.Copysign(float64(size.w3)*0x1p192+float64(size.w2)*0x1p128+float64(size.w1)*0x1p64, float64(int64(a.w3)))
}

// times returns the low 256 bits of a product. Without its sign, a negative n is 2^64 too large.
func (a wide) times(n int64) wide {
	high0, low0 := bits.Mul64(a.w0, uint64(n))
	high1, low1 := bits.Mul64(a.w1, uint64(n))
	high2, low2 := bits.Mul64(a.w2, uint64(n))
	sign := uint64(n >> 63)
	excess := wide{0, a.w0 & sign, a.w1 & sign, a.w2 & sign}
	return wide{low0, low1, low2, a.w3 * uint64(n)}.add(wide{0, high0, high1, high2}).add(excess.negate())
}
