package table

import (
	"math/bits"
	"slices"
	"unsafe"
)

// Inline is a rival layout: a cuckoo table whose slots are the records
// themselves, eight to a bucket, with a byte of tag each. It has the same parts
// and pages as a [Table], and is kept 88 to 94% full.
type Inline struct {
	pool    pool
	parts   [1 << 12]inlinePart
	scratch [][32]byte
}

type inlinePart struct {
	tags, records []pageID
	buckets, len  uint32
}

const byteOnes = 0x0101010101010101

func (t *Inline) part(r *[32]byte) *inlinePart { return &t.parts[int(r[4])<<4|int(r[5])>>4] }

func (t *Inline) tags(p *inlinePart, b uint32) *uint64 {
	return &(*page)(t.pool.at(p.tags[b/512]))[b%512]
}

func (t *Inline) slot(p *inlinePart, b uint32, i int) *[32]byte {
	return (*[32]byte)(unsafe.Add(t.pool.at(p.records[b/16]), int(b%16)*256+i*32))
}

func (p *inlinePart) other(b uint32, tag uint64) uint32 {
	d := int32(uint32(uint64(uint32(tag)*0x9e3779b1)*uint64(p.buckets)>>32) - b)
	return uint32(d + d>>31&int32(p.buckets))
}

func (p *inlinePart) aim(r *[32]byte) (b [2]uint32, tag uint64) {
	key := Key(r)
	tag = max(key&0xff, 1)
	b[0] = uint32(key >> 32 * uint64(p.buckets) >> 32)
	b[1] = p.other(b[0], tag)
	return b, tag
}

// matchBytes has bit 8i set if byte i of word is tag.
func matchBytes(word, tag uint64) uint64 {
	d := word ^ tag*byteOnes
	return byteOnes << 7 &^ (d | (d | byteOnes<<7 - byteOnes)) >> 7
}

func (t *Inline) match(p *inlinePart, b [2]uint32, tag uint64) uint64 {
	return matchBytes(*t.tags(p, b[0]), tag) | matchBytes(*t.tags(p, b[1]), tag)<<1
}

func (t *Inline) find(p *inlinePart, r *[32]byte) (uint32, int, bool) {
	if p.buckets == 0 {
		return 0, 0, false
	}
	b, tag := p.aim(r)
	for m := t.match(p, b, tag); m != 0; m &= m - 1 {
		if bit := bits.TrailingZeros64(m); *t.slot(p, b[bit&1], bit/8) == *r {
			return b[bit&1], bit / 8, true
		}
	}
	return 0, 0, false
}

// Has reports whether a record is there.
func (t *Inline) Has(r *[32]byte) bool {
	_, _, found := t.find(t.part(r), r)
	return found
}

// Remove reports whether the record was there.
func (t *Inline) Remove(r *[32]byte) bool {
	p := t.part(r)
	b, i, found := t.find(p, r)
	if found {
		*t.tags(p, b) &^= 0xff << (8 * i)
		p.len--
	}
	return found
}

// Add reports whether the record is new.
func (t *Inline) Add(r *[32]byte) bool {
	p := t.part(r)
	if _, _, found := t.find(p, r); found {
		return false
	}
	homeless := *r
	for p.len*100 >= p.buckets*8*94 || !t.insert(p, &homeless) {
		t.grow(p)
	}
	p.len++
	return true
}

// insert leaves in r the record that found no room, if it fails.
func (t *Inline) insert(p *inlinePart, r *[32]byte) bool {
	pair, tag := p.aim(r)
	b := pair[0]
	if bits.OnesCount64(matchBytes(*t.tags(p, pair[1]), 0)) > bits.OnesCount64(matchBytes(*t.tags(p, b), 0)) {
		b = pair[1]
	}
	for kicks := range uint64(maxKicks) {
		tags := t.tags(p, b)
		if free := matchBytes(*tags, 0); free != 0 {
			i := bits.TrailingZeros64(free) / 8
			*tags |= tag << (8 * i)
			*t.slot(p, b, i) = *r
			return true
		}
		i := int((tag + kicks) * 0x9e3779b97f4a7c15 >> 61)
		evicted := *tags >> (8 * i) & 0xff
		*tags ^= (evicted ^ tag) << (8 * i)
		slot := t.slot(p, b, i)
		*slot, *r = *r, *slot
		tag, b = evicted, p.other(b, evicted)
	}
	return false
}

func (t *Inline) grow(p *inlinePart) {
	t.scratch = t.scratch[:0]
	for b := range p.buckets {
		for used := byteOnes &^ matchBytes(*t.tags(p, b), 0); used != 0; used &= used - 1 {
			t.scratch = append(t.scratch, *t.slot(p, b, bits.TrailingZeros64(used)/8))
		}
	}
	for done := false; !done; {
		pages := len(p.records) + max(1, len(p.records)*6/100)
		p.buckets = uint32(pages * 16)
		p.records, p.tags = t.pool.resize(p.records, pages), t.pool.resize(p.tags, (pages+31)/32)
		for _, id := range p.tags {
			*(*page)(t.pool.at(id)) = page{}
		}
		done = !slices.ContainsFunc(t.scratch, func(r [32]byte) bool { return !t.insert(p, &r) })
	}
}

// Prefetch is [Table.Prefetch].
func (t *Inline) Prefetch(records [][32]byte) {
	for batch := range slices.Chunk(records, prefetchBatch) {
		t.prefetch(batch)
	}
}

func (t *Inline) prefetch(batch [][32]byte) {
	var (
		next  wanted
		pairs [prefetchBatch][2]uint32
		tags  [prefetchBatch]uint64
		slots [prefetchBatch]int
	)
	for i := range batch {
		next.add(unsafe.Pointer(t.part(&batch[i])))
	}
	next.fetch()
	for i := range batch {
		p := t.part(&batch[i])
		if p.buckets == 0 {
			return
		}
		pairs[i], tags[i] = p.aim(&batch[i])
		next.add(unsafe.Pointer(&p.tags[0]))
	}
	next.fetch()
	for i := range batch {
		p := t.part(&batch[i])
		next.add(unsafe.Pointer(t.tags(p, pairs[i][0])))
		next.add(unsafe.Pointer(t.tags(p, pairs[i][1])))
	}
	next.fetch()
	for i := range batch {
		p := t.part(&batch[i])
		m := t.match(p, pairs[i], tags[i])
		if m == 0 {
			m = t.match(p, pairs[i], 0) | 1<<56
		}
		bit := bits.TrailingZeros64(m)
		pairs[i][0], slots[i] = pairs[i][bit&1], bit/8
		next.add(unsafe.Pointer(&p.records[pairs[i][0]/16]))
	}
	next.fetch()
	for i := range batch {
		next.add(unsafe.Pointer(t.slot(t.part(&batch[i]), pairs[i][0], slots[i])))
	}
	next.fetch()
}
