package table

import "slices"

// prefetchBatch is how many look-ups wait for memory together.
const prefetchBatch = 64

// Prefetch brings into the processor's cache what finding, adding or removing
// the records will read. A look-up is a chain of cache misses; here each link is
// taken for many records in one short loop, so that the misses overlap.
func (t *Table[R]) Prefetch(records []R) {
	for batch := range slices.Chunk(records, prefetchBatch) {
		t.prefetch(batch)
	}
}

// prefetch returns a sum of what it read, so that the reads are not optimised away.
//
//go:noinline
func (t *Table[R]) prefetch(batch []R) (sum uint64) {
	var (
		parts  [prefetchBatch]*part
		probes [prefetchBatch]probe
		likely [prefetchBatch]*R
	)
	probed, matched := 0, 0
	for i := range batch {
		if p := &t.parts[t.PartOf(&batch[i])]; len(p.index.pages) > 0 {
			p.index.aim(&probes[probed], &t.pool, Key(&batch[i]))
			parts[probed] = p
			probed++
		}
	}
	for i := range probes[:probed] {
		sum += probes[i].buckets[0].upper[0] + probes[i].buckets[1].upper[0]
	}
	for i := range probes[:probed] {
		at := &probes[i]
		if m := at.match(at.tag); m != 0 {
			b, slot := at.first(m)
			likely[matched] = t.record(parts[i], b.get(slot)&^at.tagMask)
			matched++
		}
	}
	for _, r := range likely[:matched] {
		sum += uint64((*r)[0])
	}
	return sum
}
