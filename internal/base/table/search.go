package table

import (
	"slices"
	"sync"
	"unsafe"
)

// This file finds, makes and deletes the entry of one record, and builds a part's index again.

// begin starts the search for a record.
func (t *Table[R]) begin(s *search, r *R) {
	s.part, s.key = &t.parts[t.PartOf(r)], Key(r)
	t.restart(s)
}

// restart takes a search that has its part and key to its first bucket.
func (t *Table[R]) restart(s *search) {
	s.aim(&t.pool)
	t.compare(unsafe.Slice(s, 1))
}

func (t *Table[R]) compare(searches []search) { t.expect(compare(searches)) }

// expect checks something that only a flipped bit can make false.
func (t *Table[R]) expect(sound bool) bool {
	if !sound {
		t.damaged = true
	}
	return sound
}

// Whether a search is also for a record that is locked.
const withLocked, withoutLocked = true, false

// seek takes a search on to a record's entry, and returns the slot of its bucket that has that.
func (t *Table[R]) seek(s *search, r *R, locks bool) (slot uint32, found bool) {
	for {
		for tagged := s.tagged; tagged != 0; tagged &= tagged - 1 {
			slot = tagged.first()
			switch e := s.bucket[slot]; e.state() {
			case plain, staged:
				// Packing cannot find the entry of a record that a flipped bit has changed, and leaves it pointing past the end.
				position := e.number(s.tagMask)
				found = position < s.part.end && equal(t.record(s.part, position), r)
			case locked:
				found = locks && t.locks(e.number(s.tagMask), s.placeOf(slot), r)
			}
			if found {
				return slot, true
			}
		}
		if !s.bucket.wasPassed(s.key) || !s.advance(&t.pool) {
			return 0, false
		}
		t.compare(unsafe.Slice(s, 1))
	}
}

// insert makes an entry, in an index that is within its limit, and leaves the search at it.
func (t *Table[R]) insert(s *search, number uint32, state entry) (slot uint32) {
	if s.passed > 0 {
		t.restart(s)
	}
	for s.free == 0 {
		if s.bucket.count(s.key, 1); !s.advance(&t.pool) {
			panic("table: an index has changed in memory by itself: check this machine's RAM, and then restart the node")
		}
		t.compare(unsafe.Slice(s, 1))
	}
	slot = s.free.first()
	s.bucket[slot] = newEntry(s.tag, number, state)
	return slot
}

// makeRoom grows a part's index if it is full, and then starts the search again.
func (t *Table[R]) makeRoom(s *search) {
	if p := s.part; p.entries() >= p.index.limit {
		t.reindex(p, t.grown(len(p.index.pages)))
		t.restart(s)
	}
}

// delete frees the slot at which a search has ended.
func (t *Table[R]) delete(s *search, slot uint32) {
	s.bucket[slot] = 0
	s.part.index.countPassed(&t.pool, s.key, s.number, -1)
}

// equal is == without a call.
func equal[R Record](a, b *R) bool {
	last := unsafe.Sizeof(*a) - 16
	x, y := unsafe.Pointer(a), unsafe.Pointer(b)
	return *(*[16]byte)(x) == *(*[16]byte)(y) && *(*[16]byte)(unsafe.Add(x, last)) == *(*[16]byte)(unsafe.Add(y, last))
}

func indexPages(entries int) int { return (entries + pageLimit - 1) / pageLimit }

func (t *Table[R]) grown(pages int) int { return pages + max(1, pages*t.options.GrowthPercent/100) }

// A filling is the scratch space of [Table.reindex].
type filling struct {
	pages []*[pageBuckets]bucket
	used  []uint8  // slots, in each bucket
	seen  []uint64 // has a bit set for each key so far
	left  []uint32 // the positions whose first buckets were full
}

// seenWords is how much of [filling.seen] each bucket has.
const seenWords = 8

var fillings = sync.Pool{New: func() any { return new(filling) }}

// reindex builds a part's index again, with enough pages for its entries, and reports whether its records
// are distinct. Damage can make two the same. The second then gets no entry, which a check will find.
//
// It counts each bucket's entries, and searches only for the few keys whose bit it has seen, so it seldom reads a bucket.
func (t *Table[R]) reindex(p *part, pages int) (distinct bool) {
	t.moves++
	p.index.reset(&t.pool, pages)
	f := fillings.Get().(*filling)
	defer fillings.Put(f)
	f.pages, f.left = f.pages[:0], f.left[:0]
	for _, id := range p.index.pages {
		f.pages = append(f.pages, (*[pageBuckets]bucket)(t.pool.at(id)))
	}
	defer clear(f.pages)
	f.used, f.seen = zeroed(f.used, pages*pageBuckets), zeroed(f.seen, pages*pageBuckets*seenWords)

	distinct = true
	tagMask, buckets, used, seen := p.index.tagMask, f.pages, f.used, f.seen
	var keys [pageBytes / 16]uint64
	for first, run := range t.runs(p) {
		for i, key := range keysOf(run, keys[:]) {
			n, position := p.index.home(key), first+uint32(i)
			word, bit := &seen[n*seenWords+uint32(key>>6%seenWords)], uint64(1)<<(key%64)
			if slot := used[n]; slot == bucketSlots {
				f.left = append(f.left, position)
			} else if *word&bit != 0 && t.hasTwin(&search{part: p, key: key}, &run[i]) {
				distinct = false
			} else {
				buckets[n/pageBuckets][n%pageBuckets][slot%bucketWords] = newEntry(entry(key)&tagMask, position, plain)
				used[n], *word = slot+1, *word|bit
			}
		}
	}
	for _, position := range f.left {
		r := t.record(p, position)
		if s := (search{part: p, key: Key(r)}); t.hasTwin(&s, r) {
			distinct = false
		} else {
			t.insert(&s, position, plain)
		}
	}
	t.reindexHoldings(p)
	return distinct
}

// hasTwin looks in the search's part, even if a flipped bit says that the record belongs in another.
func (t *Table[R]) hasTwin(s *search, r *R) bool {
	t.restart(s)
	_, found := t.seek(s, r, withoutLocked)
	return found
}

func zeroed[T any](list []T, n int) []T {
	list = slices.Grow(list[:0], n)[:n]
	clear(list)
	return list
}
