package main

import (
	"fmt"
	"math/big"
	"slices"
)

// roots returns the first 64 bits after the point of a root of each of the first n primes.
func roots(degree int64, n int) (fractions []*word) {
	for prime := number(2); len(fractions) < n; prime = plus(prime, number(1)) {
		if !prime.ProbablyPrime(0) {
			continue
		}
		root := number(0)
		for bit := 68; bit >= 0; bit-- {
			if more := plus(root, power(uint(bit))); new(big.Int).Exp(more, number(degree), nil).Cmp(times(prime, power(64*uint(degree)))) <= 0 {
				root = more
			}
		}
		fractions = append(fractions, constant(limbOf(root, 0, 64)))
	}
	return fractions
}

// The truth tables of three functions of three bits.
const parity, ifThenElse, majority = 0x96, 0xca, 0xe8

func logic(table int, a, b, c *word) *word {
	return uncheckedInPlace(fmt.Sprintf("VPTERNLOGQ $%#x,", table), c, b, a)
}

func (a *word) rotate(n int) *word { return unchecked(fmt.Sprintf("VPRORQ $%d,", n), a) }

func (a *word) reverseBytes() *word {
	return logic(ifThenElse, constant(number(0x00ff00ff00ff00ff)), unchecked("VPROLD $8,", a), unchecked("VPRORD $8,", a)).rotate(32)
}

func wrappingSum(sum *word, terms ...*word) *word {
	for _, term := range terms {
		sum = unchecked("VPADDQ", term, sum)
	}
	return sum
}

// hash is one block of SHA-512, as FIPS 180-4 gives it.
func hash() {
	var w []*word
	for _, little := range slices.Concat(loadWide(second, 0), loadWide(second, 1), loadWide(second, 2)) {
		w = append(w, little.reverseBytes())
	}
	w = append(w, constant(power(63)), constant(number(0)), constant(number(0)), constant(number(96*8)))
	start := roots(2, 8)
	a, b, c, d, e, f, g, h := start[0], start[1], start[2], start[3], start[4], start[5], start[6], start[7]
	for i, k := range roots(3, 80) {
		if i >= 16 {
			x, y := w[i-15], w[i-2]
			w = append(w, wrappingSum(w[i-16], w[i-7], logic(parity, x.rotate(1), x.rotate(8), x.high(7)), logic(parity, y.rotate(19), y.rotate(61), y.high(6))))
		}
		t := wrappingSum(w[i], k, h, logic(ifThenElse, e, f, g), logic(parity, e.rotate(14), e.rotate(18), e.rotate(41)))
		next := wrappingSum(logic(majority, a, b, c), logic(parity, a.rotate(28), a.rotate(34), a.rotate(39)), t)
		a, b, c, d, e, f, g, h = next, a, b, c, wrappingSum(d, t), e, f, g
	}
	for i, last := range []*word{a, b, c, d, e, f, g, h} {
		store(first, i, wrappingSum(last, start[i]).reverseBytes(), ones(64))
	}
}
