package table

import (
	"math/bits"
	"unsafe"

	"kestrel.example/kestrel/internal/base/hot"
)

// This file finds, adds, locks or stages a whole column of records, with the results of doing so one by one.
//
// A search is a chain of cache misses: the part, its list of index pages, the bucket, its list of record pages, and the
// record. Here each link is taken for a stride of records at once, in a loop so short that the misses overlap.
// The last loop deals with each record in turn. If that is not as the stride expects, it is searched for afresh.

// Absent stands for the position of a record that is not there.
const Absent = ^uint32(0)

// A stride is the searches that wait for memory together.
type stride struct {
	all       [hot.Stride]search
	keys      [hot.Stride]uint64
	addresses [2 * hot.Stride]unsafe.Pointer
}

// FindAll sets the position of each record.
func (t *Table[R]) FindAll(records []R, positions []uint32) {
	var next stride
	for done := 0; done < len(records); {
		searches := t.aimAll(&next, records[done:])
		t.fetchTagged(&next, searches)
		for i := range searches {
			switch s := &searches[i]; {
			case s.record != nil && equal((*R)(s.record), &records[done]):
				positions[done] = s.position
			case s.tagged == 0 && !s.bucket.wasPassed(s.key):
				positions[done] = Absent
			default:
				positions[done], _ = t.Find(&records[done])
			}
			done++
		}
	}
}

// Prefetch brings into the processor's cache what finding or removing the records one by one will read.
func (t *Table[R]) Prefetch(records []R) {
	if t.pool.onHeap() { // so small a table stays in the cache anyway
		return
	}
	for next := new(stride); len(records) > 0; {
		searches := t.aimAll(next, records)
		t.fetchTagged(next, searches)
		records = records[len(searches):]
	}
}

