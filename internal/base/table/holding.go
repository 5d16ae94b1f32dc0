package table

import (
	"math/bits"
	"slices"
	"unsafe"

	"kestrel.example/kestrel/internal/base/hot"
)

// A Holding is a column of records, each of which its owner may hold for a while: it is locking them all, or staging them all.
// A locked record has left the table, but may come back. A staged record is in the table, but may go again.
//
// A record is held by at most one holding, and only that frees it. Whether it is held is the state of its
// entry, which a locked record keeps. So the search that a change needs anyway also finds any rival. The
// holding has the place of each entry, so keeping a change takes one write and no search.
//
// A locked record has no position. Its entry's number leads to its holding, which has the only copy of it.
type Holding[R Record] struct {
	records []R
	places  []place
	state   entry  // locked or staged
	first   uint16 // the number of the first record. They count on from there, and wrap, so a number is only a clue.
}

// A place says where a held record's entry is, and is zero for a record that is not held. From its lowest bit up, it has the
// number of the slot within the index, that of the part, some of the record's key as a check, two flags, and a parity bit.
type place uint64

const (
	partShift        = 32
	checkShift       = partShift + MaxPartBits
	checkMask  place = 1<<61 - 1<<checkShift
	displaced  place = 1 << 61 // the entry is not in its first bucket
	isHeld     place = 1 << 62
)

// placeOf returns the place of a slot in a search's bucket.
func (s *search) placeOf(slot uint32) place {
	at := place(s.number*bucketWords+slot) | place(s.part.number)<<partShift | checkOf(s.key) | place(min(s.passed, 1))*displaced | isHeld
	return at | place(bits.OnesCount64(uint64(at)))<<63
}

func checkOf(key uint64) place { return place(key) << checkShift & checkMask }

func (at place) even() bool { return bits.OnesCount64(uint64(at))&1 == 0 }

func (at place) part() int { return int(uint16(at >> partShift)) }

func (at place) bucket() uint32 { return uint32(at) / bucketWords }

// Locking returns a holding that may lock some records. They must not change until [Table.Release].
func (t *Table[R]) Locking(records []R) *Holding[R] { return t.open(records, locked) }

// Staging is [Table.Locking] for a holding that may stage them.
func (t *Table[R]) Staging(records []R) *Holding[R] { return t.open(records, staged) }

func (t *Table[R]) open(records []R, state entry) *Holding[R] {
	h := &Holding[R]{records: records, places: make([]place, len(records)), state: state, first: t.nextNumber}
	t.holdings, t.nextNumber = append(t.holdings, h), t.nextNumber+uint16(len(records))
	return h
}

// Release forgets a holding that holds nothing any more.
func (t *Table[R]) Release(h *Holding[R]) {
	if i := slices.Index(t.holdings, h); i >= 0 {
		t.holdings = slices.Delete(t.holdings, i, i+1)
	}
}

// Holds reports whether the holding's ith record is held by it.
func (h *Holding[R]) Holds(i int) bool { return h.places[i] != 0 }

// Records returns the whole column.
func (h *Holding[R]) Records() []R { return h.records }

func (h *Holding[R]) number(i int) uint32 { return uint32(h.first + uint16(i)) }

// Held reports whether a record is locked or staged.
func (t *Table[R]) Held(r *R) bool {
	_, held := t.Look(r)
	return held
}

// Look reports in one search whether a record is there and not held, and whether it is held.
func (t *Table[R]) Look(r *R) (free, held bool) {
	var s search
	t.begin(&s, r)
	slot, found := t.seek(&s, r, withLocked)
	free = found && s.bucket[slot].state() == plain
	return free, found && !free
}

// locks reports whether the locked entry with some number is that of a record, given the place that it would then have.
func (t *Table[R]) locks(number uint32, at place, r *R) bool {
	const slotAndPart = 1<<checkShift - 1
	for _, h := range slices.Backward(t.holdings) {
		for i := int(uint16(number) - h.first); i < len(h.places); i += 1 << leastNumberBits {
			if h.places[i] != 0 && (h.places[i]^at)&slotAndPart == 0 {
				return equal(&h.records[i], r) || !t.expect(h.intact(i))
			}
		}
	}
	return !t.expect(false) // to a damaged table, it is safer held than absent
}

// intact reports whether a held record and its place still agree.
func (h *Holding[R]) intact(i int) bool {
	return h.places[i].even() && h.places[i]&checkMask == checkOf(Key(&h.records[i]))
}

// Lock takes a holding's ith record out of the table, and returns the position that it had. It returns [Absent] if that is not there, or is held.
func (t *Table[R]) Lock(h *Holding[R], i int) (position uint32) {
	var s search
	t.begin(&s, &h.records[i])
	if slot, found := t.seek(&s, &h.records[i], withoutLocked); found && s.bucket[slot].state() == plain {
		return t.lockAt(&s, slot, h, i)
	}
	return Absent
}

func (t *Table[R]) lockAt(s *search, slot uint32, h *Holding[R], i int) (position uint32) {
	e := &s.bucket[slot%bucketWords]
	position = e.number(s.tagMask)
	*e, h.places[i] = newEntry(s.tag, h.number(i), locked), s.placeOf(slot)
	s.part.locks++
	t.vacate(s.part, position, s.key) // last, since it may build the index again
	return position
}

