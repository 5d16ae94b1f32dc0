package shard

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// This file holds the hashes of a batch's shares a column at a time. [Shard.vote] says what the votes must be: those of one share after another.
//
// The set first holds every hash that it can, in any order. A hash fails if it is an input that is absent, an output that is
// present, or is held. So of a hash that comes up twice in the batch, at least one copy fails. A share is clear if
// no copy of any of its hashes has failed, its ranges are open, and no reservation bars it.
//
// A vote depends on, and changes, only the state of the share's own hashes, and a clear share has no hash in common with another.
// So it gets a yes whatever the shares before it get, and holding it first changes none of their votes. Each other share is put
// back, and then voted on by itself, in its turn. That would be right for a clear share too, so no vote depends on which are found clear.

// holdClear holds the clear shares of a new batch, and returns the places of the others in order.
func (s *Shard) holdClear(b *batch) (others []int) {
	failed := newSieve(s.set.HoldAll(b.locking, b.staging))
	others = s.appendUnclear(others, b, b.Inputs, failed, func(end protocol.End) uint32 { return end.Inputs })
	others = s.appendUnclear(others, b, b.Outputs, failed, func(end protocol.End) uint32 { return end.Outputs })
	for i := 0; len(s.reserved) > 0 && i < len(b.Ends); i++ {
		if s.reserved.bar(b.Share(i), b.Rank(i)) {
			others = append(others, i)
		}
	}
	slices.Sort(others)
	others = slices.Compact(others)
	for _, i := range others {
		s.swapBack(b, i)
	}
	return others
}

// appendUnclear appends the share of each hash in a column that may have failed, or whose range is not open.
func (s *Shard) appendUnclear(shares []int, b *batch, column []protocol.Hash, failed sieve, ofColumn func(protocol.End) uint32) []int {
	share, open, partBits := 0, s.ranges.open, s.Layout.PartBits
	for n := range column {
		if h := &column[n]; !open[h.Part(partBits)] || failed.mayHave(h) {
			for ofColumn(b.Ends[share]) <= uint32(n) {
				share++
			}
			shares = append(shares, share)
		}
	}
	return shares
}

// A sieve has a bit set for each of some hashes, and so for about one in sieveBits of all others.
type sieve struct {
	words []uint64
	shift uint
}

const sieveBits = 128

func newSieve(hashes []*protocol.Hash) (s sieve) {
	if len(hashes) == 0 {
		return s
	}
	size := bits.Len(uint(len(hashes)*sieveBits - 1))
	s = sieve{make([]uint64, 1<<size/64), uint(64 - size)}
	for _, h := range hashes {
		s.words[s.bit(h)/64] |= 1 << (s.bit(h) % 64)
	}
	return s
}

func (s sieve) bit(h *protocol.Hash) uint64 {
	return binary.LittleEndian.Uint64(h[:]) * 0x9e3779b97f4a7c15 >> (s.shift % 64)
}

func (s sieve) mayHave(h *protocol.Hash) bool {
	return s.words != nil && s.words[s.bit(h)/64]>>(s.bit(h)%64)&1 != 0
}
