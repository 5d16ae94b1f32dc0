package shard

import (
	"maps"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// reservations give the oldest payment its turn at a contested hash. A retry that
// finds a hash held reserves its inputs, and no attempt of a later rank can then take
// them. They only ever turn a vote into Busy, so no safety argument depends on them.
//
// Only the earliest rank is kept for a hash. The others ask again with their next attempts.
type reservations map[protocol.Hash]protocol.Rank

// bar reports whether one of a share's hashes is reserved for an earlier rank.
//
// That includes its outputs. Otherwise a payment that spends such an output would
// wait for the one that makes it, which might wait for another, and so on.
func (r reservations) bar(share protocol.Share, rank protocol.Rank) bool {
	if len(r) == 0 {
		return false
	}
	reserved := func(h protocol.Hash) bool {
		first, found := r[h]
		return found && first.Compare(rank) < 0
	}
	return slices.ContainsFunc(share.Inputs, reserved) || slices.ContainsFunc(share.Outputs, reserved)
}

// add reserves the inputs of a share that is not barred.
func (r reservations) add(share protocol.Share, rank protocol.Rank) {
	for _, h := range share.Inputs {
		r[h] = rank
	}
}

// cancel gives up those of a share's inputs that are still reserved for its rank.
func (r reservations) cancel(share protocol.Share, rank protocol.Rank) {
	for _, h := range share.Inputs {
		if first, found := r[h]; found && first == rank {
			delete(r, h)
		}
	}
}

func (r reservations) code(c *wire.Codec) {
	hashes := slices.SortedFunc(maps.Keys(r), func(a, b protocol.Hash) int { return slices.Compare(a[:], b[:]) })
	wire.Slice(c, &hashes, protocol.HashBytes, func(h *protocol.Hash, c *wire.Codec) {
		c.Fixed(h[:])
		rank := r[*h]
		rank.Code(c)
		r[*h] = rank
	})
}
