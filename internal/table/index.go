package table

import (
	"math/bits"
	"unsafe"
)

const (
	bucketSlots = 16
	pageBuckets = pageBytes / 64
	pageSlots   = pageBuckets * bucketSlots

	// pageLimit is how many of a page's slots may be used, on average: 95%.
	// Fuller than that, most insertions have to move another entry.
	pageLimit = pageSlots * 95 / 100

	// maxKicks bounds the entries that one insertion moves before it gives up.
	maxKicks = 256

	// maxPartRecords leaves at least four bits of every entry for the tag.
	maxPartRecords = 1 << 27
)

// An index finds a record's position in its part. It is a cuckoo table: an entry
// is in one of two buckets, and deleting it leaves nothing behind, which is why
// churn does not slow it.
type index struct {
	pages []pageID
}

// tagMask covers the bits of an entry that come from the record's key: the upper
// 16, or fewer in a large part. The rest are its position. No tag is zero.
func (x *index) tagMask() uint32 {
	return ^uint32(0) << (bits.Len32(uint32(x.limit()+maxHoles)|0xffff) & 31)
}

// A bucket is one cache line of entries. Their upper halves are packed four to a
// word, so that all 16 tags are compared in a few instructions.
type bucket struct {
	upper [4]uint64
	lower [bucketSlots]uint16
}

func (b *bucket) get(slot int) uint32 {
	return uint32(b.upper[slot&3]>>(slot&12*4))<<16 | uint32(b.lower[slot&15])
}

func (b *bucket) set(slot int, entry uint32) {
	word, shift := &b.upper[slot&3], slot&12*4
	*word = *word&^(0xffff<<shift) | uint64(entry>>16)<<shift
	b.lower[slot&15] = uint16(entry)
}

// A matches value is a set of slots in a pair of buckets. Bit 16i+8k+j stands for
// slot 4i+j of bucket k.
type matches uint64

// match returns the slots that hold a tag.
func (b *bucket) match(tag, tagMask uint32) matches {
	const ones, tops = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	want, mask := uint64(tag>>16)*ones, uint64(tagMask>>16)*ones
	equal := func(word uint64) uint64 {
		differ := word&mask ^ want
		return tops &^ (differ | (differ | tops - ones))
	}
	return matches(equal(b.upper[0])>>15 | equal(b.upper[1])>>14 | equal(b.upper[2])>>13 | equal(b.upper[3])>>12)
}

// A probe is the two buckets in which a key's entry may be.
type probe struct {
	buckets      [2]*bucket
	numbers      [2]uint32
	tag, tagMask uint32
}

func (p *probe) match(tag uint32) matches {
	return p.buckets[0].match(tag, p.tagMask) | p.buckets[1].match(tag, p.tagMask)<<8
}

// first returns the first of some matches.
func (p *probe) first(m matches) (b *bucket, slot int) {
	bit := bits.TrailingZeros64(uint64(m))
	return p.buckets[bit>>3&1], bit>>4<<2 | bit&3
}

// choose sets a probe's tag and bucket numbers.
func (x *index) choose(p *probe, key uint64) {
	p.tagMask = x.tagMask()
	p.tag = max(uint32(key)&p.tagMask, -p.tagMask)
	p.numbers[0] = x.scale(uint32(key >> 32))
	p.numbers[1] = x.other(p.numbers[0], p.tag)
}

// locate points a probe at the buckets that it has chosen.
func (x *index) locate(p *probe, pool *pool) {
	p.buckets[0], p.buckets[1] = x.bucket(pool, p.numbers[0]), x.bucket(pool, p.numbers[1])
}

// aim points a probe at a key's buckets.
func (x *index) aim(p *probe, pool *pool, key uint64) {
	x.choose(p, key)
	x.locate(p, pool)
}

// scale maps random bits to a bucket's number.
func (x *index) scale(random uint32) uint32 {
	return uint32(uint64(random) * uint64(len(x.pages)*pageBuckets) >> 32)
}

// other returns an entry's second bucket given either one. It needs only the
// tag, so an entry moves without its record being read.
func (x *index) other(n, tag uint32) uint32 {
	difference := int32(x.scale(tag>>16*0x9e3779b1) - n)
	return uint32(difference + difference>>31&int32(len(x.pages)*pageBuckets))
}

func (x *index) bucket(pool *pool, n uint32) *bucket {
	return (*bucket)(unsafe.Add(pool.at(x.pages[n/pageBuckets]), n%pageBuckets*64))
}

// insert adds an entry, to the emptier of its buckets. After a failure some
// entry is lost, and the index must be built again.
func (x *index) insert(p *probe, pool *pool, position uint32) bool {
	const inFirst = 0x000f_000f_000f_000f
	free := p.match(0)
	if free == 0 {
		return x.kick(pool, p.numbers[0], p.tag|position)
	}
	choice := free & inFirst
	if second := free &^ inFirst; bits.OnesCount64(uint64(second)) > bits.OnesCount64(uint64(choice)) {
		choice = second
	}
	b, slot := p.first(choice)
	b.set(slot, p.tag|position)
	return true
}

// kick puts an entry in the full bucket n, in place of one that it sends to its
// other bucket, and so on until one finds room.
func (x *index) kick(pool *pool, n, entry uint32) bool {
	b, tagMask := x.bucket(pool, n), x.tagMask()
	for kicks := range uint32(maxKicks) {
		slot := int((entry + kicks) * 0x9e3779b1 >> 28)
		evicted := b.get(slot)
		b.set(slot, entry)
		entry, n = evicted, x.other(n, evicted&tagMask)
		b = x.bucket(pool, n)
		if free := b.match(0, tagMask); free != 0 {
			_, slot = (&probe{}).first(free)
			b.set(slot, entry)
			return true
		}
	}
	return false
}

// reset empties the index and gives it a number of pages.
func (x *index) reset(pool *pool, pages int) {
	x.pages = pool.resize(x.pages, pages)
	for _, id := range x.pages {
		*(*page)(pool.at(id)) = page{}
	}
}

// limit returns how many entries the index may hold.
func (x *index) limit() int { return len(x.pages) * pageLimit }
