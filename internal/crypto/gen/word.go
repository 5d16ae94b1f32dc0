package main

import (
	"crypto/rand"
	"fmt"
	"math/big"
)

// A word is one 64-bit number in each lane, and what is known about it.
//
// All modular arithmetic is made of the methods of this type, and each one
// proves that it loses no bit: nothing wraps, and no factor is wider than the multiplier.
//
// Since nothing wraps, every word is a polynomial in the kernel's inputs and in the quotients
// that shifts and multiplications split off. The shadow is that polynomial's value at a random point,
// modulo all the primes. Two different polynomials of degree 2 agree there with a chance of 2^-251.
// So if the shadows obey an equation, the words obey it for all inputs, however rare their carries.
type word struct {
	min, max *big.Int
	shadow   *big.Int

	home     string // where it is in memory, if it is
	constant bool   // its home is in the pool
	register int    // or -1
	uses     []int  // the instructions that have yet to read it
}

func number(n int64) *big.Int           { return big.NewInt(n) }
func power(n uint) *big.Int             { return new(big.Int).Lsh(number(1), n) }
func ones(n uint) *big.Int              { return minus(power(n), number(1)) }
func plus(a, b *big.Int) *big.Int       { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int      { return new(big.Int).Sub(a, b) }
func times(a, b *big.Int) *big.Int      { return new(big.Int).Mul(a, b) }
func above(a *big.Int, n uint) *big.Int { return new(big.Int).Rsh(a, n) }

// The primes of Ed25519: the size of its field, and the order of the base point.
var (
	p        = minus(power(255), number(19))
	order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

var primes = times(times(p, order), times(nistP, nistOrder))

func require(ok bool, format string, args ...any) {
	if !ok {
		panic("not proved: " + fmt.Sprintf(format, args...))
	}
}

// shadowOf returns the shadow of a number whose limbs weigh 2^bits times more each.
func shadowOf(limbs []*word, bits uint) *big.Int {
	sum := number(0)
	for i, limb := range limbs {
		sum = plus(sum, times(limb.shadow, power(bits*uint(i))))
	}
	return sum
}

func prove(what string, got, want, modulus *big.Int) {
	require(new(big.Int).Mod(minus(got, want), modulus).Sign() == 0, "the %s is wrong for some inputs", what)
}

func newWord(min, max, shadow *big.Int) *word {
	require(min.Sign() >= 0 && max.BitLen() <= 64, "a word from %#x to %#x may wrap", min, max)
	return &word{min: min, max: max, shadow: new(big.Int).Mod(shadow, primes), register: -1}
}

// unknown returns a word of which only a bound is known.
func unknown(max *big.Int) *word { return newWord(number(0), max, randomShadow()) }

func randomShadow() *big.Int {
	n, _ := rand.Int(rand.Reader, primes) // the system's reader does not fail
	return n
}

var quotients = map[string]*big.Int{}

// split returns the shadows of a number's quotient and remainder by 2^n.
func split(shadow *big.Int, n uint) (quotient, remainder *big.Int) {
	key := fmt.Sprint(shadow, n)
	if quotients[key] == nil {
		quotients[key] = randomShadow()
	}
	return quotients[key], minus(shadow, times(quotients[key], power(n)))
}

func (a *word) add(b *word) *word {
	if a.max.Sign() == 0 {
		return b
	}
	return emit(newWord(plus(a.min, b.min), plus(a.max, b.max), plus(a.shadow, b.shadow)), "VPADDQ", b, a)
}

func (a *word) sub(b *word) *word {
	return emit(newWord(minus(a.min, b.max), minus(a.max, b.min), minus(a.shadow, b.shadow)), "VPSUBQ", b, a)
}

func (a *word) scaled(n *big.Int) *word {
	return newWord(times(a.min, n), times(a.max, n), times(a.shadow, n))
}

func (a *word) times(n int64) *word {
	return emit(a.scaled(number(n)), "VPMULLQ", constant(number(n)), a)
}

func (a *word) shiftLeft(n uint) *word {
	return emit(a.scaled(power(n)), fmt.Sprintf("VPSLLQ $%d,", n), a)
}

// high returns all but the low n bits.
func (a *word) high(n uint) *word {
	quotient, _ := split(a.shadow, n)
	return emit(newWord(above(a.min, n), above(a.max, n), quotient), fmt.Sprintf("VPSRLQ $%d,", n), a)
}

// low returns the low n bits.
func (a *word) low(n uint) *word {
	if a.max.BitLen() <= int(n) {
		return a
	} else if a.constant {
		return constant(limbOf(a.max, 0, n))
	}
	_, remainder := split(a.shadow, n)
	return emit(newWord(number(0), ones(n), remainder), target.and, constant(ones(n)), a)
}

// mul32 returns all of a*b. The processor would silently drop the bits of a factor above the 32nd.
func (a *word) mul32(b *word) *word {
	require(a.max.BitLen() <= 32 && b.max.BitLen() <= 32, "the factors %#x and %#x must fit in 32 bits", a.max, b.max)
	return emit(newWord(times(a.min, b.min), times(a.max, b.max), times(a.shadow, b.shadow)), "VPMULUDQ", b, a)
}

// product is where the processor would silently drop the bits of a factor above the 52nd.
func product(x, y *word) (high, low *big.Int) {
	require(x.max.BitLen() <= 52 && y.max.BitLen() <= 52, "the factors %#x and %#x must fit in 52 bits", x.max, y.max)
	return split(times(x.shadow, y.shadow), 52)
}

// addLow returns a plus the low 52 bits of x*y.
func (a *word) addLow(x, y *word) *word {
	if target == avx2 {
		_, low := productByHalves(x, y)
		return a.add(low)
	}
	if y.max.Sign() == 0 {
		return a
	}
	_, low := product(x, y)
	most := ones(52)
	if whole := times(x.max, y.max); whole.Cmp(most) <= 0 {
		most, low = whole, times(x.shadow, y.shadow)
	}
	return emitInPlace(newWord(a.min, plus(a.max, most), plus(a.shadow, low)), "VPMADD52LUQ", y, x, a)
}

// addHigh returns a plus the high 52 bits of x*y.
func (a *word) addHigh(x, y *word) *word {
	if target == avx2 {
		high, _ := productByHalves(x, y)
		return a.add(high)
	}
	if times(x.max, y.max).BitLen() <= 52 {
		return a
	}
	high, _ := product(x, y)
	return emitInPlace(newWord(a.min, plus(a.max, above(times(x.max, y.max), 52)), plus(a.shadow, high)), "VPMADD52HUQ", y, x, a)
}

// choose returns a in the lanes of the kernel's mask, and b in the others.
func choose(a, b *word) *word {
	most := a.max
	if b.max.Cmp(most) > 0 {
		most = b.max
	}
	if target == avx2 {
		return emit(unknown(most), "VBLENDVPD", laneMask, a, b)
	}
	return record(instruction{result: unknown(most), op: "VPBLENDMQ", args: []*word{a, b}, after: "K1"})
}

// unchecked is any other instruction. Nothing is known of its result.
func unchecked(op string, args ...*word) *word { return emit(unknown(ones(64)), op, args...) }

func uncheckedInPlace(op string, args ...*word) *word {
	return emitInPlace(unknown(ones(64)), op, args...)
}
