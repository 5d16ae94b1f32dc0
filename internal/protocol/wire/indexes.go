package wire

import (
	"iter"
	"math/bits"
	"slices"
)

// maskBits is how many neighbouring indexes one byte can describe.
const maskBits = 6

// Indexes codes a strictly ascending list of numbers from 0 to limit. It takes a sixth
// of a byte for each where they are dense, and one or two bytes where they are sparse.
//
// The encoding is a sequence of numbers that ends with zero. An odd number is a mask:
// its other bits say which of the next six indexes are in the list. An even number is
// twice the count of indexes to skip before one that is in the list.
func Indexes(c *Codec, list *[]uint32, limit uint32) {
	if c.reading {
		*list = c.appendIndexes(nil, limit)
		return
	}
	for rest, next := *list, uint32(0); len(rest) > 0; {
		if gap := rest[0] - next; gap >= maskBits {
			c.put(uint64(gap) << 1)
			rest, next = rest[1:], rest[0]+1
			continue
		}
		var mask uint64
		for ; len(rest) > 0 && rest[0]-next < maskBits; rest = rest[1:] {
			mask |= 1 << (rest[0] - next)
		}
		c.put(mask<<1 | 1)
		next += maskBits
	}
	c.put(0)
}

func (c *Codec) appendIndexes(list []uint32, limit uint32) []uint32 {
	most := 0 // each index takes a bit besides the lowest of its number
	for _, b := range c.data {
		if b == 0 || most > int(limit) {
			break
		}
		most += bits.OnesCount8(b >> 1)
	}
	list = slices.Grow(list, most)
	for next := uint64(0); ; {
		var token uint32
		if Number(c, &token); token == 0 {
			return list
		}
		first, mask := next, token>>1
		if next += maskBits; token&1 == 0 {
			first, mask = first+uint64(mask), 1
			next = first + 1
		}
		if mask == 0 || mask >= 1<<maskBits || first+uint64(bits.Len32(mask)-1) > uint64(limit) {
			c.fail(ErrMalformed)
			return list
		}
		for ; mask != 0; mask &= mask - 1 {
			list = append(list, uint32(first)+uint32(bits.TrailingZeros32(mask)))
		}
	}
}

// Grouped codes at most limit items, each of which has an index from 0 to limit. Neighbours
// that differ only in their ascending indexes form a group. It is written as the [Indexes]
// of its items, and then once whatever code writes, which is the rest of an item.
func Grouped[T comparable](c *Codec, items *[]T, limit uint32, index func(*T) *uint32, code func(*T, *Codec)) {
	var item T // the rest of the group's items, with any index
	var indexes []uint32
	at := index(&item)
	if c.reading {
		*items = nil
		for indexes := range c.Groups(limit) {
			code(&item, c)
			list := slices.Grow(*items, len(indexes))
			for _, i := range indexes {
				list = append(list, item) // and then the index, since to copy what has just been changed stalls the processor
				*index(&list[len(list)-1]) = i
			}
			*items = list
		}
		return
	}
	for rest := *items; len(rest) > 0; {
		item = rest[0]
		indexes = append(indexes[:0], *at)
		for rest = rest[1:]; len(rest) > 0; rest = rest[1:] {
			previous := *at
			if *at = *index(&rest[0]); *at <= previous || item != rest[0] {
				break
			}
			indexes = append(indexes, *at)
		}
		Indexes(c, &indexes, limit)
		code(&item, c)
	}
	c.put(0) // a group of no items
}

// Groups reads what [Grouped] wrote, and yields each group's indexes. The caller must then read the rest of its item.
func (c *Codec) Groups(limit uint32) iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		var indexes []uint32
		for items := 0; ; {
			indexes = c.appendIndexes(indexes[:0], limit)
			items += len(indexes)
			if c.Require(items <= int(limit)); len(indexes) == 0 || !yield(indexes) {
				return
			}
		}
	}
}
