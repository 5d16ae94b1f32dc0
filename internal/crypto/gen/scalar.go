package main

import (
	"math/big"
	"slices"
)

// loadWide returns the n'th 256-bit number at a pointer.
func loadWide(pointer string, n int) (words []*word) {
	for i := range 4 {
		words = append(words, load(pointer, 4*n+i, ones(64)))
	}
	return words
}

func storeWide(pointer string, n int, words []*word) {
	for i, w := range words {
		store(pointer, 4*n+i, w, ones(64))
	}
}

// recut divides a number into limbs of another size.
func recut(limbs []*word, from, to uint) (cut []*word) {
	for i, rest := range limbs {
		for at := uint(i) * from; rest != nil; at += to - at%to {
			piece, room := rest, to-at%to
			if rest = nil; uint(piece.max.BitLen()) > room {
				piece, rest = piece.low(room), piece.high(room)
			}
			if at%to == 0 {
				cut = append(cut, piece)
			} else {
				cut[at/to] = cut[at/to].add(piece.shiftLeft(at % to))
			}
		}
	}
	return cut
}

// Scalars are multiplied in limbs of 52 bits.

func scalarConstant(n *big.Int) (limbs []*word) {
	for i := 0; 52*i < n.BitLen(); i++ {
		limbs = append(limbs, constant(limbOf(n, i, 52)))
	}
	return limbs
}

func zeros(n int) []*word { return slices.Repeat([]*word{constant(number(0))}, n) }

func addProduct(sum []*word, x *word, y []*word) {
	for j := range y {
		sum[j], sum[j+1] = sum[j].addLow(x, y[j]), sum[j+1].addHigh(x, y[j])
	}
}

func ripple(limbs []*word) {
	for i := range len(limbs) - 1 {
		limbs[i], limbs[i+1] = limbs[i].low(52), limbs[i+1].add(limbs[i].high(52))
	}
}

// foldLimbs replaces each limb after the fifth by that many times its weight modulo a prime. It returns six.
func foldLimbs(limbs []*word, modulus *big.Int) []*word {
	sum, high := slices.Concat(limbs[:5], zeros(1)), limbs[5:]
	ripple(high)
	for i, limb := range high {
		addProduct(sum, limb, scalarConstant(new(big.Int).Mod(power(52*uint(5+i)), modulus)))
	}
	return sum
}

func mulAddScalars() {
	a, b, c := loadWide(second, 0), loadWide(third, 0), loadWide(fourth, 0)
	sum, factor := append(recut(c, 64, 52), zeros(5)...), recut(b, 64, 52)
	for i, limb := range recut(a, 64, 52) {
		addProduct(sum[i:], limb, factor)
	}
	sum = foldLimbs(foldLimbs(sum, order), order)
	// What is left above bit 252 now fits in one limb. L is 2^252 + δ, so that part counts as -δ times itself.
	ripple(sum)
	excess, owed := sum[4].high(44).add(sum[5].shiftLeft(8)), zeros(5)
	sum = append(sum[:4], sum[4].low(44))
	addProduct(owed, excess, scalarConstant(minus(order, power(252))))
	for i := range sum {
		limb := limbOf(order, i, 52) // L is added, and each of its limbs borrows from the next, so that none goes negative
		if i < 4 {
			limb = plus(limb, power(54))
		}
		if i > 0 {
			limb = minus(limb, number(4))
		}
		sum[i] = sum[i].add(constant(limb).sub(owed[i]))
	}
	ripple(sum)
	out := recut(sum, 52, 64)
	prove("scalar", shadowOf(out, 64), plus(times(shadowOf(a, 64), shadowOf(b, 64)), shadowOf(c, 64)), order)
	require(len(out) == 4 && out[3].max.BitLen() <= 62, "a scalar may reach 2^254")
	storeWide(first, 0, out)
}

// halves cuts a signed number into limbs of 32 bits, of which the last has the sign.
func halves(words []*word) []*word {
	limbs := recut(words, 64, 32)
	limbs[7] = unchecked("VPSRAQ $32,", words[3])
	return limbs
}

// euclid is Lehmer's method. It takes its steps on floating-point estimates, and gathers them in a matrix,
// which it then applies to the whole numbers. A lane rests once a remainder is below 2^126, or when the
// estimates have run out of precision. Nothing here is proved, and the caller checks the result.
func euclid() {
	var estimates [2]*word
	for i := range estimates {
		estimates[i] = float(0)
		for _, limb := range slices.Backward(halves(loadWide(first, i))) {
			estimates[i] = uncheckedInPlace("VFMADD231PD", float(0x1p32), estimates[i], unchecked("VCVTQQ2PD", limb))
		}
	}
	const smaller, larger = "VRANGEPD $10,", "VRANGEPD $11," // without regard to sign
	floor := unchecked("VMAXPD", float(0x1p126), unchecked("VMULPD", float(0x1p-25), unchecked(larger, estimates[:]...)))
	rows := [2][3]*word{{estimates[0], float(1), float(0)}, {estimates[1], float(0), float(1)}}
	for step := range 10 {
		x, y := &rows[step%2], &rows[1-step%2]
		record(instruction{op: "VCMPPD $13,", args: []*word{floor, unchecked(smaller, x[0], y[0])}, after: "K1"})
		quotient := record(instruction{result: unknown(ones(64)), op: "VRNDSCALEPD.Z $0,", args: []*word{unchecked("VDIVPD", y[0], x[0])}, after: "K1"})
		for j := range x {
			x[j] = uncheckedInPlace("VFNMADD231PD", y[j], quotient, x[j])
		}
	}
	for i := range rows {
		rows[i][1], rows[i][2] = unchecked("VCVTPD2QQ", rows[i][1]), unchecked("VCVTPD2QQ", rows[i][2])
	}
	for _, pointer := range []string{first, second} {
		x, y := halves(loadWide(pointer, 0)), halves(loadWide(pointer, 1))
		var limbs []*word
		for _, row := range rows {
			carry := constant(number(0))
			for j := range x {
				sum := unchecked("VPADDQ", carry, unchecked("VPADDQ", unchecked("VPMULLQ", row[1], x[j]), unchecked("VPMULLQ", row[2], y[j])))
				limbs, carry = append(limbs, sum.low(32)), unchecked("VPSRAQ $32,", sum)
			}
		}
		storeWide(pointer, 0, recut(limbs, 32, 64))
	}
}
