package ed25519x8

import (
	"encoding/binary"
	"math/bits"
)

// A wide is a number of 256 bits, lowest word first. A negative one is in two's complement.
type wide struct{ w0, w1, w2, w3 uint64 }

// order is L, the prime order of the base point.
var order = wide{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

func wideOf(b *[32]byte) wide {
	le := binary.LittleEndian
	return wide{le.Uint64(b[:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

func (a wide) put(b *[32]byte) {
	le := binary.LittleEndian
	le.PutUint64(b[:], a.w0)
	le.PutUint64(b[8:], a.w1)
	le.PutUint64(b[16:], a.w2)
	le.PutUint64(b[24:], a.w3)
}

func (a wide) add(b wide) wide {
	w0, carry := bits.Add64(a.w0, b.w0, 0)
	w1, carry := bits.Add64(a.w1, b.w1, carry)
	w2, carry := bits.Add64(a.w2, b.w2, carry)
	return wide{w0, w1, w2, a.w3 + b.w3 + carry}
}

// below compares two numbers without sign.
func (a wide) below(b wide) bool {
	_, borrow := bits.Sub64(a.w0, b.w0, 0)
	_, borrow = bits.Sub64(a.w1, b.w1, borrow)
	_, borrow = bits.Sub64(a.w2, b.w2, borrow)
	_, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return borrow == 1
}

func (a wide) negative() bool { return int64(a.w3) < 0 }

func (a wide) negate() wide { return wide{^a.w0, ^a.w1, ^a.w2, ^a.w3}.add(wide{w0: 1}) }

func (a wide) abs() wide {
	sign := uint64(int64(a.w3) >> 63)
	return wide{a.w0 ^ sign, a.w1 ^ sign, a.w2 ^ sign, a.w3 ^ sign}.add(wide{w0: sign & 1})
}

// wides is a wide in each lane.
type wides [4][Lanes]uint64

func (w *wides) get(lane int) wide { return wide{w[0][lane], w[1][lane], w[2][lane], w[3][lane]} }

func (w *wides) set(lane int, n wide) {
	w[0][lane], w[1][lane], w[2][lane], w[3][lane] = n.w0, n.w1, n.w2, n.w3
}

func widesOf(n wide) *wides {
	w := new(wides)
	for lane := range Lanes {
		w.set(lane, n)
	}
	return w
}

var (
	zeros  = widesOf(wide{})
	ones   = widesOf(wide{w0: 1})
	orders = widesOf(order)
	// twoTo256 is reduced modulo L.
	twoTo256 = widesOf(wide{0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff})
)

// A fraction is a scalar k written as ±r/t modulo L, where r and t are usually half as long as k.
// Multiplying a signature's equation by t then saves half of its doublings. The idea is that of
// Antipa and others, "Accelerated Verification of ECDSA Signatures".
//
// Any t from 1 to L-1 leaves the verdict as it was, because the factor 8 has put the equation in a group of prime order L.
type fraction struct {
	r, t     wides
	rs, ts   [2]wides // the state of Euclid's algorithm, in which each r is t*k modulo L
	mismatch wides
}

// euclidRounds is enough for nearly every k. The search stalls at a quotient of 2^25, which a signer
// can bring about by trying many messages. Then r stays long, and the lanes take up to half as long again.
const euclidRounds = 7

// find returns the lanes whose fraction is negative. k must be below 2^254, and so will r and t be.
func (f *fraction) find(k *wides) (negative mask) {
	f.rs[0], f.rs[1], f.ts[0], f.ts[1] = *orders, *k, *zeros, *ones
	for range euclidRounds {
		euclid(&f.rs, &f.ts)
	}
	return f.accept(k)
}

// accept does not trust the search, which uses floating point. A lane whose result is not right gets k/1.
func (f *fraction) accept(k *wides) (negative mask) {
	for lane := range Lanes {
		i := maskIf(f.rs[1].get(lane).abs().below(f.rs[0].get(lane).abs()), 0)
		r, t := f.rs[i].get(lane), f.ts[i].get(lane)
		isNegative := r.negative() != t.negative()
		r, t = r.abs(), t.abs()
		f.r.set(lane, r)
		f.t.set(lane, t)
		f.mismatch.set(lane, [2]wide{order.add(r.negate()), r}[maskIf(isNegative, 0)])
		negative |= maskIf(isNegative, lane)
	}
	mulAddScalars(&f.mismatch, &f.t, k, &f.mismatch)
	for lane := range Lanes {
		if r, t := f.r.get(lane), f.t.get(lane); f.mismatch.get(lane) != order || !r.below(order) || !t.below(order) || t == (wide{}) {
			f.r.set(lane, k.get(lane))
			f.t.set(lane, wide{w0: 1})
			negative &^= 1 << lane
		}
	}
	return negative
}
