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
	moves     uint64 // of the table, when they were aimed
}

// FindAll sets the position of each record.
func (t *Table[R]) FindAll(records []R, positions []uint32) {
	var next stride
	for done := 0; done < len(records); {
		searches := t.aimAll(&next, records[done:])
		t.compare(searches)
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
		t.compare(searches)
		t.fetchTagged(next, searches)
		records = records[len(searches):]
	}
}

// AddAll adds the records that are not there, and sets which those were.
func (t *Table[R]) AddAll(records []R, added []bool) {
	next := new(stride)
	for done := 0; done < len(records); {
		searches := t.aimAll(next, records[done:])
		t.compare(searches)
		t.fetchRoom(next, searches)
		for i := 0; i < len(searches) && t.moves == next.moves; i, done = i+1, done+1 {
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

// HoldAll is [Table.Lock] for each record of one holding, and [Table.Stage] for each of another. It takes a stride of
// each by turns, and tells of each stride when that is done. So one is worked on while the other's memory
// arrives, and staged records fill the gaps that locked ones have just left.
func (t *Table[R]) HoldAll(locking, staging *Holding[R], locked func(from int, positions []uint32), staged func(from, to int)) {
	var positions [hot.Stride]uint32
	ins, outs := &t.scratch()[0], &t.scratch()[1]
	locks := t.aimAll(ins, locking.records)
	for in, out := 0, 0; in < len(locking.records) || out < len(staging.records); {
		t.compareAimed(ins, locks, locking.records[in:])
		t.fetchTagged(ins, locks)
		stages := t.aimAll(outs, staging.records[out:])
		t.lockAll(ins, locking, in, positions[:len(locks)])
		locked(in, positions[:len(locks)])
		in += len(locks)

		t.compareAimed(outs, stages, staging.records[out:])
		t.fetchRoom(outs, stages)
		locks = t.aimAll(ins, locking.records[in:])
		t.stageAll(outs, staging, out, out+len(stages))
		staged(out, out+len(stages))
		out += len(stages)
	}
}

// compareAimed compares the buckets of searches that were aimed before the last changes.
func (t *Table[R]) compareAimed(next *stride, searches []search, records []R) {
	if next.moves != t.moves {
		t.aimAll(next, records)
	}
	t.compare(searches)
}

func (t *Table[R]) lockAll(next *stride, h *Holding[R], from int, positions []uint32) {
	records := h.records[from:][:len(positions)]
	for i := range records {
		s := &next.all[i%hot.Stride]
		if slot := s.tagged.first(); t.moves == next.moves && s.record != nil && s.bucket[slot] == s.entry && equal((*R)(s.record), &records[i]) {
			positions[i] = t.lockAt(s, slot, h, from+i)
		} else {
			positions[i] = t.Lock(h, from+i)
		}
	}
}

func (t *Table[R]) stageAll(next *stride, h *Holding[R], from, to int) {
	records, places := h.records[from:to], h.places[from:to]
	for i := range records {
		s := &next.all[i%hot.Stride]
		if slot := s.free.first(); t.moves == next.moves && s.hasRoomAt(slot) && s.part.entries() < s.part.index.limit {
			s.bucket[slot], places[i] = newEntry(s.tag, s.part.nextPosition(), staged), s.placeOf(slot)
			t.store(s.part, &records[i], s.key)
		} else {
			t.Stage(h, from+i)
		}
	}
}

// hasRoomAt reports whether the record is certainly absent, and may have the first slot that was free. While a stride
// only adds, each entry takes the first free slot that it meets. So if the same record has come since, that slot is taken.
func (s *search) hasRoomAt(slot uint32) bool {
	return s.tagged|slots(s.bucket[slot]) == 0 && s.free != 0 && !s.bucket.wasPassed(s.key)
}

// scratch returns the strides of the one goroutine that may change the table.
func (t *Table[R]) scratch() *[2]stride {
	if t.strides == nil {
		t.strides = new([2]stride)
	}
	return t.strides
}

// aimAll starts the searches for the first records, and the fetching of their first buckets.
func (t *Table[R]) aimAll(next *stride, records []R) []search {
	hot.FetchBytes(Bytes(records[min(hot.Stride, len(records)):min(2*hot.Stride, len(records))])) // the processor loses track of a column amid the bursts
	records, next.moves = records[:min(hot.Stride, len(records))], t.moves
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
			addresses[2*i], addresses[2*i+1] = pageEntry(p.index.pages, p.index.home(searches[i].key)/pageBuckets), unsafe.Pointer(&p.holes[p.gaps%maxHoles])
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
	return searches
}

// pageEntry returns the address at which a list has its nth page, to be fetched. If it is shorter, any sound address will do.
func pageEntry(pages []pageID, n uint32) unsafe.Pointer {
	if int(n) < len(pages) {
		return unsafe.Pointer(&pages[n])
	}
	return unsafe.Pointer(&noEntry)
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
	if !t.pool.onHeap() {
		for i := range searches {
			addresses[i] = pageEntry(searches[i].part.records, searches[i].position/t.pageRecords())
		}
		hot.Fetch(addresses[:len(searches)])
	}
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
