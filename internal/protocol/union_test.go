package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Shards store the result, so it must be the same list as in every earlier release: ascending, and with no batch twice.
func TestAUnionListsJustTheBatchesThatNeitherHorizonCloses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	id := func() BatchID { return BatchID{random.Uint64N(2), random.Uint64N(8)} }
	draw := func() Horizon {
		h := Horizon{Last: id()}
		for range random.IntN(10) {
			h.Open = append(h.Open, id())
		}
		slices.SortFunc(h.Open, BatchID.Compare)
		return h
	}
	for range 50_000 {
		a, b := draw(), draw()
		open := slices.DeleteFunc(slices.Concat(a.Open, b.Open), func(id BatchID) bool { return a.Closes(id) || b.Closes(id) })
		slices.SortFunc(open, BatchID.Compare)
		last := slices.MaxFunc([]BatchID{a.Last, b.Last}, BatchID.Compare)
		if got := a.Union(b); got.Last != last || !slices.Equal(got.Open, slices.Compact(open)) {
			t.Fatalf("the union of %v and %v is %v", a, b, got)
		}
	}
}

func BenchmarkUnionOfAHundredOpenBatches(b *testing.B) {
	x, y := Horizon{Last: BatchID{1, 99}}, Horizon{Last: BatchID{1, 100}}
	for i := range uint64(100) {
		x.Open, y.Open = append(x.Open, BatchID{1, i}), append(y.Open, BatchID{1, i + 1})
	}
	for b.Loop() {
		x.Union(y)
	}
}
