//go:build long || tooling

package table

import (
	"testing"
)

func TestClearedPartsGiveTheirMemoryBack(t *testing.T) {
	const records, partBits = 6 << 20, 6
	table := New[record](Options{PartBits: partBits, GrowthPercent: 12})
	defer table.Close()
	each(t, table, 0, records, table.Add, true)
	full := table.Bytes()
	for part := range table.Parts() {
		if part%4 != 0 {
			table.Clear(part)
		}
	}
	for range 10 {
		table.Shrink()
	}
	if kept := table.Bytes(); kept > full/4+2*regionPages*pageBytes {
		t.Errorf("a quarter of the records keep %d of %d bytes", kept, full)
	}
	for n := range records {
		r := random(n)
		if _, added := table.Add(&r); added == (table.PartOf(&r)%4 == 0) {
			t.Fatalf("record %d of part %d: added is %t", n, table.PartOf(&r), added)
		}
	}
}