// AddAll adds the records that are not there, and sets which those were.
func (t *Table[R]) AddAll(records []R, added []bool) {
	for done := 0; done < len(records); {
		searches := t.aimAll(t.scratch(), records[done:])
		t.fetchRoom(t.stride, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i, done = i+1, done+1 {
			s, r := &searches[i], &records[done]
			if slot := s.free.first(); s.hasRoomAt(slot) && s.part.entries() < s.part.index.limit {
				s.bucket[slot], added[done] = newEntry(s.tag, s.part.nextPosition(), plain), true
				t.store(s.part, r, s.key)
			} else {
				_, added[done] = t.Add(r)
			}
		}
	}
}

// StageAll is [Table.Stage] for the records of a holding from one up to another.
func (t *Table[R]) StageAll(h *Holding[R], from, to int) {
	for from < to {
		searches := t.aimAll(t.scratch(), h.records[from:to])
		t.fetchRoom(t.stride, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i, from = i+1, from+1 {
			s, r := &searches[i], &h.records[from]
			if slot := s.free.first(); s.hasRoomAt(slot) && s.part.entries() < s.part.index.limit {
				s.bucket[slot], h.places[from] = newEntry(s.tag, s.part.nextPosition(), staged), s.placeOf(slot)
				t.store(s.part, r, s.key)
			} else {
				t.Stage(h, from)
			}
		}
	}
}

// hasRoomAt reports whether the record is certainly absent, and may have the first slot that was free. While a stride
// only adds, each entry takes the first free slot that it meets. So if the same record has come since, that slot is taken.
func (s *search) hasRoomAt(slot uint32) bool {
	return s.tagged|slots(s.bucket[slot]) == 0 && s.free != 0 && !s.bucket.wasPassed(s.key)
}

// LockAll is [Table.Lock] for as many records of a holding as there are positions, from one on.
func (t *Table[R]) LockAll(h *Holding[R], from int, positions []uint32) {
	for done := 0; done < len(positions); {
		searches := t.aimAll(t.scratch(), h.records[from+done:from+len(positions)])
		t.fetchTagged(t.stride, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i, done = i+1, done+1 {
			s := &searches[i]
			if slot := s.tagged.first(); s.record != nil && s.bucket[slot] == s.entry && equal((*R)(s.record), &h.records[from+done]) {
				positions[done] = t.lockAt(s, slot, h, from+done)
			} else {
				positions[done] = t.Lock(h, from+done)
			}
		}
	}
}

// scratch returns the stride of the one goroutine that may change the table.
func (t *Table[R]) scratch() *stride {
	if t.stride == nil {
		t.stride = new(stride)
	}
	return t.stride
}

// aimAll starts the searches for the first records, and compares their first buckets.
func (t *Table[R]) aimAll(next *stride, records []R) []search {
	records = records[:min(hot.Stride, len(records))]
	searches, addresses, parts, pool := next.all[:len(records)], &next.addresses, t.parts, t.pool
	for i, key := range keysOf(records, next.keys[:]) {
		searches[i].part, searches[i].key = &parts[t.PartOf(&records[i])], key
	}
	if !t.listsAreCached() {
		for i := range searches {
			addresses[2*i], addresses[2*i+1] = unsafe.Pointer(searches[i].part), searches[i].part.secondLine()
		}
		hot.Fetch(addresses[:2*len(searches)])
		for i := range searches {
			p := searches[i].part
			addresses[2*i+1] = unsafe.Pointer(&p.holes[p.gaps%maxHoles])
			if n := p.index.home(searches[i].key) / pageBuckets; int(n) < len(p.index.pages) {
				addresses[2*i] = unsafe.Pointer(&p.index.pages[n])
			}
		}
		hot.Fetch(addresses[:2*len(searches)])
	}
	for i := range searches {
		s := &searches[i]
		b, x := &noBucket, &s.part.index
		if s.start(); len(x.pages) > 0 {
			b = x.bucket(&pool, s.number)
		}
		s.bucket = b
	}
	fetchBuckets(searches)
	t.compare(searches)
	return searches
}

// listsAreCached reports whether the parts and their lists of pages are so few that fetching them would only cost time.
func (t *Table[R]) listsAreCached() bool { return len(t.parts) <= 256 && len(t.pool.regions) <= 8 }

// fetchTagged starts to fetch the record of each search's first entry with its tag, if that is plain. A search that has none goes on to its second bucket.
func (t *Table[R]) fetchTagged(next *stride, searches []search) {
	var further uint64
	for i := range searches {
		further |= uint64(searches[i].tagged-1) >> 31 << (i % hot.Stride)
	}
	for left := further; left != 0; left &= left - 1 {
		i := bits.TrailingZeros64(left)
		if s := &searches[i]; s.bucket.wasPassed(s.key) && s.advance(&t.pool) {
			fetchBuckets(searches[i : i+1])
		} else {
			further &^= 1 << i
		}
	}
	for ; further != 0; further &= further - 1 {
		t.compare(searches[bits.TrailingZeros64(further):][:1])
	}
	for i := range searches {
		s := &searches[i]
		s.entry = s.bucket[s.tagged.first()]
		if s.position = s.entry.number(s.tagMask); s.tagged == 0 || s.entry.state() != plain || s.position >= s.part.end {
			s.position = Absent
		}
	}
	t.fetchRecords(next, searches)
}

// fetchRoom starts to fetch where the records will probably go, and the second buckets that will be needed.
func (t *Table[R]) fetchRoom(next *stride, searches []search) {
	for i := range searches {
		s := &searches[i]
		if s.position = s.part.nextPosition(); s.free == 0 || s.bucket.wasPassed(s.key) {
			x := &s.part.index
			fetchBuckets([]search{{bucket: x.bucket(&t.pool, x.after(s.number))}})
		}
	}
	t.fetchRecords(next, searches)
}

// fetchRecords takes the last two links. A search's record is nil if its position has no page.
func (t *Table[R]) fetchRecords(next *stride, searches []search) {
	addresses, pool, n := &next.addresses, t.pool, 0
	for i := range searches {
		s, record := &searches[i], unsafe.Pointer(nil)
		if pages, page := s.part.records, s.position/t.pageRecords(); int(page) < len(pages) {
			record = unsafe.Add(pool.at(pages[page]), uintptr(s.position)*unsafe.Sizeof(*new(R))%pageBytes)
			addresses[n%len(addresses)], n = record, n+1
		}
		s.record = record
	}
	hot.Fetch(addresses[:n])
}
