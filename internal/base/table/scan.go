package table

import (
	"iter"
	"slices"
	"unsafe"

	"kestrel.example/kestrel/internal/base/hot"
)

// This file checks and copies a part, a slice at a time, since a large one would hold up its caller for too long.

// A Scan reads a part's records in the order of their positions, while the part goes on changing. The table
// tells it of each change to what it has passed. So it ends with the digest, and the copy, of the part as it then is.
type Scan[R Record] struct {
	part   *part
	next   uint32 // the first position that it has not passed
	digest uint64 // of the records before that
	write  func(position uint32, records []R)
	erase  func(record *R) // set only if the copy is no image, and so need not be packed
	bucket uint32          // the first that it has not checked, if it checks the index
}

// ScanIndex begins a scan which also checks that a search finds each record, and that no bit of the index has flipped.
func (t *Table[R]) ScanIndex(part int) *Scan[R] { return t.ScanCopy(part, nil) }

// ScanCopy begins a scan which passes on each record with its position, and again whenever another takes that position.
func (t *Table[R]) ScanCopy(part int, write func(position uint32, records []R)) *Scan[R] {
	s := &Scan[R]{part: &t.parts[part], write: write}
	t.scans = append(t.scans, s)
	return s
}

// ScanChanges begins a scan which passes each record to add, and to erase if it later leaves its position. It changes no position.
func (t *Table[R]) ScanChanges(part int, add func(records []R), erase func(record *R)) *Scan[R] {
	s := t.ScanCopy(part, func(_ uint32, records []R) { add(records) })
	s.erase = erase
	return s
}

// Advance takes a scan on by about so many records at most, and returns how many it has read. The scan is over once it is done or not sound.
// A copy that is done and sound has no gaps. The part has been packed, which changes the positions of a few records.
func (t *Table[R]) Advance(s *Scan[R], most int) (read int, done, sound bool) {
	p, sound := s.part, true
	end := uint32(min(int(s.next)+min(most, maxPartRecords), int(max(p.end, s.next))))
	var room [pageBytes / 16]uint64
	for first, run := range t.runsBetween(p, s.next, end) {
		t.fetchPageAfter(p, first)
		keys := keysOf(run, room[:])
		s.digest += sumOf(keys)
		if read += len(run); s.write != nil {
			s.write(first, run)
		} else {
			for at := 0; at < len(run); at += hot.Stride {
				sound = t.finds(p, first+uint32(at), run[at:min(at+hot.Stride, len(run))], keys[at:]) && sound
			}
		}
	}
	s.next, p.scanned, done = end, max(p.scanned, end), end >= p.end
	for ; s.write == nil && s.bucket < p.index.buckets() && (done || uint64(s.bucket)*uint64(p.end) < uint64(end)*uint64(p.index.buckets())); s.bucket++ {
		sound = compare([]search{{bucket: p.index.bucket(&t.pool, s.bucket)}}) && sound
	}
	if sound = sound && (!done || s.digest == p.digest); done && sound && s.write != nil && s.erase == nil {
		t.pack(p)
	}
	if done || !sound {
		t.End(s)
	}
	return read, done, sound
}

// fetchPageAfter starts to fetch the next page of records, which the processor cannot guess.
func (t *Table[R]) fetchPageAfter(p *part, position uint32) {
	if next := int(position/t.pageRecords()) + 1; next < len(p.records) {
		hot.FetchBytes((*[pageBytes]byte)(t.pool.at(p.records[next]))[:])
	}
}

// End gives a scan up.
func (t *Table[R]) End(s *Scan[R]) {
	p := s.part
	t.scans, p.scanned = slices.DeleteFunc(t.scans, func(other *Scan[R]) bool { return other == s }), 0
	for other := range t.scansOf(p) {
		p.scanned = max(p.scanned, other.next)
	}
}

// finds reports whether a search for each record of a run leads to its position. A search
// whose first entry has that position would only compare the record with itself, so it ends there.
func (t *Table[R]) finds(p *part, first uint32, run []R, keys []uint64) bool {
	searches, pool := t.scratch()[0].all[:len(run)], t.pool
	for i := range searches {
		searches[i].part, searches[i].key = p, keys[i]
		searches[i].aim(&pool)
	}
	fetchBuckets(searches)
	t.compare(searches)
	for i := range searches {
		s, position := &searches[i], first+uint32(i)
		if s.tagged != 0 && s.bucket[s.tagged.first()] == newEntry(s.tag, position, plain) && t.PartOf(&run[i]) == int(p.number) {
			continue
		}
		if at, _ := t.Find(&run[i]); at != position {
			return false
		}
	}
	return true
}

func (t *Table[R]) scansOf(p *part) iter.Seq[*Scan[R]] {
	return func(yield func(*Scan[R]) bool) {
		for _, s := range t.scans {
			if s.part == p && !yield(s) {
				return
			}
		}
	}
}

// entered tells the scans that have passed a position of the record that it now has.
func (t *Table[R]) entered(p *part, position uint32, key uint64) {
	for s := range t.scansOf(p) {
		if position >= s.next {
			continue
		}
		if s.digest += key; s.write != nil {
			s.write(position, unsafe.Slice(t.record(p, position), 1))
		}
	}
}

// left tells them that its record has gone.
func (t *Table[R]) left(p *part, position uint32, key uint64) {
	for s := range t.scansOf(p) {
		if position >= s.next {
			continue
		}
		if s.digest -= key; s.erase != nil {
			s.erase(t.record(p, position))
		}
	}
}

// Intact reports whether a part still has the digest that its additions and
// removals add up to.
func (t *Table[R]) Intact(part int) bool {
	var digest uint64
	for _, run := range t.Runs(part) {
		digest += digestOf(run)
	}
	return digest == t.parts[part].digest
}

// Indexed is a whole [Table.ScanIndex] at once.
func (t *Table[R]) Indexed(part int) bool {
	_, _, sound := t.Advance(t.ScanIndex(part), maxPartRecords)
	return sound
}
