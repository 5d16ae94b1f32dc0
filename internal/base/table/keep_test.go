package table

// KeepAll is [Table.KeepEach] for the records from one up to another, which it names in reverse order.
func (t *Table[R]) KeepAll(h *Holding[R], from, to int) {
	var indexes []uint32
	for i := to - 1; i >= from; i-- {
		indexes = append(indexes, uint32(i))
	}
	t.KeepEach(h, indexes)
}
