package table

import (
	"unsafe"

	"kestrel.example/kestrel/internal/base/hot"
)

// This file finds, adds or removes a whole column of records, with the results of doing so one by one.
//
// A search is a chain of cache misses: the part, its list of index pages, the buckets, its list of record pages, and the
// record. Here each link is taken for a stride of records at once, so that the misses overlap, and nothing is worked out twice.

// stride is how many searches wait for memory together. Packing a part needs as many as it has gaps.
const stride = maxHoles

// cachedParts is how many parts stay in the cache while a column is worked through.
const cachedParts = 256

// Absent stands for the position of a record that is not there.
const Absent = ^uint32(0)

// A search is the way to one record. Its buckets are nil if the part has no index. They hold until [Table.moves] changes.
type search struct {
	probe
	part *part
	key  uint64
}

// FindAll sets the position of each record.
func (t *Table[R]) FindAll(records []R, positions []uint32) {
	var searches [stride]search
	for done := 0; done < len(records); {
		next := t.aimAll(&searches, records[done:])
		t.compareAll(next)
		for i := range next {
			_, _, positions[done] = t.confirm(&next[i].probe, next[i].part, &records[done])
			done++
		}
	}
}

// RemoveAll removes the records that are there, and sets the position that each had.
func (t *Table[R]) RemoveAll(records []R, positions []uint32) {
	var searches [stride]search
	for done := 0; done < len(records); {
		next := t.aimAll(&searches, records[done:])
		t.compareAll(next) // which stays true enough, since a removal puts no tag anywhere
		for i, moves := 0, t.moves; i < len(next) && t.moves == moves; i++ {
			positions[done] = t.remove(&next[i], &records[done])
			done++
		}
	}
}

// AddAll adds the records that are not there, and sets which those were.
func (t *Table[R]) AddAll(records []R, added []bool) {
	var searches [stride]search
	for done := 0; done < len(records); {
		next := t.aimAll(&searches, records[done:])
		for i := 0; i < len(next); i += 2 {
			hot.Fetch(t.nextRecord(next[i].part), t.nextRecord(next[min(i+1, len(next)-1)].part))
		}
		for i, moves := 0, t.moves; i < len(next) && t.moves == moves; i++ {
			next[i].compare()
			_, added[done] = t.add(&next[i], &records[done])
			done++
		}
	}
}

// nextRecord returns the address that a part's next addition will write, unless that needs a new page.
func (t *Table[R]) nextRecord(p *part) unsafe.Pointer {
	if position := p.nextPosition(); int(position/t.pageRecords()) < len(p.records) {
		return unsafe.Pointer(t.record(p, position))
	}
	return unsafe.Pointer(p)
}

// Prefetch brings into the processor's cache what finding or removing the records one by one will read.
func (t *Table[R]) Prefetch(records []R) {
	var searches [stride]search
	for len(records) > 0 && !t.pool.onHeap() { // a smaller table stays in the cache anyway
		next := t.aimAll(&searches, records)
		t.compareAll(next)
		records = records[len(next):]
	}
}

// aimAll starts the searches for the first records, and the fetching of their buckets.
func (t *Table[R]) aimAll(all *[stride]search, records []R) []search {
	searches := all[:min(stride, len(records))]
	for i := range searches {
		s := &searches[i]
		s.part, s.key = &t.parts[t.PartOf(&records[i])], Key(&records[i])
		if len(t.parts) > cachedParts {
			hot.Fetch(unsafe.Pointer(s.part), unsafe.Pointer(&s.part.holes[maxHoles/2]))
		}
	}
	for i := range searches {
		searches[i].aim(&t.pool)
	}
	return searches
}

// compareAll compares the searches' tags, and starts to fetch the records that they lead to.
func (t *Table[R]) compareAll(searches []search) {
	for i := range searches {
		s := &searches[i]
		if s.compare(); s.tagged != 0 {
			b, slot := s.first(s.tagged)
			if position := b.get(slot) ^ s.tag; position < s.part.end {
				record := unsafe.Pointer(t.record(s.part, position))
				hot.Fetch(record, record)
			}
		}
	}
}

// aim points a search at its key's buckets, and starts to fetch them.
func (s *search) aim(pool *pool) {
	x := &s.part.index
	if len(x.pages) == 0 {
		s.probe = probe{}
		return
	}
	x.choose(&s.probe, s.key)
	first, second := x.bucket(pool, s.numbers[0]), x.bucket(pool, s.numbers[1])
	s.buckets[0], s.buckets[1] = first, second
	hot.Fetch(unsafe.Pointer(first), unsafe.Pointer(second))
}

func (s *search) compare() {
	if s.buckets[0] != nil {
		compare(&s.probe)
	}
}
