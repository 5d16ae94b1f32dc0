package p256x8

import (
	"crypto/elliptic"
	"encoding/binary"
	"math/big"
)

// A number has five limbs of 52 bits, the lowest first.
type number [5]uint64

const limbBits, limbMask = 52, 1<<52 - 1

var (
	curve        = elliptic.P256().Params()
	prime, order = numberOf(bytesOf(curve.P)), numberOf(bytesOf(curve.N))
)

func bytesOf(n *big.Int) []byte { return n.FillBytes(make([]byte, 32)) }

// numberOf reads 32 bytes.
func numberOf(b []byte) number {
	be := binary.BigEndian
	return numberOfWords(be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b))
}

func numberOfWords(w0, w1, w2, w3 uint64) number {
	return number{w0 & limbMask, (w0>>52 | w1<<12) & limbMask, (w1>>40 | w2<<24) & limbMask, (w2>>28 | w3<<36) & limbMask, w3 >> 16}
}

// words returns the low 256 bits.
func (a number) words() (w0, w1, w2, w3 uint64) {
	return a[0] | a[1]<<52, a[1]>>12 | a[2]<<40, a[2]>>24 | a[3]<<28, a[3]>>36 | a[4]<<16
}

// put is the inverse of numberOf.
func (a number) put(b []byte) {
	w0, w1, w2, w3 := a.words()
	for i, w := range [...]uint64{w3, w2, w1, w0} {
		binary.BigEndian.PutUint64(b[8*i:], w)
	}
}

func (a number) big() *big.Int {
	var b [33]byte
	b[0] = byte(a[4] >> 48)
	a.put(b[1:])
	return new(big.Int).SetBytes(b[:])
}

func (a number) plus(b number) number {
	var carry uint64
	for i := range a {
		carry += a[i] + b[i]
		a[i], carry = carry&limbMask, carry>>limbBits
	}
	return a
}

func (a number) minus(b number) (difference number, negative bool) {
	var borrow uint64
	for i := range a {
		limb := a[i] - b[i] - borrow
		a[i], borrow = limb&limbMask, limb>>63
	}
	return a, borrow == 1
}

func (a number) below(b number) bool {
	_, negative := a.minus(b)
	return negative
}

// modulo is for a number that is at most a few times m.
func (a number) modulo(m number) number {
	for !a.below(m) {
		a, _ = a.minus(m)
	}
	return a
}

func (a number) odd() bool { return a[0]&1 == 1 }

func (a number) isScalar() bool { return a != number{} && a.below(order) }

// A residue is a number below 2^257 in each lane, which counts modulo p or n. The kernels assume that bound, and keep to it.
// A coordinate is kept in Montgomery's form: times 2^260.
type residue [5][Lanes]uint64

func (r *residue) get(lane int) number {
	return number{r[0][lane], r[1][lane], r[2][lane], r[3][lane], r[4][lane]}
}

func (r *residue) set(lane int, n number) {
	for i := range r {
		r[i][lane] = n[i]
	}
}

// equals returns the lanes in which two residues are the same modulo p.
func (r *residue) equals(s *residue) (lanes mask) {
	for lane := range Lanes {
		lanes |= maskIf(r.get(lane).modulo(prime) == s.get(lane).modulo(prime), lane)
	}
	return lanes
}

// everyLane returns n times 2^shift, reduced.
func everyLane(n *big.Int, shift uint, modulus *big.Int) *residue {
	r, shifted := new(residue), new(big.Int).Lsh(n, shift)
	limbs := numberOf(bytesOf(shifted.Mod(shifted, modulus)))
	for lane := range Lanes {
		r.set(lane, limbs)
	}
	return r
}

const numberBits = 5 * limbBits

func coordinate(n *big.Int) *residue { return everyLane(n, numberBits, curve.P) }

var (
	zero, one, three, curveB = new(residue), coordinate(big.NewInt(1)), coordinate(big.NewInt(3)), coordinate(curve.B)
	// A product with one of these takes a number into Montgomery's form, or out of it.
	toMontgomery, plainOne = everyLane(big.NewInt(1), 2*numberBits, curve.P), everyLane(big.NewInt(1), 0, curve.P)
)

// A mask has a bit for each lane.
type mask uint8

const allLanes mask = 1<<Lanes - 1

func (m mask) has(lane int) bool { return m>>lane&1 == 1 }

// maskIf returns the mask of one lane, or of none.
func maskIf(set bool, lane int) (m mask) {
	if set {
		m = 1
	}
	return m << lane
}
