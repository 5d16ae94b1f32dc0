package outcome

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A sortKey is a tag rotated to start at byte 4. That puts a table's parts in
// order, and puts last the bytes that a group's payments partly share.
type sortKey struct{ hi, lo uint64 }

func sortKeyOf(tag *protocol.Tag) sortKey {
	hi, lo := binary.BigEndian.Uint64(tag[:8]), binary.BigEndian.Uint64(tag[8:])
	return sortKey{hi<<32 | lo>>32, lo<<32 | hi>>32}
}

func (k sortKey) compare(other sortKey) int {
	if k.hi != other.hi {
		return cmp.Compare(k.hi, other.hi)
	}
	return cmp.Compare(k.lo, other.lo)
}

type entry struct {
	key      sortKey
	tail     protocol.Tail
	rejected bool
}

// A sorter sorts random keys in linear time, and reuses its memory.
type sorter struct {
	sorted []entry
	ends   []uint32
}

// sort returns in order some entries whose keys agree in their first sharedBits.
// It deals them by their next bits into more bins than there are entries, which
// leaves few to be compared.
func (s *sorter) sort(entries []entry, sharedBits int) []entry {
	binBits := bits.Len(uint(len(entries)))
	bin := func(e entry) uint64 { return e.key.hi << sharedBits >> (64 - binBits) }
	s.sorted = slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	s.ends = append(s.ends[:0], make([]uint32, 1<<binBits)...)
	for _, e := range entries {
		s.ends[bin(e)]++
	}
	start := uint32(0)
	for i, n := range s.ends {
		s.ends[i], start = start, start+n // every bin is empty so far, and ends where it starts
	}
	for _, e := range entries {
		end := &s.ends[bin(e)]
		s.sorted[*end] = e
		*end++
	}
	start = 0
	for _, end := range s.ends {
		if end-start > 1 {
			slices.SortFunc(s.sorted[start:end], func(a, b entry) int { return a.key.compare(b.key) })
		}
		start = end
	}
	return s.sorted
}
