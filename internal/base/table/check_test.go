package table

import (
	"math/rand/v2"
	"testing"
)

func randomTable(parts, records int) (*Table[[32]byte], [][32]byte) {
	t, all := New[[32]byte](Options{PartBits: parts, GrowthPercent: 12}), make([][32]byte, records)
	random := rand.NewChaCha8([32]byte{})
	for i := range all {
		random.Read(all[i][:])
		t.Add(&all[i])
	}
	return t, all
}

func TestEveryFlippedBitOfTheIndexIsFoundOrHarmless(t *testing.T) {
	table, all := randomTable(0, 600)
	defer table.Close()
	for i := range 10 {
		table.Remove(&all[i])
	}
	found := 0
	for _, id := range table.parts[0].index.pages {
		memory := (*[pageBytes]byte)(table.pool.at(id))
		for bit := range 8 * pageBytes {
			memory[bit/8] ^= 1 << (bit % 8)
			if !table.Indexed(0) {
				found++
			} else {
				for i := range all {
					if _, there := table.Find(&all[i]); there != (i >= 10) {
						t.Fatalf("bit %d changes a look-up, and was not found", bit)
					}
				}
			}
			memory[bit/8] ^= 1 << (bit % 8)
		}
	}
	if !table.Indexed(0) || found < 590*32 {
		t.Errorf("%d flips were found, or the sound index fails", found)
	}
}

// BenchmarkCheck checks parts of the size that 800 million coins have, in a table that no cache holds.
func BenchmarkCheck(b *testing.B) {
	const partBits, partRecords = 8, 49_000
	table, _ := randomTable(partBits, partRecords<<partBits)
	defer table.Close()
	for part := 0; b.Loop(); part = (part + 1) % table.Parts() {
		if !table.Intact(part) || !table.Indexed(part) {
			b.Fatal("a sound part failed")
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*partRecords), "ns/record")
}

func TestLookingForAFlippedRecordThatWasPackedFindsNothing(t *testing.T) {
	table := New[[32]byte](Options{})
	defer table.Close()
	record := func(i uint32) *[32]byte { return &[32]byte{byte(i), byte(i >> 8)} }
	last := table.pageRecords() // alone on its page
	for i := range last + 1 {
		table.Add(record(i))
	}
	table.record(&table.parts[0], last)[20] ^= 1
	table.Remove(record(0))
	table.pack(&table.parts[0])
	if _, found := table.Find(record(last)); found || table.Intact(0) {
		t.Errorf("found: %t; intact: %t", found, table.Intact(0))
	}
}

func TestRecordsThatDamageHasMadeTheSameAreFoundAndStopNothing(t *testing.T) {
	table, all := randomTable(0, 600)
	defer table.Close()
	*table.record(&table.parts[0], 1) = all[0]
	for i := range 5000 { // so that the index is built again
		table.Add(&[32]byte{byte(i), byte(i >> 8)})
	}
	if table.Intact(0) || table.Indexed(0) {
		t.Errorf("intact: %t; indexed: %t", table.Intact(0), table.Indexed(0))
	}
}
