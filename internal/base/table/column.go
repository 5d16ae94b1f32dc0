package table

import (
	"unsafe"

	"kestrel.example/kestrel/internal/base/hot"
)

// This file finds, adds or removes a whole column of records, with the results of doing so one by one.
//
// A search is a chain of cache misses: the part, its list of index pages, the buckets, its list of record pages, and the
// record. Here each link is taken for a stride of records at once, so that the misses overlap, and nothing is worked out twice.

// Absent stands for the position of a record that is not there.
const Absent = ^uint32(0)

// A search is the way to one record. Its buckets are nil if the part has no index. They hold until [Table.moves] changes.
type search struct {
	probe
	part     *part
	key      uint64
	position uint32 // that is likely to be read or written
}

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
		t.compareAll(&next.burst, searches)
		for i := range searches {
			_, _, positions[done] = t.confirm(&searches[i].probe, searches[i].part, &records[done])
			done++
		}
	}
}

// RemoveAll removes the records that are there, and sets the position that each had.
func (t *Table[R]) RemoveAll(records []R, positions []uint32) {
	var next stride
	for done := 0; done < len(records); {
		searches := t.aimAll(&next, records[done:])
		t.compareAll(&next.burst, searches) // which stays true enough, since a removal puts no tag anywhere
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i++ {
			positions[done] = t.remove(&searches[i], &records[done])
			done++
		}
	}
}

// AddAll adds the records that are not there, and sets which those were.
func (t *Table[R]) AddAll(records []R, added []bool) {
	var next stride
	for done := 0; done < len(records); {
		searches := t.aimAll(&next, records[done:])
		for i := range searches {
			searches[i].position = searches[i].part.nextPosition()
		}
		t.fetchRecords(&next.burst, searches)
		for i, moves := 0, t.moves; i < len(searches) && t.moves == moves; i++ {
			searches[i].compare()
			_, added[done] = t.add(&searches[i], &records[done])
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
		t.compareAll(&next.burst, searches)
		records = records[len(searches):]
	}
}

// listsAreCached reports whether the parts and their lists of pages are so few that fetching them would only cost time.
func (t *Table[R]) listsAreCached() bool { return len(t.parts) <= 256 && len(t.pool.regions) <= 8 }

// aimAll starts the searches for the first records, and the fetching of their buckets.
func (t *Table[R]) aimAll(next *stride, records []R) []search {
	searches, burst := next.all[:min(hot.Stride, len(records))], &next.burst
	for i := range searches {
		searches[i].part, searches[i].key = &t.parts[t.PartOf(&records[i])], Key(&records[i])
	}
	if !t.listsAreCached() {
		for i := range searches {
			burst.Add(unsafe.Pointer(searches[i].part))
		}
		burst.Fetch()
		for i := range searches {
			if p := searches[i].part; len(p.index.pages) > 0 {
				burst.Add(unsafe.Pointer(&p.index.pages[p.index.scale(uint32(searches[i].key>>32))/pageBuckets]))
				burst.Add(unsafe.Pointer(&p.holes[(p.gaps-1)%maxHoles]))
			}
		}
		burst.Fetch()
	}
	for i := range searches {
		if s := &searches[i]; s.aim(&t.pool) {
			burst.Add(unsafe.Pointer(s.buckets[0]))
			burst.Add(unsafe.Pointer(s.buckets[1]))
		}
	}
	burst.Fetch()
	return searches
}

// compareAll compares the searches' tags, and starts to fetch the records that they lead to.
func (t *Table[R]) compareAll(burst *hot.Burst, searches []search) {
	found := false
	for i := range searches {
		s := &searches[i]
		if s.compare(); s.tagged == 0 {
			s.position = Absent
		} else {
			b, slot := s.first(s.tagged)
			s.position, found = b.get(slot)^s.tag, true
		}
	}
	if found {
		t.fetchRecords(burst, searches)
	}
}

// fetchRecords takes the last two links, for the searches whose positions have a page.
func (t *Table[R]) fetchRecords(burst *hot.Burst, searches []search) {
	if !t.pool.onHeap() {
		for i := range searches {
			if s := &searches[i]; int(s.position/t.pageRecords()) < len(s.part.records) {
				burst.Add(unsafe.Pointer(&s.part.records[s.position/t.pageRecords()]))
			}
		}
		burst.Fetch()
	}
	for i := range searches {
		if s := &searches[i]; int(s.position/t.pageRecords()) < len(s.part.records) {
			burst.Add(unsafe.Pointer(t.record(s.part, s.position)))
		}
	}
	burst.Fetch()
}

// aim points a search at its key's buckets, and reports whether its part has any.
func (s *search) aim(pool *pool) bool {
	x := &s.part.index
	if len(x.pages) == 0 {
		s.probe = probe{}
		return false
	}
	x.choose(&s.probe, s.key)
	s.buckets[0], s.buckets[1] = x.bucket(pool, s.numbers[0]), x.bucket(pool, s.numbers[1])
	return true
}

func (s *search) compare() {
	if s.buckets[0] != nil {
		compare(&s.probe)
	}
}
