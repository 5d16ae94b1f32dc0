package coordinator

import (
	"iter"
	"math/bits"
)

// A bitmap is a set of one batch's attempts. Word n has those from 64n on, the first in its lowest bit.
type bitmap []uint64

func newBitmap(attempts int) bitmap { return make(bitmap, (attempts+63)/64) }

func (b bitmap) add(attempt uint32)    { b[attempt/64] |= 1 << (attempt % 64) }
func (b bitmap) remove(attempt uint32) { b[attempt/64] &^= 1 << (attempt % 64) }

func (b bitmap) has(attempt uint32) bool { return b[attempt/64]>>(attempt%64)&1 != 0 }

func (b bitmap) len() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// list returns the attempts in ascending order.
func (b bitmap) list() []uint32 {
	attempts := make([]uint32, 0, b.len())
	for n, word := range b {
		for i := range attemptsIn(n, word) {
			attempts = append(attempts, i)
		}
	}
	return attempts
}

// attemptsIn yields the attempts that are in word n of some bitmap.
func attemptsIn(n int, word uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for ; word != 0 && yield(uint32(64*n+bits.TrailingZeros64(word))); word &= word - 1 {
		}
	}
}

// spans yields the places in b that a subset of it takes, from one place up to another. A span may begin where the last ended.
func (b bitmap) spans(subset bitmap) iter.Seq2[uint32, uint32] {
	return func(yield func(from, to uint32) bool) {
		before := 0
		for n, all := range b {
			for left := subset[n]; left != 0; {
				below := left&-left - 1
				gaps := all &^ subset[n] &^ below
				upToGap := gaps&-gaps - 1
				if !yield(uint32(before+bits.OnesCount64(all&below)), uint32(before+bits.OnesCount64(all&upToGap))) {
					return
				}
				left &^= upToGap
			}
			before += bits.OnesCount64(all)
		}
	}
}
