package table

import (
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
	all   [hot.Stride]search
	burst hot.Burst
}

// FindAll sets the position of each record.
func (t *Table[R]) FindAll(records []R, positions []uint32) {
	var next stride
	for done := 0; done < len(records); {
		searches := t.aimAll(&next, records[done:])
		t.fetchTagged(&next.burst, searches)
		for i := range searches {
			switch s := &searches[i]; {
			case s.record != nil && equal((*R)(s.record), &records[done]):
				positions[done] = s.entry.number(s.tagMask)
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
		t.fetchTagged(&next.burst, searches)
		records = records[len(searches):]
	}
}

// AddAll adds the records that are not there, and sets which those were.
func (t *Table[R]) AddAll(records []R, added []bool) {
	for done := 0; done < len(records); {
		searches := t.aimAll(t.scratch(), records[done:])
		t.fetchRoom(&t.stride.burst, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i, done = i+1, done+1 {
			s, r := &searches[i], &records[done]
			if slot := s.free.first(); s.hasRoomAt(slot) {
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
		t.fetchRoom(&t.stride.burst, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i, from = i+1, from+1 {
			s, r := &searches[i], &h.records[from]
			if slot := s.free.first(); s.hasRoomAt(slot) {
				s.bucket[slot], h.places[from] = newEntry(s.tag, s.part.nextPosition(), staged), t.placeOf(s, r, slot)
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
	return s.tagged|slots(s.bucket[slot]) == 0 && s.free != 0 && !s.bucket.wasPassed(s.key) && s.part.entries() < s.part.index.limit()
}

// LockAll is [Table.Lock] for as many records of a holding as there are positions, from one on.
func (t *Table[R]) LockAll(h *Holding[R], from int, positions []uint32) {
	for done := 0; done < len(positions); {
		searches := t.aimAll(t.scratch(), h.records[from+done:from+len(positions)])
		t.fetchTagged(&t.stride.burst, searches)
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
	searches, burst := next.all[:min(hot.Stride, len(records))], &next.burst
	for i := range searches {
		searches[i].part, searches[i].key = &t.parts[t.PartOf(&records[i])], Key(&records[i])
	}
	if !t.listsAreCached() {
		for i := range searches {
			burst.Add(unsafe.Pointer(searches[i].part))
			burst.Add(searches[i].part.secondLine())
		}
		burst.Fetch()
		for i := range searches {
			if p := searches[i].part; len(p.index.pages) > 0 {
				burst.Add(unsafe.Pointer(&p.index.pages[p.index.home(searches[i].key)/pageBuckets]))
				burst.Add(unsafe.Pointer(&p.holes[p.gaps%maxHoles]))
			}
		}
		burst.Fetch()
	}
	for i := range searches {
		s := &searches[i]
		s.aim(&t.pool)
		s.bucket.fetch(burst)
	}
	burst.Fetch()
	t.compare(searches)
	return searches
}

// listsAreCached reports whether the parts and their lists of pages are so few that fetching them would only cost time.
func (t *Table[R]) listsAreCached() bool { return len(t.parts) <= 256 && len(t.pool.regions) <= 8 }

// fetch must not index the bucket, since the check for nil would read it and wait.
func (b *bucket) fetch(burst *hot.Burst) {
	burst.Add(unsafe.Pointer(b))
	burst.Add(unsafe.Add(unsafe.Pointer(b), unsafe.Sizeof(*b)/2))
}

// fetchTagged starts to fetch the record of each search's first entry with its tag, if that is plain. A search that has none goes on to its second bucket.
func (t *Table[R]) fetchTagged(burst *hot.Burst, searches []search) {
	var further [hot.Stride]*search
	n := 0
	for i := range searches {
		if s := &searches[i]; s.tagged == 0 && s.bucket.wasPassed(s.key) && s.advance(&t.pool) {
			s.bucket.fetch(burst)
			further[n%hot.Stride], n = s, n+1
		}
	}
	burst.Fetch()
	for _, s := range further[:n] {
		t.compare(unsafe.Slice(s, 1))
	}
	for i := range searches {
		s := &searches[i]
		s.entry, s.record = s.bucket[s.tagged.first()], nil
		if position := s.entry.number(s.tagMask); s.tagged != 0 && s.entry.state() == plain && position < s.part.end {
			s.record = unsafe.Pointer(t.record(s.part, position))
			burst.Add(s.record)
		}
	}
	burst.Fetch()
}

// fetchRoom starts to fetch where the records will probably go, and the second buckets that will be needed.
func (t *Table[R]) fetchRoom(burst *hot.Burst, searches []search) {
	for i := range searches {
		if s := &searches[i]; s.free == 0 || s.bucket.wasPassed(s.key) {
			x := &s.part.index
			x.bucket(&t.pool, x.after(s.number)).fetch(burst)
		}
	}
	burst.Fetch()
	for i := range searches {
		p := searches[i].part
		if position := p.nextPosition(); int(position/t.pageRecords()) < len(p.records) {
			burst.Add(unsafe.Pointer(t.record(p, position)))
		}
	}
	burst.Fetch()
}
