package table

import "slices"

// A Builder replays a table's history. It keeps no index until the end, when it
// builds each part's in one pass that stays in the processor's cache.
type Builder[R Record] struct{ table *Table[R] }

// NewBuilder starts from an empty table.
func NewBuilder[R Record](options Options) Builder[R] { return Builder[R]{New[R](options)} }

// Add replays an addition.
func (b Builder[R]) Add(r *R) {
	t := b.table
	t.place(&t.parts[t.PartOf(r)], r, Key(r))
}

// Remove replays a removal, and reports whether the position held a record.
func (b Builder[R]) Remove(part int, position uint32) bool {
	t, p := b.table, &b.table.parts[part]
	if position >= p.end || slices.Contains(p.holes[:p.gaps], position) {
		return false
	}
	t.vacate(p, position, Key(t.record(p, position)))
	return true
}

// Clear empties a part.
func (b Builder[R]) Clear(number int) {
	t, p := b.table, &b.table.parts[number]
	t.len -= int64(p.len())
	t.digest -= p.digest
	*p = part{records: t.pool.resize(p.records, 0)}
}

// Finish returns the table, or false if a record was added twice. Either way the
// Builder is spent.
func (b Builder[R]) Finish() (*Table[R], bool) {
	for i := range b.table.parts {
		if !b.index(&b.table.parts[i]) {
			b.Abandon()
			return nil, false
		}
	}
	return b.table, true
}

// Abandon frees the memory of a Builder that will not be finished.
func (b Builder[R]) Abandon() { b.table.Close() }

// index is [Table.reindex] for records that may not be distinct.
func (b Builder[R]) index(p *part) (distinct bool) {
	var at probe
	t := b.table
attempts:
	for pages := indexPages(p.len()); ; pages = t.grown(pages) {
		p.index.reset(&t.pool, pages)
		for first, run := range t.runs(p) {
			for i := range run {
				if twin, _, _ := t.search(&at, p, &run[i], Key(&run[i])); twin != nil {
					return false
				}
				if !p.index.insert(&at, &t.pool, first+uint32(i)) {
					continue attempts
				}
			}
		}
		return true
	}
}
