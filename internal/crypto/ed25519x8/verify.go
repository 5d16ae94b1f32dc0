// Package ed25519x8 verifies eight Ed25519 signatures side by side, one in each lane of the
// vector registers. It needs AVX2 and FMA, and is three times as quick with the 52-bit multiplier of AVX-512 (IFMA).
//
// The rules are those of ZIP-215. A signature (R, s) by the key A is valid if A and R are on the
// curve, s is below the order L of the base point B, and 8(sB - R - kA) = 0, where k is the hash of R, A and the
// message. In a [Verifier] each lane decides that by itself. Nothing is random, and a bad signature costs what a
// good one does. An [Equation] takes half the time, but says only whether all of many signatures are valid.
//
// The time that this package takes depends on its inputs, so it must never be given a secret.
package ed25519x8

import (
	"math/bits"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/cpu"
)

// Lanes is how many signatures are verified at once. Fewer take just as long.
const Lanes = 8

const cacheLine = 64

var (
	// hasIFMA chooses the kernels. Both sets keep the same numbers in memory.
	hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512IFMA
	// One setting turns off all our vector code on every host, also on those that have no AVX-512 for it to hide.
	turnedOff = slices.Contains(strings.Split(os.Getenv("GODEBUG"), ","), "cpu.avx512dq=off")
)

// Supported reports whether this processor can run a [Verifier].
func Supported() bool { return haveKernels && cpu.X86.HasAVX2 && cpu.X86.HasFMA && !turnedOff }

// UsesIFMA reports whether it does so with the quicker kernels.
func UsesIFMA() bool { return Supported() && hasIFMA }

// A Claim says that a key has signed a message.
type Claim struct {
	Key       [32]byte
	Signature [64]byte
	Message   [32]byte
	Hint      Hint
}

// A reader turns up to eight claims into points and scalars. An empty lane gets the claim of all zeros, which is true.
type reader struct {
	hashed  [3]wides // R, A and the message
	digest  [2]wides
	k, s    wides
	decoder decoder
	points  [2]point // A and R
	odd     [2]mask  // the lanes in which each one's x is
	_       [cacheLine - 2]byte
}

// A Verifier is the memory in which one goroutine verifies. No call depends on what an earlier one left there.
type Verifier struct {
	// Every field but the last is a whole number of cache lines, and the allocator aligns the first.
	reader
	fraction  fraction
	sum       point
	multiples [2][9][Lanes]row // of A and R, from 0 to 8

	// The scalars of A and R have digits from -8 to 7, and that of B from -128 to 127. Each is stored with 8 or 128 added.
	nibbles [2][Lanes][32]byte
	bytes   [Lanes][32]byte

	calls uint
}

// Verify reports which of up to eight claims are true, and leaves them their hints.
func (v *Verifier) Verify(claims []Claim) (valid [Lanes]bool) {
	if v.calls++; v.calls%selfTestCalls == 1 {
		v.SelfTest()
	}
	passed := v.verify(claims)
	for lane := range claims {
		valid[lane] = passed>>lane&1 == 1
	}
	if slices.Contains(valid[:len(claims)], false) {
		baseMultiples().check() // a flipped bit there fails some good signatures, but perhaps not the self-test's
	}
	return valid
}

func (v *Verifier) verify(claims []Claim) (passed mask) {
	v.load(claims)
	hash(&v.digest, &v.hashed)
	return v.decide(claims)
}

// load also gives the decoder the y of both points.
func (v *reader) load(claims []Claim) {
	v.odd = [2]mask{}
	for lane := range Lanes {
		c := inLane(claims, lane)
		for i, encoded := range [2]wide{wideOf(&c.Key), wideOf((*[32]byte)(c.Signature[:32]))} {
			v.hashed[1-i].set(lane, encoded)
			v.decoder.y[i].set(lane, encoded)
			v.odd[i] |= maskIf(encoded.negative(), lane)
		}
		v.hashed[2].set(lane, wideOf(&c.Message))
		v.s.set(lane, wideOf((*[32]byte)(c.Signature[32:])))
	}
}

// reduce sets k, and returns the lanes whose s is below L.
func (v *reader) reduce() (passed mask) {
	for lane := range Lanes {
		passed |= maskIf(v.s.get(lane).below(order), lane)
	}
	mulAddScalars(&v.k, &v.digest[1], twoTo256, &v.digest[0])
	return passed
}

