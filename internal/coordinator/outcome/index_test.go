package outcome

import (
	"testing"
	"unsafe"

	"kestrel.example/kestrel/internal/protocol"
)

// "No outcome" in a complete bucket is told as "expired" with no witness, so it must not rest on the index.
func TestNoFlippedBitInAnIndexGivesAWrongOutcomeOrHidesOneOfACompleteBucket(t *testing.T) {
	const outcomes = 24
	s := filled(t, nil, 1, outcomes)
	defer s.Close()
	s.SealBefore(1)
	b := s.live[0]
	for part := range b.parts {
		lines := b.parts[part].lines
		memory := unsafe.Slice((*byte)(unsafe.Pointer(&lines[0])), len(lines)*int(unsafe.Sizeof(line{})))
		for bit := range 8 * len(memory) {
			memory[bit/8] ^= 1 << (bit % 8)
			noticed := b.check(part) != nil
			for n := range uint64(outcomes) {
				ref := protocol.Ref{Tag: random(n)}
				if got, _ := s.Get(ref); got != fate(n) && (got != 0 || !noticed) {
					t.Fatalf("bit %d: payment %d has the answer %d, and the check has noticed: %v", bit, n, got, noticed)
				}
				if got, _, err := s.Read(ref)(); got != fate(n) && err == nil {
					t.Fatalf("bit %d: the search gives payment %d the answer %d", bit, n, got)
				}
			}
			memory[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// Whoever has the tag key can put every payment in one part.
func TestABucketFindsAllItsOutcomesInBoundedMemory(t *testing.T) {
	const outcomes, slack = 300_000, 2*heapBytes + regionBytes
	for name, series := range map[string]func(uint64) protocol.Tag{"spread": random, "in one part": counter(12)} {
		s := filled(t, nil, 30, 0)
		refs := make([]protocol.Ref, outcomes+1000)
		for n := range refs {
			refs[n].Tag = series(uint64(n))
		}
		s.PutAll(refs[:outcomes], protocol.Confirmed)
		for n, where := range s.WhereAll(refs) {
			if (where == Found) != (n < outcomes) {
				t.Fatalf("%s: payment %d is at %d", name, n, where)
			}
		}
		if bytes := s.live[0].bytes(); bytes > 58*outcomes+slack {
			t.Errorf("%s: %d bytes", name, bytes)
		}
		s.Close()
	}
}

func TestAnArenaUnmapsWhatHasAllBeenGivenBack(t *testing.T) {
	var a arena
	defer a.close()
	first, second, third := take[byte](&a, regionBytes/2), take[byte](&a, regionBytes/2), take[byte](&a, regionBytes/2)
	giveBack(&a, first)
	if second[0], third[0] = 1, 1; a.bytes() != 3*regionBytes/2 {
		t.Errorf("with one piece of a region given back, it has %d bytes", a.bytes())
	}
	if giveBack(&a, second); a.bytes() != regionBytes/2 || third[0] != 1 {
		t.Errorf("with both given back, it has %d bytes", a.bytes())
	}
}
