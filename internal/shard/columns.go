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
	clear           []bool  // by share
	locked          []bool  // by hash
	places          []place // likewise
	all             column
	inputs, outputs column // the two halves of that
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
//
// The processor cannot predict the lengths of a share's lists. So the hashes are first only listed, four at a time, and then copied in one loop.
func (s *Shard) gather(b *batch, first int) []hot.Key {
	c, firstKey, shares := &s.columns, len(b.locks.keys), b.Shares[first:]
	places, firsts, taken, inputs := c.places[:0], b.locks.firsts, 0, 0
	for ; taken < len(shares) && len(places) < groupHashes; taken++ {
		places = appendPlaces(places, place(taken)<<shareShift, len(shares[taken].Inputs))
		places = appendPlaces(places, place(taken)<<shareShift|isOutput, len(shares[taken].Outputs))
		firsts, inputs = append(firsts, uint32(firstKey+len(places))), inputs+len(shares[taken].Inputs)
	}
	c.places, b.locks.firsts, c.clear = places, firsts, sized(c.clear, taken)
	for i := range c.clear {
		c.clear[i] = len(s.reserved) == 0 || !s.reserved.bar(&shares[i], b.Rank(first+i))
	}
	b.locks.keys = slices.Grow(b.locks.keys, len(places))[:firstKey+len(places)]
	c.all = column{sized(c.all.hashes, len(places)), sized(c.all.shares, len(places)), sized(c.all.swapped, len(places))}
	c.inputs, c.outputs = c.all.cut(0, inputs), c.all.cut(inputs, len(places))
	keys, all, next, open, partBits := b.locks.keys[firstKey:], c.all, [2]int{0, inputs}, s.ranges.open, s.Layout.PartBits
	for i, p := range places {
		share, kind := &shares[p>>shareShift], p/isOutput%2
		h := &(*[...]*[]protocol.Hash{&share.Inputs, &share.Outputs}[kind])[p%isOutput]
		keys[i], all.shares[next[kind]] = h.Key(), uint32(p>>shareShift)
		value := *h // or the copy would be a call, in case the two overlap
		all.hashes[next[kind]] = value
		if next[kind]++; !open[h.Part(partBits)] {
			c.clear[p>>shareShift] = false
		}
	}
	return keys
}

// A place names a hash by its share's place in a group, its list, and its own place in that.
type place uint64

const shareShift, isOutput = 32, 1 << 31

// appendPlaces appends n places, from the first on.
func appendPlaces(places []place, first place, n int) []place {
	for end := len(places) + n; ; first += 4 {
		if places = append(places, first, first+1, first+2, first+3); len(places) >= end {
			return places[:end]
		}
	}
}

func (c *column) cut(from, to int) column {
	return column{c.hashes[from:to], c.shares[from:to], c.swapped[from:to]}
}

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

func sized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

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