func (v *Verifier) decide(claims []Claim) mask {
	odd, passed := v.odd, v.reduce()
	findRoots(claims, &v.decoder)

	// With k = ±r/t, the equation becomes 8(tsB - tR ∓ rA) = 0. The minus signs go into the points.
	negative := v.fraction.find(&v.k)
	mulAddScalars(&v.s, &v.s, &v.fraction.t, zeros)
	passed &= v.decoder.place(&v.points, [2]mask{odd[0] ^ ^negative, ^odd[1]})
	v.combine(&v.fraction.r, &v.fraction.t, &v.s)
	return passed & v.sum.hasSmallOrder()
}

// hasSmallOrder returns the lanes in which 8p is the identity. It spoils p.
func (p *point) hasSmallOrder() mask {
	for range 3 {
		double(p)
	}
	return p.isIdentity()
}

// halves has 128 in each byte. Once it is added to a number, each byte is 128 more than a digit from -128 to 127.
const halves = 0x8080808080808080

// combine sets v.sum to a*points[0] + b*points[1] + c*B. All three share one run of doublings,
// which is as long as the longest a or b. The scalars must be below 2^254.
func (v *Verifier) combine(a, b, c *wides) {
	const eights = 0x8888888888888888
	digits := [2]int{32, 32}
	v.sum.setIdentity()
	for i, scalars := range [2]*wides{a, b} {
		for lane := range Lanes {
			n := scalars.get(lane).add(wide{eights, eights, eights, eights})
			n.put(&v.nibbles[i][lane])
			if digits[i] = max(digits[i], 32+(bits.Len64(n.w2^eights)+3)/4); n.w3 != eights {
				digits[i] = 64
			}
		}
		none := rowsOf(&v.multiples[i][0])
		saveRows(&v.sum, &none)
		v.points[i].tabulate(v.multiples[i][:])
	}
	for lane := range Lanes {
		c.get(lane).add(wide{halves, halves, halves, halves}).put(&v.bytes[lane])
	}

	table := &baseMultiples().rows
	for place := max(digits[0], digits[1]) - 1; ; place-- {
		for i := range digits {
			if place < digits[i] {
				v.addMultiple(i, uint(place))
			}
		}
		if place < 32 && place%2 == 0 {
			v.addBaseMultiple(&table[0], place/2)
			v.addBaseMultiple(&table[1], place/2+16)
		}
		if place == 0 {
			return
		}
		for range 4 {
			double(&v.sum)
		}
	}
}

func (v *Verifier) addMultiple(i int, place uint) {
	var rows [Lanes]*row
	var negate mask
	nibbles, multiples := &v.nibbles[i], &v.multiples[i]
	for lane := range rows {
		digit := int(nibbles[lane][place/2]>>(place%2*4)&15) - 8
		rows[lane] = &multiples[abs(digit)][lane]
		negate |= maskIf(digit < 0, lane)
	}
	addRows(&v.sum, &rows, negate)
}

func (v *Verifier) addBaseMultiple(multiples *[129]row, place int) {
	var rows [Lanes]*row
	var negate mask
	for lane := range rows {
		digit := int(v.bytes[lane][place]) - 128
		rows[lane] = &multiples[abs(digit)]
		negate |= maskIf(digit < 0, lane)
	}
	addAffineRows(&v.sum, &rows, negate)
}

// abs has no branch, which would be mispredicted half the time.
func abs(n int) int { return (n ^ n>>31) - n>>31 }

// A baseTable holds B and 2^128 B, times 0 to 128.
type baseTable struct {
	rows [2][129]row
	sum  uint32
}

var baseMultiples = sync.OnceValue(func() *baseTable {
	table := new(baseTable)
	var d decoder
	var points [2]point
	fourFifths := everyLane(wide{0x6666666666666658, 0x6666666666666666, 0x6666666666666666, 0x6666666666666666})
	d.y = pair{*fourFifths, *fourFifths}
	d.decode(&points, [2]mask{})
	for range 128 {
		double(&points[1])
	}
	for i := range table.rows {
		var step, saved [Lanes]row
		stepRows, savedRows := rowsOf(&step), rowsOf(&saved)
		saveRows(&points[i], &stepRows)
		var p point
		p.setIdentity()
		for j := range table.rows[i] {
			saveRows(&p, &savedRows)
			table.rows[i][j] = saved[0]
			addRows(&p, &stepRows, 0)
			p.divide()
		}
	}
	table.sum = table.freshSum()
	return table
})
