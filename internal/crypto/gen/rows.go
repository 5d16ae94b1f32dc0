package main

import (
	"fmt"
	"math/big"
)

// rowRegisters point at one row for each lane. A row holds one lane's limbs side by side, so each
// lane can take another row of a table. Rows are turned into words half a register at a time.
var rowRegisters = [8]string{"SI", "DI", "R8", "R9", "R10", "R11", "R12", "R13"}

// A rowReader returns the limbs of the rows in turn.
type rowReader struct {
	offset int
	ready  []*word
}

func (r *rowReader) next() element { return each(func(int) *word { return r.limb(maxLimb) }) }

// limb assumes the bound that the row's writer has proved.
func (r *rowReader) limb(max *big.Int) *word {
	twoRows := func(size string, lane int) *word {
		lower := unchecked(fmt.Sprintf("VBROADCASTI%s %d(%s),", size, r.offset, rowRegisters[lane]))
		return unchecked(fmt.Sprintf("VINSERTI%s $1, %d(%s),", size, r.offset, rowRegisters[lane+2]), lower)
	}
	switch {
	case len(r.ready) > 0:
	case target == avx2:
		a, b := twoRows("128", 0), twoRows("128", 1)
		r.ready, r.offset = []*word{unchecked("VPUNPCKLQDQ", b, a), unchecked("VPUNPCKHQDQ", b, a)}, r.offset+16
	default:
		a, b, c, d := twoRows("64X4", 0), twoRows("64X4", 1), twoRows("64X4", 4), twoRows("64X4", 5)
		even, evenAbove := unchecked("VPUNPCKLQDQ", b, a), unchecked("VPUNPCKLQDQ", d, c)
		odd, oddAbove := unchecked("VPUNPCKHQDQ", b, a), unchecked("VPUNPCKHQDQ", d, c)
		for _, op := range []string{"VSHUFI64X2 $0x88,", "VSHUFI64X2 $0xdd,"} {
			r.ready = append(r.ready, unchecked(op, evenAbove, even), unchecked(op, oddAbove, odd))
		}
		r.offset += 32
	}
	w := r.ready[0]
	w.max, r.ready = max, r.ready[1:]
	return w
}

// A rowWriter is the inverse of a rowReader. It must be given a multiple of four limbs.
type rowWriter rowReader

func (r *rowWriter) put(e element) {
	for _, w := range e.carry() {
		r.limb(w, maxLimb)
	}
}

func (r *rowWriter) limb(w *word, max *big.Int) {
	require(w.max.Cmp(max) <= 0, "%#x is too much for a row", w.max)
	if r.ready = append(r.ready, w); 8*len(r.ready) < target.bytes/2 {
		return
	}
	twoRows := func(size string, two *word, lane int) {
		for i := range 2 {
			to := fmt.Sprintf("%d(%s)", r.offset, rowRegisters[lane+2*i])
			record(instruction{op: fmt.Sprintf("VEXTRACTI%s $%d,", size, i), args: []*word{two}, after: to})
		}
	}
	for parity, unpack := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
		first := unchecked(unpack, r.ready[1], r.ready[0])
		if target == avx2 {
			twoRows("128", first, parity)
			continue
		}
		second := unchecked(unpack, r.ready[3], r.ready[2])
		for half, op := range []string{"VSHUFI64X2 $0x44,", "VSHUFI64X2 $0xee,"} {
			two := unchecked(op, second, first)
			twoRows("64X4", unchecked("VSHUFI64X2 $0xd8,", two, two), 4*half+parity)
		}
	}
	r.ready, r.offset = nil, r.offset+target.bytes/2
}
