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
	w0, w1, w2, w3 := be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b)
	return number{w0 & limbMask, (w0>>52 | w1<<12) & limbMask, (w1>>40 | w2<<24) & limbMask, (w2>>28 | w3<<36) & limbMask, w3 >> 16}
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

// everyLane returns n times 2^shift modulo p.
func everyLane(n *big.Int, shift uint) *residue {
	r, shifted := new(residue), new(big.Int).Lsh(n, shift)
	limbs := numberOf(bytesOf(shifted.Mod(shifted, curve.P)))
	for lane := range Lanes {
		r.set(lane, limbs)
	}
	return r
}

const numberBits = 5 * limbBits

func coordinate(n *big.Int) *residue { return everyLane(n, numberBits) }

var (
	zero, one, three, curveB = new(residue), coordinate(big.NewInt(1)), coordinate(big.NewInt(3)), coordinate(curve.B)
	// A product with one of these takes a number into Montgomery's form, or out of it.
	toMontgomery, plainOne = everyLane(big.NewInt(1), 2*numberBits), everyLane(big.NewInt(1), 0)

	rootExponent    = bytesOf(new(big.Int).Rsh(new(big.Int).Add(curve.P, big.NewInt(1)), 2))
	inverseExponent = bytesOf(new(big.Int).Sub(curve.N, big.NewInt(2)))
)

// A ladder is a number's powers from 0 to 15, and a large power that is made of them.
type ladder struct {
	powers [16]residue
	raised residue
}

// raise takes a coordinate to the rootExponent, and a scalar to the inverseExponent.
// Each product waits for the one before it, so the two take turns.
func raise(root, inverse *ladder, square, scalar *residue) {
	root.powers[0], root.raised, inverse.powers[0], inverse.raised = *one, *one, *plainOne, *plainOne
	for i := 1; i < len(root.powers); i++ {
		mul(&root.powers[i], &root.powers[i-1], square)
		mulScalars(&inverse.powers[i], &inverse.powers[i-1], scalar)
	}
	for i := range 2 * len(rootExponent) {
		for range 4 {
			mul(&root.raised, &root.raised, &root.raised)
			mulScalars(&inverse.raised, &inverse.raised, &inverse.raised)
		}
		shift := 4 - i%2*4
		mul(&root.raised, &root.raised, &root.powers[rootExponent[i/2]>>shift&15])
		mulScalars(&inverse.raised, &inverse.raised, &inverse.powers[inverseExponent[i/2]>>shift&15])
	}
}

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
