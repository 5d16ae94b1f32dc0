package ed25519x8

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The other fuzz targets meet only the quickest kernels that the processor has. The fuzzer's bytes change one claim of some kind.
func FuzzAVX2AgreesWithTheLibrary(f *testing.F) {
	start(f)
	defer func(before bool) { hasIFMA = before }(hasIFMA)
	hasIFMA = false
	for kind := range kinds {
		f.Add(uint64(kind), []byte{})
	}
	v, e := new(Verifier), new(Equation)
	f.Fuzz(func(t *testing.T, seed uint64, change []byte) {
		s := source{rand.New(rand.NewPCG(seed, 0))}
		claims := s.claims(1+s.IntN(Lanes), source.unusual)
		lane, c := s.IntN(len(claims)), kinds[seed%uint64(len(kinds))].make(s)
		raw := slices.Concat(c.Key[:], c.Signature[:], c.Message[:])
		for i, b := range change {
			raw[i%len(raw)] ^= b
		}
		claims[lane] = Claim{[32]byte(raw), [64]byte(raw[32:]), [32]byte(raw[96:]), Hint{}}
		var want [Lanes]bool
		for i := range claims {
			want[i] = i != lane || libraryVerdict(&claims[i])
		}
		if got, all := v.Verify(claims), holds(e, claims); got != want || all != want[lane] {
			t.Fatalf("%x: the verdicts are %v and the equation says %t, want %v", claims, got, all, want)
		}
	})
}