// Stage adds a holding's ith record to the table, unless that is there or is locked.
func (t *Table[R]) Stage(h *Holding[R], i int) bool {
	var s search
	r := &h.records[i]
	t.begin(&s, r)
	if _, found := t.seek(&s, r, withLocked); found {
		return false
	}
	t.makeRoom(&s)
	slot := t.insert(&s, s.part.nextPosition(), staged)
	h.places[i] = s.placeOf(slot)
	t.store(s.part, r, s.key)
	return true
}

// Resume holds a record again, in a table that was saved while it was held. It reports whether the table fits that.
func (t *Table[R]) Resume(h *Holding[R], i int) bool {
	s := search{part: &t.parts[t.PartOf(&h.records[i])], key: Key(&h.records[i])}
	if h.state == locked {
		t.makeRoom(&s)
	}
	return t.resume(&s, h, i)
}

func (t *Table[R]) resume(s *search, h *Holding[R], i int) bool {
	r := &h.records[i]
	t.restart(s)
	slot, found := t.seek(s, r, withLocked)
	switch {
	case h.state == staged && found && s.bucket[slot].state() == plain:
		s.bucket[slot].change(plain ^ staged)
	case h.state == locked && !found:
		slot = t.insert(s, h.number(i), locked)
		s.part.locks++
	default:
		return false
	}
	h.places[i] = s.placeOf(slot)
	return true
}

// reindexHoldings puts back what is held of a part, whose index has just been built from its records.
func (t *Table[R]) reindexHoldings(p *part) {
	type held struct {
		*Holding[R]
		i int
	}
	var all []held
	for _, h := range t.holdings {
		for i, at := range h.places {
			// A flipped bit could make a place seem to be in another part.
			if t.expect(at.even()); at.part() == int(p.number) && at != 0 {
				if t.expect(h.intact(i)) {
					all = append(all, held{h, i})
				}
				h.places[i] = 0 // before any is given a new place, which might be the same
			}
		}
	}
	p.locks = 0
	for _, h := range all {
		t.expect(t.resume(&search{part: p, key: Key(&h.records[h.i])}, h.Holding, h.i))
	}
}

// KeepEach frees some records of a holding, all of which it holds. Locked ones are then gone for good, and staged ones stay.
// The cache misses of one call overlap, so a call for many is several times as quick as a call for each.
func (t *Table[R]) KeepEach(h *Holding[R], indexes []uint32) {
	now, next := &t.scratch()[0].addresses, &t.scratch()[1].addresses
	entries := t.locate(now, h, indexes)
	for len(indexes) > 0 { // each stride's entries arrive while the one before is freed
		following := t.locate(next, h, indexes[len(entries):])
		t.expect(t.free(h, indexes, entries))
		indexes, entries, now, next = indexes[len(entries):], following, next, now
	}
}

// Free ends the hold on one record, as [Table.KeepEach] does. The caller may then undo the change, unless it returns false for damage.
func (t *Table[R]) Free(h *Holding[R], i int) bool {
	intact, one := h.intact(i), []uint32{uint32(i)}
	return t.expect(t.free(h, one, t.locate(&t.scratch()[0].addresses, h, one)) && intact)
}

// noEntry stands in for the entry at a place that has changed in memory, and is never written.
var noEntry entry

// locate starts to fetch the entries of the first of some held records, and returns their addresses.
func (t *Table[R]) locate(room *[2 * hot.Stride]unsafe.Pointer, h *Holding[R], indexes []uint32) (entries []unsafe.Pointer) {
	var gathered [hot.Stride]place
	parts, pool, places := t.parts, t.pool, gathered[:min(hot.Stride, len(indexes))]
	for i := range places {
		places[i] = h.places[indexes[i]]
	}
	if entries = room[:len(places)]; !t.listsAreCached() {
		for i, at := range places {
			entries[i] = unsafe.Pointer(&parts[at.part()&(len(parts)-1)])
		}
		hot.Fetch(entries)
		for i, at := range places {
			entries[i] = pageEntry(parts[at.part()&(len(parts)-1)].index.pages, at.bucket()/pageBuckets)
		}
		hot.Fetch(entries)
	}
	for i, at := range places {
		e := unsafe.Pointer(&noEntry)
		if at != 0 && at.even() {
			e = unsafe.Add(pool.at(parts[at.part()].index.pages[at.bucket()/pageBuckets]), uintptr(at)*unsafe.Sizeof(noEntry)%pageBytes)
		}
		entries[i] = e
	}
	hot.Fetch(entries)
	return entries
}

// free ends the holds on the first of some records, and reports whether all their entries were as the holding had left them.
func (t *Table[R]) free(h *Holding[R], indexes []uint32, entries []unsafe.Pointer) (sound bool) {
	places, parts, state, sound := h.places, t.parts, h.state, true
	for i, index := range indexes[:len(entries)] {
		at := places[index]
		places[index] = 0
		switch e := (*entry)(entries[i]); {
		case e.state() != state || bits.OnesCount32(uint32(*e))&1 != 0 || *e == 0:
			sound = false
		case state == staged:
			*e ^= staged ^ plain
		default:
			p := &parts[at.part()]
			if *e, p.locks = 0, p.locks-1; at&displaced != 0 {
				if key := Key(&h.records[index]); t.expect(at&checkMask == checkOf(key)) {
					p.index.countPassed(&t.pool, key, at.bucket(), -1)
				}
			}
		}
	}
	return sound
}
