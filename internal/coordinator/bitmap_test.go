package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// someOf returns some of a bitmap's attempts: none, a few, most or all.
func someOf(r *rand.Rand, all bitmap) bitmap {
	some, share := make(bitmap, len(all)), []float64{0, 0.1, 0.9, 1}[r.IntN(4)]
	for _, i := range all.list() {
		if r.Float64() < share {
			some.add(i)
		}
	}
	return some
}

func TestSpansAreThePlacesOfASubset(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		all := someOf(r, slices.Repeat(bitmap{1<<64 - 1}, 1+r.IntN(4)))
		subset := someOf(r, all)
		var got []uint32
		for from, to := range all.spans(subset) {
			got = append(got, all.list()[from:to]...)
		}
		if !slices.Equal(got, subset.list()) {
			t.Fatalf("of %x, the spans of %x have %v", all, subset, got)
		}
	}
}

func TestAnAttemptHasTheLargestAuditNumberAmongItsVotes(t *testing.T) {
	r, all := rand.New(rand.NewPCG(2, 0)), slices.Repeat(bitmap{1<<64 - 1}, 3)
	for range 300 {
		var logged [3 * 64]fate
		var largest [len(logged)]uint64
		for _, i := range someOf(r, all).list() {
			largest[i] = r.Uint64N(4)
			logged[i] = fate{confirmed, largest[i]}
		}
		numbers := auditNumbersOf(logged[:])
		for range r.IntN(6) {
			number, attempts := r.Uint64N(4), someOf(r, all)
			numbers.add(number, attempts)
			for _, i := range attempts.list() {
				largest[i] = max(largest[i], number)
			}
		}
		asked, got, want := someOf(r, all), map[uint32][]uint64{}, map[uint32][]uint64{}
		for _, i := range asked.list() {
			want[i] = []uint64{largest[i]}
		}
		for number, attempts := range numbers.divide(asked) {
			for _, i := range attempts.list() {
				got[i] = append(got[i], number)
			}
		}
		if !maps.EqualFunc(got, want, slices.Equal) {
			t.Fatalf("the numbers are %v, want %v", got, want)
		}
	}
}
