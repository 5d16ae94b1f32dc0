package table

import (
	"math/rand/v2"
	"testing"
)

// The columns repeat records, and make the table grow off the heap and shrink, so that buckets move in mid-stride.
func TestColumnsGiveTheResultsOfOneRecordAtATime(t *testing.T) {
	options := Options{PartBits: 1, GrowthPercent: 12}
	got, want := New[record](options), New[record](options)
	defer got.Close()
	defer want.Close()
	choice := rand.New(rand.NewPCG(1, 2))
	for round := range 1500 {
		column := make([]record, choice.IntN(400))
		for i := range column {
			if column[i] = random(choice.IntN(50_000)); i > 0 && choice.IntN(8) == 0 {
				column[i] = column[max(0, i-1-choice.IntN(40))]
			}
		}
		positions, added := make([]uint32, len(column)), make([]bool, len(column))
		one, adding := want.Find, false
		switch draw := choice.IntN(10); {
		case draw == 0:
			got.FindAll(column, positions)
		case draw == 1 == (round < 600):
			h := got.Locking(column)
			holdAll(got, h, positions)
			for i := range column {
				if h.Holds(i) {
					got.KeepAll(h, i, i+1)
				}
			}
			got.Release(h)
			one = want.Remove
		default:
			got.AddAll(column, added)
			got.FindAll(column, positions)
			one, adding = want.Add, true
		}
		for i := range column {
			if position, ok := one(&column[i]); position != positions[i] || adding && ok != added[i] || !adding && ok != (position != Absent) {
				t.Fatalf("round %d, record %d: position %d and not %d; added is %t", round, i, positions[i], position, added[i])
			}
		}
		for part := 0; part < got.Parts() && round%20 == 0; part++ {
			if !got.Indexed(part) || !got.Intact(part) || got.Digest() != want.Digest() {
				t.Fatalf("round %d: part %d is damaged", round, part)
			}
		}
	}
	if got.pool.onHeap() {
		t.Error("the table stayed on the heap")
	}
}
