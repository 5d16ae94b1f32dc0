package shard

import (
	"iter"
	"slices"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// This file holds and frees the hashes of many shares together, a column at a time. [Shard.vote] says what the votes must be.
//
// A share is clear if nothing stands in its way: its ranges are open, no reservation bars it, its inputs are in the set and
// its outputs are not, and none of its hashes is held, or comes up earlier in the same group of shares. A vote depends on,
// and changes, only the state of the share's own hashes. So a clear share gets a yes whatever the shares before it get, and holding
// it first changes none of their votes. Each other share is left as it was found, and is then voted on by itself, in its turn.

// groupHashes is about how many hashes are held together. More would leave the nearest cache.
const groupHashes = 256

// columns is the hashes of a group of shares, and how far each has come.
type columns struct {
	clear           []bool // by share
	locked          []bool // by hash
	inputs, outputs column
}

type column struct {
	hashes  []protocol.Hash
	shares  []uint32 // for each hash: its share's place in the group
	swapped []bool
}

// holdClear yields the places of a new batch's shares in order, and whether each was clear and has been held.
func (s *Shard) holdClear(b *batch) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		for first := 0; first < len(b.Shares); {
			clear := s.holdGroup(b, first)
			for i, held := range clear {
				if !yield(first+i, held) {
					return
				}
			}
			first += len(clear)
		}
	}
}

// holdGroup takes some shares from the first on, holds those that are clear, and returns which they are.
func (s *Shard) holdGroup(b *batch, first int) []bool {
	c := &s.columns
	keys := s.gather(b, first)
	c.locked = sized(c.locked, len(keys))
	s.held.AddAll(keys, c.locked)
	if slices.Contains(c.locked, false) {
		for i := range c.clear {
			c.clear[i] = c.clear[i] && !slices.Contains(b.locks.within(c.locked, first, i), false)
		}
	}
	c.inputs.swap(c.clear, s.set.RemoveAll)
	c.outputs.swap(c.clear, s.set.AddAll)
	s.held.surplus += int64(len(c.outputs.hashes) - len(c.inputs.hashes))
	if slices.Contains(c.clear, false) {
		s.putBack(b, first)
	}
	return c.clear
}

// gather fills the columns from the next group of shares, and returns the keys of their locks.
func (s *Shard) gather(b *batch, first int) []hot.Key {
	c, firstKey := &s.columns, len(b.locks.keys)
	keys, open, partBits := b.locks.keys, s.ranges.open, s.Layout.PartBits
	c.inputs.empty()
	c.outputs.empty()
	c.clear = c.clear[:0]
	for i := first; i < len(b.Shares) && len(keys)-firstKey < groupHashes; i++ {
		share := &b.Shares[i]
		keys = c.inputs.add(share.Inputs, i-first, keys)
		keys = c.outputs.add(share.Outputs, i-first, keys)
		b.locks.firsts = append(b.locks.firsts, uint32(len(keys)))
		c.clear = append(c.clear, len(s.reserved) == 0 || !s.reserved.bar(share, b.Rank(i)))
	}
	for _, column := range [...]*column{&c.inputs, &c.outputs} {
		for i := range column.hashes {
			if !open[column.hashes[i].Part(partBits)] {
				c.clear[column.shares[i]] = false
			}
		}
	}
	b.locks.keys = keys
	return keys[firstKey:]
}

// add appends some hashes of a share to the column, and their keys to a list.
func (c *column) add(hashes []protocol.Hash, share int, keys []hot.Key) []hot.Key {
	for i := range hashes {
		c.hashes, c.shares, keys = append(c.hashes, hashes[i]), append(c.shares, uint32(share)), append(keys, hashes[i].Key())
	}
	return keys
}

func (c *column) empty() { c.hashes, c.shares = c.hashes[:0], c.shares[:0] }

// swap leaves in a column only the hashes of shares that are clear so far, and has those removed or added. A share is not clear if that fails.
func (c *column) swap(clear []bool, all func([]protocol.Hash, []bool)) {
	if slices.Contains(clear, false) {
		n := 0
		for i, share := range c.shares {
			if c.hashes[n], c.shares[n] = c.hashes[i], share; clear[share] {
				n++
			}
		}
		c.hashes, c.shares = c.hashes[:n], c.shares[:n]
	}
	c.swapped = sized(c.swapped, len(c.hashes))
	all(c.hashes, c.swapped)
	for i, swapped := range c.swapped {
		if !swapped {
			clear[c.shares[i]] = false
		}
	}
}

// putBack undoes all that has been done for the shares of a group that are not clear.
func (s *Shard) putBack(b *batch, first int) {
	c := &s.columns
	for i, share := range c.outputs.shares {
		if !c.clear[share] {
			if s.held.surplus--; c.outputs.swapped[i] {
				s.swapBack(nil, c.outputs.hashes[i:i+1])
			}
		}
	}
	for i, share := range c.inputs.shares {
		if !c.clear[share] {
			if s.held.surplus++; c.inputs.swapped[i] {
				s.swapBack(c.inputs.hashes[i:i+1], nil)
			}
		}
	}
	for i, clear := range c.clear {
		if clear {
			continue
		}
		for j, locked := range b.locks.within(c.locked, first, i) {
			if locked {
				s.held.Delete(b.locks.keys[int(b.locks.firsts[first+i])+j])
			}
		}
	}
}

func sized(flags []bool, n int) []bool { return slices.Grow(flags[:0], n)[:n] }

// A lockList is the keys of a batch's hashes in order, by which a Resolve frees them without reading the shares' hashes again.
type lockList struct {
	keys   []hot.Key
	firsts []uint32 // for each share, and for their end: the place of its first key
}

// reserve makes an empty list with room for some shares.
func (l *lockList) reserve(shares []protocol.Share) {
	hashes := 0
	for i := range shares {
		hashes += shares[i].Len()
	}
	l.keys, l.firsts = make([]hot.Key, 0, hashes), make([]uint32, 1, len(shares)+1)
}

func (l *lockList) add(share *protocol.Share) {
	for _, h := range slices.Concat(share.Inputs, share.Outputs) {
		l.keys = append(l.keys, h.Key())
	}
	l.firsts = append(l.firsts, uint32(len(l.keys)))
}

// within returns the flags of one share's hashes, given those of a group and the share's place in it.
func (l *lockList) within(flags []bool, first, place int) []bool {
	return flags[l.firsts[first+place]-l.firsts[first] : l.firsts[first+place+1]-l.firsts[first]]
}

// A span is some neighbours in a [lockList].
type span struct{ first, end uint32 }

// freeLater adds a held share to a span that is to be freed. If it does not follow on, that span is freed and another begins.
func (s *Shard) freeLater(b *batch, pending span, i uint32) span {
	share, own := &b.Shares[i], span{b.locks.firsts[i], b.locks.firsts[i+1]}
	guard.Check(int(own.end-own.first) == share.Len())
	s.held.surplus -= int64(len(share.Outputs) - len(share.Inputs))
	if own.first == pending.end {
		return span{pending.first, own.end}
	}
	s.freeNow(b, pending)
	return own
}

func (s *Shard) freeNow(b *batch, pending span) {
	keys := b.locks.keys[pending.first:pending.end]
	s.expect(s.held.DeleteAll(keys) == len(keys), "a lock has changed")
}
