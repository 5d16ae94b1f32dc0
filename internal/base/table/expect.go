package table

import "unsafe"

// A search is a chain of five cache misses: the part, its list of index pages, the buckets, its list of record pages, and the record.
// A caller that knows which records it will use says so with [Table.Expect]. The table then takes each link for a group of
// searches at a time, a few groups ahead of their use, so that the misses overlap each other and the work.
//
// That changes no result. A prepared search is used only for an equal record, and gives only its key and where its buckets are.
// Whatever could move a bucket forgets all prepared searches first.

const (
	// Window is how many records are best expected at a time. Fewer overlap less, and more leave the nearest cache.
	Window = 256

	groupSearches = 8
	links         = 5
)

// A search is the way to one record.
type search[R Record] struct {
	probe
	part   *part
	key    uint64
	guess  uint32 // at the position that will be read or written
	record R
}

// expected is the searches that a caller has announced.
type expected[R Record] struct {
	searches []search[R]
	next     int // the one that is to be used next
	steps    int // how many the first group has had; each later group has had one fewer
}

// Expect says that some records will be found, added or removed next, in order and after those that are expected already.
// It returns the place of the first, for [Table.Seek].
func (t *Table[R]) Expect(records ...R) (first int) {
	e := &t.expected
	if e.steps > 0 {
		t.Forget()
	}
	first = len(e.searches)
	if n := first + len(records); n <= cap(e.searches) {
		e.searches = e.searches[:n]
	} else {
		e.searches = append(e.searches, make([]search[R], len(records))...)
	}
	for i := range records {
		e.searches[first+i].record = records[i]
	}
	return first
}

// Seek says which of the expected records comes next, for a caller that may have skipped some.
func (t *Table[R]) Seek(place int) { t.expected.next = place }

// Forget drops the records that are expected.
func (t *Table[R]) Forget() { t.expected = expected[R]{searches: t.expected.searches[:0]} }

// prepared returns the search for a record, if that is the one that is expected, and its part has an index.
func (t *Table[R]) prepared(r *R) *search[R] {
	e := &t.expected
	if uint(e.next) >= uint(len(e.searches)) || !equal(&e.searches[e.next].record, r) {
		return nil
	}
	for e.steps < e.next/groupSearches+links {
		t.step()
	}
	s := &e.searches[e.next]
	if e.next++; s.tagMask == 0 {
		return nil
	}
	return s
}

// group returns the searches that are to take a link in this step.
func (e *expected[R]) group(link int) []search[R] {
	first := min(uint((e.steps-link)*groupSearches), uint(len(e.searches)))
	return e.searches[first:min(first+groupSearches, uint(len(e.searches)))]
}

// step takes each link for one group.
func (t *Table[R]) step() {
	var (
		e      = &t.expected
		wanted [8 * groupSearches]unsafe.Pointer
		n      uint
	)
	want := func(address unsafe.Pointer) { wanted[n%uint(len(wanted))], n = address, n+1 }

	for i, group := 0, e.group(0); i < len(group); i++ {
		s := &group[i]
		s.part, s.key = &t.parts[t.PartOf(&s.record)], Key(&s.record)
		want(unsafe.Pointer(s.part))
	}
	for i, group := 0, e.group(1); i < len(group); i++ {
		s := &group[i]
		if s.tagMask = 0; len(s.part.index.pages) > 0 {
			s.part.index.choose(&s.probe, s.key)
			want(unsafe.Pointer(&s.part.index.pages[s.numbers[0]/pageBuckets]))
			want(unsafe.Pointer(&s.part.holes[(s.part.gaps-1)%maxHoles]))
		}
	}
	for i, group := 0, e.group(2); i < len(group); i++ {
		if s := &group[i]; s.tagMask != 0 {
			s.buckets[0], s.buckets[1] = s.part.index.bucket(&t.pool, s.numbers[0]), s.part.index.bucket(&t.pool, s.numbers[1])
			want(unsafe.Pointer(s.buckets[0]))
			want(unsafe.Pointer(s.buckets[1]))
		}
	}
	for i, group := 0, e.group(3); i < len(group); i++ {
		if s := &group[i]; s.tagMask != 0 {
			compare(&s.probe)
			s.guess = s.likelyPosition(s.part.nextPosition())
			if page := int(s.guess / t.pageRecords()); page < len(s.part.records) {
				want(unsafe.Pointer(&s.part.records[page]))
			}
		}
	}
	for i, group := 0, e.group(4); i < len(group); i++ {
		if s := &group[i]; s.tagMask != 0 && int(s.guess/t.pageRecords()) < len(s.part.records) {
			want(unsafe.Pointer(t.record(s.part, s.guess)))
		}
	}
	fetch(wanted[:n])
	e.steps++
}
