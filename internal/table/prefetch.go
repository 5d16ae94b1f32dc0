package table

import (
	"slices"
	"unsafe"
)

// prefetchBatch is how many look-ups wait for memory together.
const prefetchBatch = 64

// Prefetch brings into the processor's cache what finding, adding or removing
// the records will read and write. A look-up is a chain of five cache misses.
// Here each link is taken for many records at once, so that the misses overlap.
func (t *Table[R]) Prefetch(records []R) {
	if len(t.pool.regions) > 1 { // a smaller table stays in the cache anyway
		for batch := range slices.Chunk(records, prefetchBatch) {
			t.prefetch(batch)
		}
	}
}

// A lookup is how far a prefetch has got with one record.
type lookup struct {
	part     *part
	position uint32
	probe    probe
}

func (t *Table[R]) prefetch(batch []R) {
	var (
		next wanted
		room [prefetchBatch]lookup
	)
	for i := range batch {
		room[i].part = &t.parts[t.PartOf(&batch[i])]
		next.add(unsafe.Pointer(room[i].part))
	}
	next.fetch()

	lookups := room[:0]
	for i := range batch {
		if p := room[i].part; len(p.index.pages) > 0 {
			lookups = lookups[:len(lookups)+1]
			l := &lookups[len(lookups)-1]
			l.part = p
			p.index.choose(&l.probe, Key(&batch[i]))
			next.add(unsafe.Pointer(&p.index.pages[l.probe.numbers[0]/pageBuckets]))
			next.add(unsafe.Pointer(&p.index.pages[l.probe.numbers[1]/pageBuckets]))
			next.add(unsafe.Pointer(&p.holes[(p.gaps-1)%maxHoles]))
		}
	}
	next.fetch()

	for i := range lookups {
		l := &lookups[i]
		l.part.index.locate(&l.probe, &t.pool)
		next.add(unsafe.Pointer(l.probe.buckets[0]))
		next.add(unsafe.Pointer(l.probe.buckets[1]))
	}
	next.fetch()

	for i := range lookups {
		l := &lookups[i]
		l.position = l.likelyPosition()
		if page := int(l.position / t.pageRecords()); page < len(l.part.records) {
			next.add(unsafe.Pointer(&l.part.records[page]))
		} else {
			l.part = nil
		}
	}
	next.fetch()

	for i := range lookups {
		if l := &lookups[i]; l.part != nil {
			next.add(unsafe.Pointer(t.record(l.part, l.position)))
		}
	}
	next.fetch()
}

// likelyPosition returns where the record probably is, or else where it would go.
func (l *lookup) likelyPosition() uint32 {
	if l.probe.compare(); l.probe.tagged != 0 {
		b, slot := l.probe.first(l.probe.tagged)
		return b.get(slot) &^ l.probe.tagMask
	}
	return l.part.nextPosition()
}

// A wanted is a list of addresses to bring into the cache.
type wanted struct {
	addresses [3 * prefetchBatch]unsafe.Pointer
	len       int
}

func (w *wanted) add(address unsafe.Pointer) {
	w.addresses[w.len] = address
	w.len++
}

func (w *wanted) fetch() {
	fetch(w.addresses[:w.len])
	w.len = 0
}
